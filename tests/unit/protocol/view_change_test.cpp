// All times are simulated.
#include "protocol/view_change.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "unit/protocol/view_change_cluster.hpp"

namespace rankscan::protocol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Cause make_exit_cause(int rank) { return {StatusCode::kRankFailed, "a rank was killed", {rank}}; }

// Expects one agreed decision on hosts [first_host, end_host), and returns the time at which the last one had it.
Nanoseconds expect_agreement(const ViewChangeCluster& cluster, int first_host, int end_host) {
  const Decision expected = cluster.get_decision(first_host);
  EXPECT_NE(expected.code, StatusCode::kOk);
  EXPECT_NE(expected.code, StatusCode::kNoQuorum);
  Nanoseconds last_time = 0;
  int deviating_count = 0;
  for (int host = first_host; host < end_host; ++host) {
    deviating_count += cluster.get_decision(host) == expected ? 0 : 1;
    last_time = std::max(last_time, cluster.hosts[host].decision_time);
  }
  EXPECT_EQ(deviating_count, 0);
  testing::Test::RecordProperty("decision_us", static_cast<int>(last_time / 1000));
  testing::Test::RecordProperty("message_count", static_cast<int>(cluster.message_count));
  return last_time;
}

TEST(ViewChange, SingleHostDecidesInsideStart) {
  ViewChangeCluster cluster(1);
  cluster.start_host(0, make_exit_cause(2));
  EXPECT_EQ(cluster.get_decision(0), (Decision{7, StatusCode::kRankFailed, "a rank was killed", {2}}));
  EXPECT_TRUE(cluster.hosts[0].view_change->is_acknowledged());
  EXPECT_EQ(cluster.hosts[0].view_change->get_next_deadline(), kNever);
  EXPECT_EQ(cluster.message_count, 0);
}

TEST(ViewChange, SingleHostDecidesWhenOneOfItsLanesIsBehindTheCommitIndex) {
  ViewChangeCluster cluster(1);
  cluster.hosts[0].report.committed = 8;
  cluster.start_host(0);
  EXPECT_EQ(cluster.get_decision(0).commit_index, 8);
}

TEST(ViewChange, MalformedDatagramDoesNotFreezeTheHost) {
  ViewChangeCluster cluster(3);
  const std::vector datagram = {std::byte{1}, std::byte{0}, std::byte{0}};
  EXPECT_FALSE(cluster.hosts[0].view_change->on_message(0, datagram));
  EXPECT_FALSE(cluster.hosts[0].view_change->is_frozen());
}

TEST(ViewChange, HalfIsAQuorumOnlyWithHostZero) {
  ViewChangeCluster cluster(4);
  cluster.is_link_up = [](int source, int destination) { return source / 2 == destination / 2; };
  cluster.start_all_hosts();
  cluster.run_for(cluster.get_allowance());
  expect_agreement(cluster, 0, 2);
  EXPECT_EQ(cluster.get_decision(2).code, StatusCode::kNoQuorum);
  EXPECT_EQ(cluster.get_decision(3).code, StatusCode::kNoQuorum);
  EXPECT_GT(cluster.hosts[3].decision_time, cluster.get_allowance() * 9 / 10);
}

TEST(ViewChange, MinorityTakesACommitOnlyFromAPeerThatItReaches) {
  ViewChangeCluster cluster(7);
  const auto get_side = [](int host) { return host / 3; };
  cluster.is_link_up = [&](int source, int destination) { return get_side(source) == get_side(destination); };
  cluster.hosts[4].confirmed_step = 7;
  for (const int host : {0, 3, 5}) cluster.start_host(host);
  cluster.run_for(cluster.get_allowance());
  for (const int host : {0, 3, 5}) {
    EXPECT_EQ(cluster.get_decision(host).code, StatusCode::kNoQuorum);
    EXPECT_EQ(cluster.get_decision(host).commit_index, host == 0 ? 0 : 7);
  }
}

TEST(ViewChange, HostsThatGaveUpStillVote) {
  ViewChangeCluster cluster(3);
  cluster.is_link_up = [](int, int) { return false; };
  cluster.start_host(0);
  cluster.start_host(1);
  cluster.run_for(10 * cluster.get_allowance());
  cluster.is_link_up = [](int, int) { return true; };
  cluster.start_host(2);
  cluster.run_for(cluster.get_allowance());
  EXPECT_EQ(cluster.get_decision(0).code, StatusCode::kNoQuorum);
  EXPECT_EQ(cluster.get_decision(2).code, StatusCode::kTimeout);
}

TEST(ViewChange, HealedCoordinatorWaitsForMoreThanTheFirstQuorum) {
  ViewChangeCluster cluster(8);
  cluster.is_link_up = [](int source, int) { return source != 0; };
  cluster.start_host(0, make_exit_cause(1));
  cluster.run_for(cluster.get_allowance() / 2);
  cluster.is_link_up = [](int, int) { return true; };
  cluster.run_for(cluster.get_allowance());
  expect_agreement(cluster, 0, 8);
  EXPECT_THAT(cluster.get_decision(0).failed_ranks, ElementsAre(1));
}

