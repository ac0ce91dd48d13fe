// A reader whose directory has only a manifest, and servers in this process.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <fstream>
#include <list>
#include <map>

#include "harness/subprocess.hpp"
#include "rankscan/recovery.hpp"
#include "replay/event_source.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/shards/shard_restorer.hpp"
#include "replay/input/shards/shard_transfer.hpp"
#include "replay/input/shards/shard_writer.hpp"
#include "transport/keys.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::replay {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr Partition kPartition{200'003, 1000, 2};

enum class ServerFault : std::uint8_t { kNone, kStall, kClose, kInvalidReply };

class ClusterShardTest : public testing::Test {
 protected:
  ClusterShardTest() {
    write_directory("all", input_);
    std::filesystem::create_directory(get_path("local"));
    std::filesystem::copy(get_manifest_path(get_path("all")), get_path("local"));
  }
  ~ClusterShardTest() override { set_fault(ServerFault::kNone); }

  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const { return root_.get_path() / name; }

  void write_directory(const std::string& name, const InputConfig& input) const {
    write_shards([&] { return open_event_reader(input); }, {kPartition.rank_count, kPartition.step_count},
                 get_path(name));
  }

  void add_host(const std::string& directory_name, std::optional<protocol::Key> key = std::nullopt) {
    const int host_id = static_cast<int>(list_.hosts.size());
    FileDescriptor listener = transport::listen_for_streams(transport::get_loopback_address());
    list_.hosts.push_back({host_id, 1, job::HostRole::kActive, transport::get_bound_address(listener.get())});
    const auto handle_request = [this, host_id,
                                 read_events = make_shard_handler(get_path(directory_name))](Bytes request) {
      std::vector<std::byte> reply = read_events(request);
      int first_host_id = -1;
      if (faulty_host_id_.compare_exchange_strong(first_host_id, host_id) || first_host_id == host_id) {
        fault_.wait(ServerFault::kStall);
        if (fault_ == ServerFault::kClose) throw std::runtime_error("the connection ends");
        if (fault_ == ServerFault::kInvalidReply) reply[reply.size() / 2] ^= std::byte{1};
      }
      sent_bytes_ += reply.size();
      return reply;
    };
    servers_.emplace_back(std::move(listener), key.value_or(list_.stream_key), handle_request);
    ASSERT_TRUE(table_.write_hosts(list_));
  }

  // Of the first host that is asked for events that it has.
  void set_fault(ServerFault fault) {
    fault_ = fault;
    fault_.notify_all();
  }

  [[nodiscard]] EventSource open_source() const {
    return EventSource({.trade_file = get_path("local"),
                        .host_table = table_.get_path(),
                        .manifest_file = get_manifest_path(get_path("local"))});
  }

  void expect_steps(EventSource& source, const Partition& partition, std::uint64_t rank, std::uint64_t first_step,
                    std::uint64_t end_step) const {
    const EventGenerator generator(input_.seed, input_.book_count);
    for (std::uint64_t step = first_step; step < end_step; ++step) {
      source.visit_events(partition.get_range(step, rank), [&](std::uint64_t index, const Event& event) {
        ASSERT_EQ(event, generator.get_event(index)) << index;
      });
    }
  }

  // As a job does, it waits after a RecoveryRequest, which a loaded machine can cause without any fault.
  void expect_steps_with_recovery(EventSource& source, const Partition& partition, std::uint64_t rank,
                                  std::uint64_t first_step, std::uint64_t end_step) const {
    for (std::uint64_t step = first_step; step < end_step;) {
      try {
        expect_steps(source, partition, rank, step, step + 1);
        ++step;
      } catch (const RecoveryRequest&) {
        ASSERT_TRUE(test::wait_until([&] { return !source.wait_for_step(step, std::chrono::milliseconds(10)); }));
      }
    }
  }

  void expect_all_steps() const {
    EventSource source = open_source();
    expect_steps_with_recovery(source, source.select_rank(kPartition.step_count, 2, 1), 1, 0, kPartition.step_count);
  }

