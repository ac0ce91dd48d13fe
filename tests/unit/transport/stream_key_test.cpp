#include <gmock/gmock.h>

#include <future>

#include "system/polling.hpp"
#include "transport/keys.hpp"
#include "transport/secure_stream.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::transport {
namespace {

constexpr std::size_t kMessageBytes = 1000;
const WaitLimit kLimit{60'000'000'000};

// Returns the client and the server.
std::pair<SecureStream, SecureStream> connect_streams(std::uint64_t client_bytes_per_key,
                                                      std::uint64_t server_bytes_per_key) {
  const protocol::Key key = generate_key();
  const FileDescriptor listener = listen_for_streams(get_loopback_address());
  auto server = std::async(std::launch::async, [&] {
    wait_until_readable(listener.get(), kNever);
    return SecureStream::accept(FileDescriptor(::accept(listener.get(), nullptr, nullptr)), key, kLimit,
                                server_bytes_per_key);
  });
  return {SecureStream::connect(get_bound_address(listener.get()), 0, key, kLimit, client_bytes_per_key), server.get()};
}

void transfer_message(SecureStream& sender, SecureStream& receiver, int value) {
  const std::vector message(kMessageBytes, static_cast<std::byte>(value));
  sender.send_message(message, kLimit);
  EXPECT_EQ(receiver.receive_message(kMessageBytes, kLimit), message);
}

TEST(StreamKeys, EachDirectionContinuesWithItsNextKey) {
  auto [client, server] = connect_streams(2500, 2500);
  for (int index = 0; index < 20; ++index) {
    transfer_message(client, server, index);
    if (index % 2 == 0) transfer_message(server, client, index);
  }
}

TEST(StreamKeys, TheRecordThatWouldExceedTheLimitHasAnotherKey) {
  auto streams = connect_streams(2500, kMaxBytesPerKey);
  for (int index = 0; index < 2; ++index) transfer_message(streams.first, streams.second, index);
  EXPECT_THAT([&] { transfer_message(streams.first, streams.second, 2); },
              testing::ThrowsMessage<StreamError>(testing::HasSubstr("failed authentication")));
}

}  // namespace
}  // namespace rankscan::transport