TEST(ViewChange, PauseDoesNotConsumeTheAllowance) {
  ViewChangeCluster cluster(5);
  cluster.is_link_up = [](int source, int destination) { return source != 3 && destination != 3; };
  cluster.start_all_hosts();
  cluster.hosts[3].busy_until = 10 * cluster.get_allowance();
  cluster.run_for(9 * cluster.get_allowance());
  cluster.hosts[0].busy_until = kNever;  // The coordinator; another host must supply the decision.
  cluster.is_link_up = [](int, int) { return true; };
  cluster.run_for(2 * cluster.get_allowance());
  expect_agreement(cluster, 0, 5);
  EXPECT_THAT(cluster.get_decision(3).failed_ranks, ElementsAre(12, 13, 14, 15));
}

TEST(ViewChange, HostBehindTheCommitIndexWithholdsTheAcknowledgement) {
  ViewChangeCluster cluster(3);
  cluster.hosts[2].report.prepared = 6;
  cluster.hosts[2].busy_until = cluster.get_allowance();
  cluster.start_host(0);
  cluster.run_for(3 * cluster.get_allowance());
  expect_agreement(cluster, 0, 3);
  EXPECT_EQ(cluster.get_decision(2).commit_index, 7);
  EXPECT_FALSE(cluster.hosts[0].view_change->is_acknowledged());
}

TEST(ViewChange, DecidesWhenRoundTripsExceedTheTakeoverTimer) {
  ViewChangeCluster cluster(64);
  cluster.hop_ns = 40 * kMillisecond;
  cluster.start_all_hosts();
  cluster.run_for(cluster.get_allowance());
  expect_agreement(cluster, 0, 64);
}

TEST(ViewChange, ProbeAcceptsRepliesThatArriveAfterItHasStalled) {
  ViewChangeCluster cluster(64);
  cluster.hop_ns = 30 * kMillisecond;
  cluster.hosts[0].busy_until = kNever;
  cluster.start_all_hosts();
  cluster.run_for(cluster.get_allowance());
  expect_agreement(cluster, 1, 64);
}

TEST(ViewChange, NeverDecidesTwoValuesUnderRandomFaults) {
  int decided_count = 0;
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const int host_count = 2 + static_cast<int>(seed % 6);
    ViewChangeCluster cluster(host_count, seed);
    cluster.loss_probability = 0.3;
    cluster.jitter_ns = 20 * kMillisecond;
    for (auto& host : cluster.hosts) host.report.prepared = random() % 100;
    cluster.start_all_hosts();
    for (int change = 0; change < 12; ++change) {
      const std::uint64_t half_of_the_links = random();
      cluster.is_link_up = [links = half_of_the_links | random()](int source, int destination) {
        return ((links >> static_cast<unsigned>(8 * source + destination)) & 1U) != 0;
      };
      cluster.run_for(static_cast<Nanoseconds>(random() % (100 * kMillisecond)));
    }
    std::set<std::pair<Step, std::string>> values;
    for (int host = 0; host < host_count; ++host) {
      const Decision decision = cluster.get_decision(host);
      if (decision.code == StatusCode::kTimeout) values.emplace(decision.commit_index, decision.message);
    }
    ASSERT_LE(values.size(), 1) << "seed " << seed;
    decided_count += static_cast<int>(values.size());
  }
  EXPECT_GT(decided_count, 1000);
}

// The minority sends to every host, but receives either from its own hosts only or from none.
TEST(ViewChange, MajorityDecidesWhenARandomMinorityCannotReceive) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    std::mt19937_64 random(seed);
    const int host_count = 5 + static_cast<int>(random() % 96);
    std::vector<bool> is_isolated(host_count);
    std::fill_n(is_isolated.begin(), (host_count - 1) / 2, true);
    std::shuffle(is_isolated.begin(), is_isolated.end(), random);
    ViewChangeCluster cluster(host_count, seed);
    const auto partition_time = static_cast<Nanoseconds>(random() % (10 * kMillisecond));
    cluster.is_link_up = [&](int source, int destination) {
      return cluster.now < partition_time || !is_isolated[destination] || (seed % 2 == 0 && is_isolated[source]);
    };
    cluster.start_all_hosts();
    cluster.run_for(cluster.get_allowance());
    for (int host = 0; host < host_count; ++host) {
      if (is_isolated[host]) continue;
      ASSERT_EQ(cluster.get_decision(host).code, StatusCode::kTimeout) << "seed " << seed << ", host " << host;
    }
  }
}

class ViewChangeAtScale : public testing::TestWithParam<int> {
 protected:
  void expect_majority_to_decide(int first_host) {
    cluster_.run_for(cluster_.get_allowance());
    expect_agreement(cluster_, first_host, host_count_);
    EXPECT_LT(cluster_.message_count, 100 * host_count_);
  }

