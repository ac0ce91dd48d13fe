#include "transport/request_server.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <future>
#include <latch>
#include <random>

#include "system/polling.hpp"
#include "transport/keys.hpp"
#include "transport/udp_socket.hpp"
#include "unit/transport/test_support.hpp"

namespace rankscan::transport {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

const WaitLimit kLimit{60'000'000'000};
constexpr std::size_t kMaxReplyBytes = 1 << 24;
constexpr std::size_t kGreetingBytes = kStreamGreetingBytes;

std::vector<std::byte> to_bytes(std::string_view text) {
  const Bytes bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

FileDescriptor connect_plain_socket(const protocol::Address& server) {
  SocketAddress address(server);
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  EXPECT_EQ(::connect(socket.get(), address.get_pointer(), address.get_length()), 0);
  return socket;
}

void wait_until_closed(const FileDescriptor& socket) {
  for (std::array<char, 256> buffer{}; ::recv(socket.get(), buffer.data(), buffer.size(), 0) > 0;) {
  }
}

// Relays one connection until it closes, and returns what the client and the server have sent.
// It inverts the server's byte at `damaged_offset`. With `hides_aes`, each side's greeting offers only ChaCha20.
std::array<std::string, 2> relay_connection(int listener, const protocol::Address& server, std::size_t damaged_offset,
                                            bool hides_aes) {
  constexpr std::size_t kCipherOffset = 7;
  wait_until_readable(listener, kNever);
  const std::array sockets{FileDescriptor(::accept(listener, nullptr, nullptr)), connect_plain_socket(server)};
  std::array<std::string, 2> traffic;
  while (true) {
    std::array<pollfd, 2> entries{{{sockets[0].get(), POLLIN}, {sockets[1].get(), POLLIN}}};
    ::poll(entries.data(), entries.size(), -1);
    const std::size_t side = entries[0].revents != 0 ? 0 : 1;
    char byte = 0;
    if (::recv(sockets[side].get(), &byte, 1, 0) <= 0) return traffic;
    if (side == 1 && traffic[side].size() == damaged_offset) byte = static_cast<char>(~byte);
    if (hides_aes && traffic[side].size() == kCipherOffset) byte = 0;
    traffic[side] += byte;
    ::send(sockets[1 - side].get(), &byte, 1, MSG_NOSIGNAL);
  }
}

class RequestServerTest : public testing::Test {
 protected:
  void start_server(std::size_t max_connection_count = 4, std::size_t max_request_bytes = kMaxRequestBytes) {
    FileDescriptor listener = listen_for_streams(get_loopback_address());
    address_ = get_bound_address(listener.get());
    const auto handle_request = [this](Bytes request) {
      ++request_count_;
      return handle_request_(request);
    };
    server_.emplace(std::move(listener), key_, handle_request, max_connection_count, max_request_bytes);
  }

  [[nodiscard]] SecureStream connect_client() const { return SecureStream::connect(address_, 0, key_, kLimit); }

  static void expect_echo(SecureStream& stream, std::string_view text) {
    EXPECT_EQ(send_request(stream, to_bytes(text), kMaxReplyBytes, kLimit), to_bytes(text));
  }

  std::array<std::string, 2> echo_through_relay(std::string_view text, std::size_t damaged_offset = SIZE_MAX,
                                                bool hides_aes = false) const {
    const FileDescriptor listener = listen_for_streams(get_loopback_address());
    auto traffic =
        std::async(std::launch::async, relay_connection, listener.get(), address_, damaged_offset, hides_aes);
    {
      SecureStream stream = SecureStream::connect(get_bound_address(listener.get()), 0, key_, kLimit);
      expect_echo(stream, text);
    }
    return traffic.get();
  }

  protocol::Key key_ = generate_key();
  protocol::Address address_;
  RequestHandler handle_request_ = [](Bytes request) { return std::vector(request.begin(), request.end()); };
  std::atomic<int> request_count_ = 0;
  std::optional<RequestServer> server_;
};

TEST_F(RequestServerTest, AConnectionOutlivesARefusalAndCarriesLongReplies) {
  const std::vector<std::byte> long_reply(kMaxReplyBytes, std::byte{7});
  handle_request_ = [=](Bytes request) { return request.empty() ? long_reply : throw RequestRefusal("no such file"); };
  start_server();
  SecureStream stream = connect_client();
  EXPECT_THAT([&] { send_request(stream, to_bytes("a"), 0, kLimit); }, ThrowsMessage<RequestRefusal>("no such file"));
  EXPECT_TRUE(send_request(stream, {}, kMaxReplyBytes, kLimit) == long_reply);
  EXPECT_THAT([&] { send_request(stream, {}, kMaxReplyBytes - 1, kLimit); },
              ThrowsMessage<StreamError>(HasSubstr("expected at most")));
}

TEST_F(RequestServerTest, AClientWithAnotherKeyIsToldSo) {
  start_server();
  EXPECT_THAT([&] { SecureStream::connect(address_, 0, generate_key(), kLimit); },
              ThrowsMessage<StreamError>(HasSubstr("different job key")));
  EXPECT_EQ(request_count_, 0);
}

TEST_F(RequestServerTest, TrafficIsEncryptedAndIsInvalidOnAnotherConnection) {
  start_server();
  const std::array<std::string, 2> traffic = echo_through_relay("confidential");
  EXPECT_THAT(traffic, testing::Each(Not(HasSubstr("confidential"))));
  const FileDescriptor socket = connect_plain_socket(address_);
  ASSERT_EQ(::send(socket.get(), traffic[0].data(), traffic[0].size(), 0), std::ssize(traffic[0]));
  wait_until_closed(socket);
  EXPECT_EQ(request_count_, 1);
}

TEST_F(RequestServerTest, PeersWithDifferentCiphersUseTheCommonOne) {
  start_server();
  EXPECT_THAT(echo_through_relay("confidential", SIZE_MAX, true), testing::Each(Not(HasSubstr("confidential"))));
  EXPECT_EQ(request_count_, 1);
}

// The sizes decrease, so each request finds the previous one's bytes in the server's buffer.
TEST_F(RequestServerTest, RequestsOfSeveralPartsAndRecordsArriveWhole) {
  constexpr std::size_t kRecordBytes = 120 << 10;
  start_server(4, kMaxReplyBytes);
  SecureStream stream = connect_client();
  std::mt19937 generator(1);
  for (const std::size_t byte_count : {5 * kRecordBytes + 3, 2 * kRecordBytes, kRecordBytes + 1, kRecordBytes,
                                       kRecordBytes - 1, std::size_t{1}, std::size_t{0}}) {
    std::vector<std::byte> request(byte_count);
    for (std::byte& byte : request) byte = static_cast<std::byte>(generator());
    const std::size_t split = generator() % (byte_count + 1);
    const std::array parts{Bytes(request).first(split), Bytes(), Bytes(request).subspan(split)};
    EXPECT_TRUE(send_request_parts(stream, parts, kMaxReplyBytes, kLimit) == request) << byte_count;
  }
}

TEST_F(RequestServerTest, AChangedByteOfAReplyIsAnError) {
  start_server();
  const std::size_t byte_count = echo_through_relay("text")[1].size();
  for (const std::size_t offset : {byte_count - 1, byte_count - kTagBytes - 2}) {
    EXPECT_THAT([&] { echo_through_relay("text", offset); },
                ThrowsMessage<StreamError>(HasSubstr("failed authentication")));
  }
}

TEST_F(RequestServerTest, AnOversizedRequestClosesItsConnection) {
  start_server();
  SecureStream stream = connect_client();
  stream.send_message(std::vector<std::byte>(kMaxRequestBytes + 1), kLimit);
  EXPECT_THROW(stream.receive_message(kMaxReplyBytes, kLimit), StreamError);
  EXPECT_EQ(request_count_, 0);
}

TEST_F(RequestServerTest, AnotherProtocolClosesItsConnection) {
  start_server();
  const FileDescriptor socket = connect_plain_socket(address_);
  const std::string text(kGreetingBytes, 'x');
  ASSERT_EQ(::send(socket.get(), text.data(), text.size(), 0), std::ssize(text));
  wait_until_closed(socket);
  SecureStream stream = connect_client();
  expect_echo(stream, "next");
}

TEST_F(RequestServerTest, ANewClientReplacesOneThatIsSilentIdleOrNotReading) {
  handle_request_ = [](Bytes request) {
    return request.empty() ? std::vector<std::byte>(kMaxReplyBytes) : std::vector(request.begin(), request.end());
  };
  start_server(1);
  const FileDescriptor silent_socket = connect_plain_socket(address_);
  SecureStream idle_stream = connect_client();
  wait_until_closed(silent_socket);
  expect_echo(idle_stream, "first");
  SecureStream unread_stream = connect_client();
  EXPECT_THROW(idle_stream.receive_message(0, kLimit), StreamError);
  unread_stream.send_message({}, kLimit);
  SecureStream stream = connect_client();
  expect_echo(stream, "last");
}

// If each of them had a turn of 1 s, the client would time out.
TEST_F(RequestServerTest, ConnectionsWithoutTheKeyNeitherDelayNorReplaceAClient) {
  start_server(1);
  SecureStream idle_stream = connect_client();
  expect_echo(idle_stream, "first");
  const std::string forged_greeting = std::string("RSSTRM4x").append(kGreetingBytes - 8, 'x');
  std::vector<FileDescriptor> sockets(450);
  for (std::size_t index = 0; index < sockets.size(); ++index) {
    sockets[index] = connect_plain_socket(address_);
    const std::size_t byte_count = std::array<std::size_t, 4>{0, 1, kGreetingBytes - 1, kGreetingBytes}[index % 4];
    ASSERT_EQ(::send(sockets[index].get(), forged_greeting.data(), byte_count, 0), static_cast<ssize_t>(byte_count));
  }
  wait_until_closed(sockets[3]);
  expect_echo(idle_stream, "second");
  SecureStream stream = connect_client();
  expect_echo(stream, "third");
}

TEST_F(RequestServerTest, AFailedAllocationCostsAtMostOneConnection) {
  int index = 0;
  for (bool has_failed = true; has_failed; ++index) {
    start_server();
    select_failing_allocation(index);
    try {
      // If the server could not start a worker, the next connection lets it try again.
      SecureStream stream = connect_client();
      const SecureStream other_stream = connect_client();
      expect_echo(stream, "first");
    } catch (const StreamError&) {
      EXPECT_TRUE(select_failing_allocation(-1));
    }
    has_failed = select_failing_allocation(-1);
    SecureStream stream = connect_client();
    expect_echo(stream, "second");
    server_.reset();
  }
  EXPECT_GT(index, 5);
}

using KnownIssueRequestServer = RequestServerTest;

// See journal/bugs/network/connections-without-the-key.md.
TEST_F(KnownIssueRequestServer, ARecordedGreetingReplacesNoClient) {
  start_server(1);
  const std::string recording = echo_through_relay("recorded")[0];
  SecureStream idle_stream = connect_client();
  expect_echo(idle_stream, "first");
  const FileDescriptor socket = connect_plain_socket(address_);
  ASSERT_EQ(::send(socket.get(), recording.data(), recording.size(), 0), std::ssize(recording));
  wait_until_closed(socket);
  ASSERT_EQ(request_count_, 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(expect_echo(idle_stream, "second")), "StreamError");
}

TEST_F(RequestServerTest, ClientsBeyondTheLimitWaitForTheirTurn) {
  constexpr int kConnectionCount = 3;
  std::atomic<int> running_count = 0;
  handle_request_ = [&](Bytes request) {
    EXPECT_LE(++running_count, kConnectionCount);
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    --running_count;
    return std::vector(request.begin(), request.end());
  };
  start_server(kConnectionCount);
  std::vector<std::jthread> clients(40);
  for (std::size_t index = 0; index < clients.size(); ++index) {
    clients[index] = std::jthread([this, index] {
      SecureStream stream = connect_client();
      expect_echo(stream, std::to_string(index));
    });
  }
  clients.clear();
  server_.reset();
  EXPECT_EQ(request_count_, 40);
}

TEST_F(RequestServerTest, AnIdleConnectionHasNoThread) {
  constexpr int kConnectionCount = 200;
  const auto count_threads = [] { return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}); };
  start_server(kConnectionCount);
  const std::ptrdiff_t thread_count = count_threads();
  std::vector<SecureStream> streams;
  while (streams.size() < kConnectionCount) expect_echo(streams.emplace_back(connect_client()), "text");
  EXPECT_LT(count_threads(), thread_count + kConnectionCount / 2);
}

TEST_F(RequestServerTest, HandlersMayWaitForTheRequestsOfAllOtherConnections) {
  constexpr int kConnectionCount = 40;
  std::latch arrivals(kConnectionCount);
  handle_request_ = [&](Bytes request) {
    arrivals.arrive_and_wait();
    return std::vector(request.begin(), request.end());
  };
  start_server(kConnectionCount);
  std::vector<SecureStream> streams;
  while (streams.size() < kConnectionCount) streams.push_back(connect_client());
  for (SecureStream& stream : streams) stream.send_message({}, kLimit);
  for (SecureStream& stream : streams) EXPECT_EQ(stream.receive_message(1, kLimit).size(), 1);
  server_.reset();
}

TEST(SecureStream, AWaitEndsAtItsTimeoutOrOnAStopRequest) {
  const FileDescriptor listener = listen_for_streams(get_loopback_address());
  const protocol::Address address = get_bound_address(listener.get());
  EXPECT_THROW(SecureStream::connect(address, 0, {}, {1'000'000}), StreamTimeout);
  const std::jthread client([&](const std::stop_token& stop_token) {
    EXPECT_THAT(
        [&] {
          SecureStream::connect(address, 0, {}, {kNever, stop_token});
        },
        ThrowsMessage<StreamError>(HasSubstr("cancelled")));
  });
}

}  // namespace
}  // namespace rankscan::transport
