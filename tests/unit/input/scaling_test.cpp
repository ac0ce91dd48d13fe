// Costs that grow with the hosts or the files of a job. See journal/bugs/tests/open-bugs.md.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <deque>
#include <random>

#include "base/job_scale.hpp"
#include "harness/subprocess.hpp"
#include "input/block_loader.hpp"
#include "input/copy_client.hpp"
#include "input/keepalive_sender.hpp"
#include "rankscan/rankscan.hpp"
#include "system/process_info.hpp"
#include "transport/keys.hpp"
#include "transport/request_server.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::input {
namespace {

// A leader sends each chunk to all hosts in turn.
TEST(Scaling, ALeaderKeepsItsConnectionsToAllHosts) {
  constexpr std::size_t kHostCount = 300;
  raise_descriptor_limit(8 * kHostCount, "the test's servers");
  std::deque<transport::RequestServer> servers;
  std::vector<ServerAddress> addresses;
  std::vector<FileDescriptor> listeners;
  for (std::size_t host = 0; host < kHostCount; ++host) {
    FileDescriptor listener = transport::listen_for_streams(transport::get_loopback_address());
    addresses.push_back({transport::get_bound_address(listener.get()), transport::generate_key()});
    listeners.emplace_back(::dup(listener.get()));
    servers.emplace_back(std::move(listener), addresses.back().key, [](Bytes) { return std::vector<std::byte>(); });
  }
  CopyClient client;
  client.set_max_idle_stream_count(reserve_connections(kHostCount));
  for (const ServerAddress& address : addresses) client.send_request(address, 0, {}, {}, {});
  for (const FileDescriptor& listener : listeners) ::shutdown(listener.get(), SHUT_RDWR);
  for (const ServerAddress& address : addresses) EXPECT_NO_THROW(client.send_request(address, 0, {}, {}, {}));
}

// The servers accept no connection after the first request, so the later ones prove that the first one stays open.
TEST(Scaling, ALeaderOfALargeJobConnectsToAllOtherHostsAndKeepsTheConnectionsInUse) {
  constexpr std::size_t kHostCount = kMaxSmallJobHostCount + 3;
  constexpr std::size_t kOwnIndex = 5;
  raise_descriptor_limit(16 * kHostCount, "the test's servers");
  std::mutex mutex;
  std::condition_variable request_counted;
  std::vector<int> request_counts(kHostCount);
  std::deque<FileDescriptor> listeners;
  std::deque<transport::RequestServer> servers;
  const auto layout = std::make_shared<HostLayout>(HostLayout{.own_index = kOwnIndex});
  for (std::size_t host = 0; host < kHostCount; ++host) {
    FileDescriptor listener = transport::listen_for_streams(transport::get_loopback_address());
    layout->leaders.push_back({.server = {transport::get_bound_address(listener.get()), transport::generate_key()}});
    const int descriptor = listeners.emplace_back(::dup(listener.get())).get();
    servers.emplace_back(std::move(listener), layout->leaders.back().server.key, [&, host, descriptor](Bytes) {
      ::shutdown(descriptor, SHUT_RDWR);
      const std::scoped_lock lock(mutex);
      ++request_counts[host];
      request_counted.notify_one();
      return std::vector<std::byte>();
    });
  }
  const KeepaliveSender sender(layout, std::make_shared<CopyClient>(), std::chrono::milliseconds(1),
                               std::chrono::milliseconds(50));
  std::unique_lock lock(mutex);
  EXPECT_TRUE(request_counted.wait_for(lock, std::chrono::seconds(60), [&] {
    return std::ranges::count_if(request_counts, [](int count) { return count >= 3; }) == kHostCount - 1;
  }));
  EXPECT_EQ(request_counts[kOwnIndex], 0);
}

TEST(Scaling, OnlyALargeJobRaisesTheLimitOfDescriptors) {
  rlimit original{};
  ::getrlimit(RLIMIT_NOFILE, &original);
  rlimit limit{1024, original.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(reserve_connections(64), 256);
  ::getrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_EQ(limit.rlim_cur, 1024);
  EXPECT_EQ(reserve_connections(500), 1500);
  ::getrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_GT(limit.rlim_cur, 2 * 1500);
  ::setrlimit(RLIMIT_NOFILE, &original);
}

// A plan sorts all chunks of the set, so a reader for each of n tasks that have written one costs n^2 log n.
TEST(Scaling, TheReadersOfASetShareOneBlockPlan) {
  const test::TemporaryDirectory directory;
  Communicator job = Communicator::connect();
  DataSetOptions options;
  options.directory = directory.get_path();
  options.step_count = 1;
  const DataSet set = write_data_set(
      job, std::vector<Task>(4), [](DataSetWriter& writer) { writer.append_record(0, 0, 7); }, options);
  const BlockLoader first(*set.get_state(), 1024);
  const BlockLoader second(*set.get_state(), 1024);
  EXPECT_EQ(&first.get_plan(), &second.get_plan());
}

TEST(Scaling, ABlockPlanFindsExactlyTheChunksOfAPartitionRange) {
  constexpr std::uint64_t kPartitionCount = 300;
  std::mt19937_64 random(1);
  const auto make_range = [&] {
    const std::uint64_t begin = random() % kPartitionCount;
    return PartitionRange{begin, std::min(kPartitionCount, begin + 1 + (random() % kPartitionCount >> random() % 9))};
  };
  SetRecord record;
  record.definition.step_count = 1;
  record.definition.partition_count = kPartitionCount;
  for (std::uint64_t id = 0; id < 500; ++id) record.chunks.push_back({id, 1, {0, 1}, make_range()});
  const BlockPlan plan(record, 1024);
  for (int query = 0; query < 500; ++query) {
    const PartitionRange partitions = make_range();
    std::vector<std::uint32_t> expected;
    for (std::uint32_t index = 0; index < record.chunks.size(); ++index) {
      if (!record.chunks[index].partitions.intersect(partitions).is_empty()) expected.push_back(index);
    }
    ASSERT_EQ(plan.find_chunks(0, partitions), expected) << "query " << query;
  }
}

}  // namespace
}  // namespace rankscan::input