  const InputConfig input_{.event_count = kPartition.event_count};
  test::TemporaryDirectory root_;
  job::HostTable table_;
  job::HostList list_{transport::generate_key()};
  std::atomic<ServerFault> fault_ = ServerFault::kNone;
  std::atomic<int> faulty_host_id_ = -1;
  std::atomic<std::size_t> sent_bytes_ = 0;
  std::list<transport::RequestServer> servers_;
};

TEST_F(ClusterShardTest, ReadsAnyRankOfAnyJob) {
  add_host("all");
  EventSource source = open_source();
  for (const auto& [step_count, rank_count] : {std::pair{1000, 1}, {1000, 2}, {1000, 3}, {77, 2}}) {
    const Partition partition = source.select_rank(step_count, rank_count, rank_count / 2);
    expect_steps_with_recovery(source, partition, rank_count / 2, 0, step_count);
    expect_steps_with_recovery(source, partition, rank_count / 2, 3, 5);
  }
}

TEST_F(ClusterShardTest, TransfersEachSelectedEventOnceAndNoOther) {
  add_host("all");
  EventSource source = open_source();
  source.select_steps(kPartition.step_count, 2, 1, 110, 510);
  expect_steps_with_recovery(source, kPartition, 1, 110, 510);
  EXPECT_THAT(sent_bytes_.load(), testing::AllOf(testing::Gt(6U * 40'000), testing::Lt(7U * 40'000)));
  expect_steps_with_recovery(source, kPartition, 1, 500, 520);
  expect_steps_with_recovery(source, kPartition, 1, 100, 120);
}

TEST_F(ClusterShardTest, PrefersALocalCopy) {
  add_host("all");
  std::filesystem::copy(get_shard_path(get_path("all"), 1), get_path("local"));
  expect_all_steps();
  EventSource source = open_source();
  source.select_steps(kPartition.step_count, 2, 1, 110, 510);
  expect_steps(source, kPartition, 1, 110, 520);
  EXPECT_EQ(sent_bytes_, 0U);
}

class ClusterShardFaultTest : public ClusterShardTest, public testing::WithParamInterface<ServerFault> {};

TEST_P(ClusterShardFaultTest, SwitchesToAnotherCopyWhenAServerFailsDuringARead) {
  add_host("all");
  EventSource source = open_source();
  source.select_rank(kPartition.step_count, 2, 1);
  expect_steps_with_recovery(source, kPartition, 1, 0, 1);
  add_host("all");
  set_fault(GetParam());
  expect_steps_with_recovery(source, kPartition, 1, 1, kPartition.step_count);
}

INSTANTIATE_TEST_SUITE_P(Faults, ClusterShardFaultTest,
                         testing::Values(ServerFault::kStall, ServerFault::kClose, ServerFault::kInvalidReply));

TEST_F(ClusterShardTest, FindsTheOnlyCopyAmongManyHosts) {
  for (int host = 0; host < 20; ++host) add_host(host == 13 ? "all" : "local");
  expect_all_steps();
}

TEST_F(ClusterShardTest, AServerWithAnotherKeyCountsAsUnreachable) {
  add_host("all", transport::generate_key());
  EventSource source = open_source();
  source.select_rank(kPartition.step_count, 2, 1);
  EXPECT_THAT([&] { expect_steps(source, kPartition, 1, 0, 1); },
              ThrowsMessage<RecoveryRequest>(testing::AllOf(HasSubstr("shard-00001"), HasSubstr("different job key"))));
  EXPECT_EQ(sent_bytes_, 0U);
  add_host("all");
  expect_steps_with_recovery(source, kPartition, 1, 0, 1);
}

TEST_F(ClusterShardTest, AReaderCanBeDestroyedWhileItsServerStalls) {
  add_host("all");
  set_fault(ServerFault::kStall);
  EventSource source = open_source();
  source.select_rank(kPartition.step_count, 2, 1);
  EXPECT_THAT(source.wait_for_step(0, std::chrono::milliseconds(50)), testing::Optional(HasSubstr("shard-00001")));
}

