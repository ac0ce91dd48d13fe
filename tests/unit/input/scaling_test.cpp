// Costs that grow with the hosts or the files of a job. See journal/bugs/tests/open-bugs.md.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <deque>

#include "harness/subprocess.hpp"
#include "input/block_loader.hpp"
#include "input/copy_client.hpp"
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
  for (const ServerAddress& address : addresses) client.send_request(address, 0, {}, {});
  for (const FileDescriptor& listener : listeners) ::shutdown(listener.get(), SHUT_RDWR);
  for (const ServerAddress& address : addresses) EXPECT_NO_THROW(client.send_request(address, 0, {}, {}));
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

}  // namespace
}  // namespace rankscan::input
