// Costs that grow with the hosts or the files of a job. See journal/bugs/tests/open-bugs.md.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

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
TEST(KnownIssueScaling, ALeaderKeepsItsConnectionsTo200Hosts) {
  constexpr int kHostCount = 200;
  raise_descriptor_limit(std::size_t{8} * kHostCount, "the test's servers");
  std::atomic<int> connection_count = 0;
  const auto handle_request = [&](Bytes /*request*/) {
    thread_local bool is_counted = false;  // A server has a thread for each connection.
    connection_count += std::exchange(is_counted, true) ? 0 : 1;
    return std::vector<std::byte>();
  };
  std::deque<transport::RequestServer> servers;
  std::vector<ServerAddress> addresses;
  for (int host = 0; host < kHostCount; ++host) {
    FileDescriptor listener = transport::listen_for_streams(transport::get_loopback_address());
    addresses.push_back({transport::get_bound_address(listener.get()), transport::generate_key()});
    servers.emplace_back(std::move(listener), addresses.back().key, handle_request);
  }
  CopyClient client;
  for (int request = 0; request < 2 * kHostCount; ++request) {
    client.send_request(addresses[request % kHostCount], 0, {}, {});
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(connection_count, kHostCount), "connection_count");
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