TEST_F(ClusterShardTest, AServerOfAnotherInputRefuses) {
  write_directory("other", {.event_count = kPartition.event_count, .seed = 2});
  add_host("other");
  EXPECT_THAT([&] { expect_all_steps(); }, ThrowsMessage<InputError>(HasSubstr("written for another input")));
  EXPECT_EQ(sent_bytes_, 0U);
}

TEST_F(ClusterShardTest, OnlyAnIntactCopyIsRestored) {
  add_host("all");
  ShardRestorer restorer(get_path("local"), read_manifest(get_path("local")), 0, table_.get_path());
  const std::string original = test::read_file(get_shard_path(get_path("all"), 1));
  std::fstream(get_shard_path(get_path("all"), 1)).seekp(500'000) << "corrupt";
  EXPECT_FALSE(restorer.restore_shards(list_));
  EXPECT_TRUE(exists(get_shard_path(get_path("local"), 0)));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(get_path("local")), {}), 2);
  std::ofstream(get_shard_path(get_path("all"), 1)) << original;
  EXPECT_TRUE(restorer.restore_shards(list_));
  EXPECT_TRUE(test::read_file(get_shard_path(get_path("local"), 1)) == original);
}

TEST(SubstituteHosts, EachLostCopyGetsOneOtherLiveHostAndTheLoadIsSpread) {
  job::HostList list;
  for (int host_id = 0; host_id < 8; ++host_id) list.hosts.push_back({host_id, 1, job::HostRole::kActive});
  const std::array written_hosts{0, 1, 2};
  EXPECT_THAT(list_substitute_hosts(0, written_hosts, list), testing::IsEmpty());
  for (const int host_id : {0, 1, 7}) list.hosts[host_id].role = job::HostRole::kLost;
  std::map<int, int> copy_counts;
  for (std::uint32_t shard = 0; shard < 200; ++shard) {
    const std::vector<int> hosts = list_substitute_hosts(shard, written_hosts, list);
    ASSERT_EQ(hosts.size(), 2U);
    EXPECT_NE(hosts[0], hosts[1]);
    for (const int host_id : hosts) ++copy_counts[host_id];
  }
  EXPECT_THAT(copy_counts, testing::AllOf(testing::SizeIs(4), testing::Each(testing::Pair(
                                                                  testing::AnyOf(3, 4, 5, 6),
                                                                  testing::AllOf(testing::Gt(70), testing::Lt(130))))));
}

TEST_F(ClusterShardTest, AServerRefusesInvalidRequests) {
  const ShardManifest manifest = read_manifest(get_path("all"));
  const transport::RequestHandler handle_request = make_shard_handler(get_path("all"));
  const auto request_events = [&](std::uint64_t version, std::uint64_t shard, std::uint64_t begin, std::uint64_t end) {
    const std::array words{version | shard << 32U,
                           get_input_id(manifest.summary),
                           kPartition.event_count,
                           kPartition.step_count,
                           kPartition.rank_count,
                           begin,
                           end};
    return handle_request(std::as_bytes(std::span(words)));
  };
  const std::uint64_t event_count = manifest.layout.count_events(1);
  EXPECT_FALSE(request_events(2, 1, event_count - kMaxTransferEventCount, event_count).empty());
  EXPECT_THROW(request_events(1, 1, 0, 1), transport::RequestRefusal);
  EXPECT_THROW(request_events(2, 2, 0, 1), transport::RequestRefusal);
  EXPECT_THROW(request_events(2, 1, 5, 5), transport::RequestRefusal);
  EXPECT_THROW(request_events(2, 1, 0, kMaxTransferEventCount + 1), transport::RequestRefusal);
  EXPECT_THROW(request_events(2, 1, event_count, event_count + 1), transport::RequestRefusal);
  EXPECT_THROW(handle_request({}), transport::RequestRefusal);
}

}  // namespace
}  // namespace rankscan::replay