  int host_count_ = GetParam();
  int minority_count_ = (host_count_ - 1) / 2;
  ViewChangeCluster cluster_{host_count_};
};

TEST_P(ViewChangeAtScale, ReportsAKilledRankWithoutWaitingForATimer) {
  cluster_.hosts[1].report.prepared = 6;
  cluster_.start_host(host_count_ - 1, make_exit_cause(5));
  cluster_.run_for(cluster_.get_allowance());
  const Nanoseconds message_cost_ns = ViewChangeCluster::kSendCostNs + ViewChangeCluster::kReceiveCostNs;
  EXPECT_LT(expect_agreement(cluster_, 0, host_count_),
            6 * (ViewChangeCluster::kHopNs + message_cost_ns) + 7 * host_count_ * message_cost_ns / 2);
  EXPECT_EQ(cluster_.get_decision(0).commit_index, 6);
  EXPECT_THAT(cluster_.get_decision(0).failed_ranks, ElementsAre(5));
  for (const auto& host : cluster_.hosts) {
    ASSERT_TRUE(host.view_change->is_acknowledged());
    ASSERT_EQ(host.view_change->get_next_deadline(), kNever);
  }
}

TEST_P(ViewChangeAtScale, TrafficIsLinearWhenAllHostsTimeOutAtOnce) {
  cluster_.start_all_hosts();
  expect_majority_to_decide(0);
  EXPECT_LT(cluster_.message_count, 16 * host_count_);
}

TEST_P(ViewChangeAtScale, DecidesWhenTheLowestHostsAreDown) {
  for (int host = 0; host < minority_count_; ++host) cluster_.hosts[host].busy_until = kNever;
  cluster_.start_host(host_count_ - 1);
  expect_majority_to_decide(minority_count_);
  const Decision decision = cluster_.get_decision(minority_count_);
  EXPECT_EQ(decision.failed_ranks.size(), minority_count_ * ViewChangeCluster::kRanksPerHost);
  EXPECT_THAT(decision.message, HasSubstr("did not answer"));
}

TEST_P(ViewChangeAtScale, DecidesWhenTheLowestHostsCannotReceive) {
  const int count = std::min(minority_count_, 100);
  cluster_.is_link_up = [count](int source, int destination) { return source < count || destination >= count; };
  cluster_.start_all_hosts();
  expect_majority_to_decide(count);
}

TEST_P(ViewChangeAtScale, DecidesWhenTheLowestHostsCannotSend) {
  cluster_.is_link_up = [&](int source, int destination) {
    return source >= minority_count_ || destination < minority_count_;
  };
  cluster_.start_all_hosts();
  expect_majority_to_decide(minority_count_);
}

TEST_P(ViewChangeAtScale, DecidesWhenTheCoordinatorDiesMidway) {
  cluster_.start_all_hosts();
  cluster_.run_for(2 * ViewChangeCluster::kHopNs + 3 * host_count_ * ViewChangeCluster::kSendCostNs / 2);
  cluster_.hosts[0].busy_until = kNever;
  expect_majority_to_decide(1);
}

TEST_P(ViewChangeAtScale, MinorityTakesANeighboursCommitWithLinearTraffic) {
  for (int host = 0; host < host_count_ - minority_count_; ++host) cluster_.hosts[host].busy_until = kNever;
  cluster_.hosts[host_count_ - minority_count_ / 2 - 1].confirmed_step = 7;
  cluster_.start_all_hosts();
  cluster_.run_for(2 * cluster_.get_allowance());
  EXPECT_EQ(cluster_.get_decision(host_count_ - std::max(minority_count_ / 2, 1)).commit_index, 7);
  EXPECT_LT(cluster_.message_count, 400 * host_count_);
}

TEST_P(ViewChangeAtScale, DecidesUnderTenPercentLoss) {
  cluster_.loss_probability = 0.1;
  cluster_.start_all_hosts();
  expect_majority_to_decide(0);
}

INSTANTIATE_TEST_SUITE_P(HostCounts, ViewChangeAtScale, testing::Values(3, 8, 17, 64, 1000),
                         testing::PrintToStringParamName());

TEST(ComputeAllowance, GrowsWithHostsAndLatencyButLeavesHalfOfTheTimeout) {
  EXPECT_EQ(compute_view_change_timeout(2000 * kMillisecond, 16, kMillisecond), 500 * kMillisecond);
  EXPECT_EQ(compute_view_change_timeout(2000 * kMillisecond, 1000, 2 * kMillisecond), 1000 * kMillisecond);
  EXPECT_EQ(compute_view_change_timeout(kNever, 1, 0), 2000 * kMillisecond);
  EXPECT_GT(compute_view_change_timeout(kNever, 16, 50 * kMillisecond), 6000 * kMillisecond);
}

}  // namespace
}  // namespace rankscan::protocol
