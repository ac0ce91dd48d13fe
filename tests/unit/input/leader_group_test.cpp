// The leaders of many hosts as threads. Their servers close connections after they have handled a request, so that the
// client repeats it.
#include "input/leader_group.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <future>
#include <numeric>
#include <set>

#include "base/job_scale.hpp"
#include "system/process_info.hpp"
#include "transport/address.hpp"
#include "transport/keys.hpp"
#include "transport/request_server.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::input {
namespace {

// The last two hosts are on the third level of the tree.
constexpr std::size_t kHostCount = 1 + LeaderGroup::kFanOut + LeaderGroup::kFanOut * LeaderGroup::kFanOut + 2;
constexpr int kRequestsPerLostReply = 7;

class LeaderGroupTest : public testing::Test {
 protected:
  explicit LeaderGroupTest(std::size_t host_count = kHostCount) {
    HostLayout layout;
    std::vector<FileDescriptor> listeners;
    for (std::size_t host = 0; host < host_count; ++host) {
      listeners.push_back(transport::listen_for_streams(transport::get_loopback_address()));
      layout.leaders.push_back(
          {.server = {transport::get_bound_address(listeners.back().get()), transport::generate_key()}});
    }
    for (layout.own_index = 0; layout.own_index < host_count; ++layout.own_index) {
      LeaderGroup& group =
          groups_.emplace_back(std::make_shared<HostLayout>(layout), std::make_shared<CopyClient>(), 1);
      servers_.emplace_back(
          std::move(listeners[layout.own_index]), layout.leaders[layout.own_index].server.key,
          [this, &group, host = layout.own_index](Bytes request) {
            if (host == 0) record_coordinator_request(request);
            std::vector<std::byte> reply = group.handle_request(request.first(request.size() - sizeof(RequestTrailer)));
            if (++request_count_ % kRequestsPerLostReply == 0) throw std::runtime_error("disconnect");
            return reply;
          },
          transport::RequestServer::kMaxConnectionCount, kMaxMessageBytes);
    }
  }
  ~LeaderGroupTest() override {
    for (LeaderGroup& group : groups_) group.cancel();
  }

  // A request begins with its kind and its sender.
  void record_coordinator_request(Bytes request) {
    std::uint64_t sender = 0;
    FieldReader(request.subspan(1)).read(sender);
    ++coordinator_request_count_;
    const std::scoped_lock lock(mutex_);
    coordinator_clients_.insert(sender);
  }

  void run_on_all_hosts(const std::function<void(std::size_t host, LeaderGroup& group)>& function) {
    std::vector<std::jthread> threads;
    threads.reserve(groups_.size());
    for (std::size_t host = 0; host < groups_.size(); ++host)
      threads.emplace_back(function, host, std::ref(groups_[host]));
  }

  void expect_gathers(std::size_t gather_count) {
    run_on_all_hosts([&](std::size_t host, LeaderGroup& group) {
      for (std::size_t offset = 0; offset < 1000 * gather_count; offset += 1000) {
        std::vector<std::size_t> expected(groups_.size());
        std::iota(expected.begin(), expected.end(), offset);
        EXPECT_EQ(group.gather_values(offset + host), expected);
      }
      EXPECT_EQ(group.broadcast_value(host, groups_.size() - 1), groups_.size() - 1);
    });
  }

  std::atomic<int> request_count_ = 0;
  std::atomic<std::size_t> coordinator_request_count_ = 0;
  std::mutex mutex_;  // Guards coordinator_clients_.
  std::set<std::uint64_t> coordinator_clients_;
  std::deque<LeaderGroup> groups_;
  std::deque<transport::RequestServer> servers_;
};

TEST_F(LeaderGroupTest, EachGatherGivesAllLeadersTheValuesOfThatGather) { expect_gathers(4); }

class LargeLeaderGroupTest : public LeaderGroupTest {
 protected:
  static constexpr std::size_t kLargeHostCount = 3 * kMaxSmallJobHostCount;

  static void SetUpTestSuite() { raise_descriptor_limit(16 * kLargeHostCount, "the test's servers"); }
  LargeLeaderGroupTest() : LeaderGroupTest(kLargeHostCount) {}
};

// The coordinator's children send their values, or fetch the result. Some requests are repeated.
TEST_F(LargeLeaderGroupTest, AGatherCostsTheCoordinatorFewerRequestsThanThereAreHosts) {
  constexpr std::size_t kGatherCount = 10;
  expect_gathers(kGatherCount);
  EXPECT_LT(coordinator_request_count_, kGatherCount * kLargeHostCount * 3 / 4);
}

// The fetches of the coordinator's children count too.
TEST_F(LargeLeaderGroupTest, OnlyTheRelaysSendCallsToTheCoordinatorAndEachCallerGetsItsOwnReply) {
  run_on_all_hosts([&](std::size_t host, LeaderGroup& group) {
    group.begin_service([](std::size_t caller, Bytes request) {
      return encode_fields(caller * 1000 + decode_message<std::size_t>(request));
    });
    for (std::size_t value = 0; value < 3; ++value) {
      EXPECT_EQ(group.call_service(encode_fields(value)), encode_fields(host * 1000 + value));
    }
  });
  const std::scoped_lock lock(mutex_);
  EXPECT_LE(coordinator_clients_.size(), count_relays(kLargeHostCount) + LeaderGroup::kFanOut);
}

TEST_F(LeaderGroupTest, AServiceGetsEachRequestOnceAndAllLeadersGetItsMessagesInOneOrder) {
  std::mutex mutex;
  std::vector<std::vector<std::byte>> posted;
  const auto service = [&](std::size_t /*host*/, Bytes request) {
    const std::scoped_lock lock(mutex);
    posted.emplace_back(request.begin(), request.end());
    groups_[0].post_message(posted.back(), posted.size() == 2 * kHostCount);
    return posted.back();
  };
  std::vector<std::vector<std::vector<std::byte>>> received(kHostCount);
  run_on_all_hosts([&](std::size_t host, LeaderGroup& group) {
    group.begin_service(service);
    for (const std::size_t value : {host, host + kHostCount}) {
      EXPECT_EQ(group.call_service(encode_fields(value)), encode_fields(value));
    }
    while (received[host].size() < 2 * kHostCount) received[host].push_back(group.receive_message());
  });
  EXPECT_EQ(posted.size(), 2 * kHostCount);
  EXPECT_THAT(received, testing::Each(posted));
}

TEST_F(LeaderGroupTest, ALeaderThatWaitsInAGatherStillChecksItsOwnHost) {
  EXPECT_THROW(groups_[1].gather_values(1, [] { throw std::range_error("the disk has failed"); }), std::range_error);
}

TEST_F(LeaderGroupTest, ACancellationEndsAGatherThatAnotherLeaderNeverJoins) {
  auto gather = std::async(std::launch::async, [&] { return groups_[1].gather_values(1); });
  groups_[1].cancel();
  EXPECT_THROW(gather.get(), RunCancellation);
}

}  // namespace
}  // namespace rankscan::input
