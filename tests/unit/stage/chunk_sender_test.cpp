#include "stage/chunk_sender.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <future>
#include <semaphore>

#include "transport/address.hpp"
#include "transport/keys.hpp"
#include "transport/request_server.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::stage {
namespace {

// Host 0 sends partition 0 to host 1, which stalls, and partition 1 to host 2.
TEST(ChunkSender, AStalledReceiverDelaysNeitherTheTasksNorTheOtherReceivers) {
  constexpr std::size_t kChunkCount = 40;
  constexpr std::chrono::seconds kTimeout{60};
  std::counting_semaphore<> all_received(0);
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  std::array<std::atomic<std::size_t>, 3> fragment_counts{};
  auto layout = std::make_shared<input::HostLayout>(input::HostLayout{.leaders = {{0}, {1}, {2}}});
  std::vector<input::HostCopies> copies(3);
  std::deque<transport::RequestServer> servers;
  for (const std::size_t host : {1, 2}) {
    FileDescriptor listener = transport::listen_for_streams(transport::get_loopback_address());
    copies[host].server = {transport::get_bound_address(listener.get()), transport::generate_key()};
    const auto count_fragments = [&, host, released](Bytes request) {
      if (host == 1) released.wait();
      const auto fragments = input::split_fragments(request.first(request.size() - sizeof(input::RequestTrailer)));
      if ((fragment_counts[host] += fragments.value().size()) >= kChunkCount && host == 2) all_received.release();
      return std::vector<std::byte>();
    };
    servers.emplace_back(std::move(listener), copies[host].server.key, count_fragments, 4, input::kMaxMessageBytes);
  }
  const auto remote = std::make_shared<input::RemoteCopies>(std::make_shared<input::CopyClient>());
  remote->set_placement(layout, copies, 2);
  ChunkSender sender(nullptr, remote);
  std::vector<input::PartitionSet> targets(3);
  targets[1].insert({0, 1});
  targets[2].insert({1, 2});
  sender.set_targets(layout, targets);

  input::ChunkBuilder builder(2);
  for (std::size_t index = 0; index < kChunkCount; ++index) {
    builder.clear();
    builder.append(0, 0, std::vector<std::byte>(300'000));
    builder.append(0, 1, std::vector<std::byte>(index % 2 == 0 ? 300'000 : 1));
    sender.send_chunk(builder.finish_chunk(0, index), {});
  }
  sender.poll_queues(true);
  EXPECT_TRUE(all_received.try_acquire_for(kTimeout));
  EXPECT_FALSE(sender.wait_until_idle({}));
  release.set_value();
  EXPECT_TRUE(sender.wait_until_idle(kTimeout));
  EXPECT_GE(fragment_counts[1], kChunkCount);  // A message that times out is repeated.
  EXPECT_TRUE(sender.get_status().ok());
}

}  // namespace
}  // namespace rankscan::stage
