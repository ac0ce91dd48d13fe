// All times are simulated.
#include "protocol/view_change/view_change.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "simulation/view_change_scenario.hpp"

namespace rankscan::protocol {
namespace {

using testing::ElementsAre;

Cause make_exit_cause(int rank) { return {StatusCode::kRankFailed, "a rank was killed", {rank}}; }

// Expects one agreed decision on hosts [first_host, end_host).
void expect_agreement(const ViewChangeCluster& cluster, int first_host, int end_host) {
  const Decision expected = cluster.get_decision(first_host);
  EXPECT_NE(expected.code, StatusCode::kOk);
  EXPECT_NE(expected.code, StatusCode::kNoQuorum);
  int deviating_count = 0;
  for (int host = first_host; host < end_host; ++host) {
    deviating_count += cluster.get_decision(host) == expected ? 0 : 1;
  }
  EXPECT_EQ(deviating_count, 0);
}

TEST(ViewChange, SingleHostDecidesInOneTick) {
  ViewChangeCluster cluster(1);
  cluster.start_host(0, make_exit_cause(2));
  cluster.run_for(0);
  EXPECT_EQ(cluster.get_decision(0), (Decision{7, StatusCode::kRankFailed, "a rank was killed", {2}}));
  EXPECT_EQ(cluster.hosts[0].wake_time, kNever);
  EXPECT_EQ(cluster.get_max_datagram_count(), 0);
}

TEST(ViewChange, SingleHostDecidesWhenOneOfItsLanesIsBehindTheCommitIndex) {
  ViewChangeCluster cluster(1);
  cluster.hosts[0].report.committed = 8;
  cluster.start_host(0);
  cluster.run_for(0);
  EXPECT_EQ(cluster.get_decision(0).commit_index, 8);
}

TEST(ViewChange, HalfIsAQuorumOnlyWithHostZero) {
  ViewChangeCluster cluster(4);
  cluster.is_link_up = [](int source, int destination) { return source / 2 == destination / 2; };
  cluster.start_all_hosts();
  cluster.run_for(cluster.get_view_change_timeout());
  expect_agreement(cluster, 0, 2);
  EXPECT_EQ(cluster.get_decision(2).code, StatusCode::kNoQuorum);
  EXPECT_EQ(cluster.get_decision(3).code, StatusCode::kNoQuorum);
  EXPECT_GT(cluster.hosts[3].decision_times.at(ViewChangeCluster::kJob), cluster.get_view_change_timeout() * 9 / 10);
}

TEST(ViewChange, HalfWithAnInheritedTieBreakerIsTheQuorum) {
  ViewChangeCluster cluster(4, 0, 3);
  cluster.is_link_up = [](int source, int destination) { return source / 2 == destination / 2; };
  cluster.start_all_hosts();
  cluster.run_for(cluster.get_view_change_timeout());
  for (const int host : {0, 1}) EXPECT_EQ(cluster.get_decision(host).code, StatusCode::kNoQuorum);
  EXPECT_EQ(cluster.get_decision(2).code, StatusCode::kTimeout);
  EXPECT_EQ(cluster.get_decision(2), cluster.get_decision(3));
}

TEST(ViewChange, MinorityTakesACommitOnlyFromAPeerThatItReaches) {
  ViewChangeCluster cluster(7);
  const auto get_side = [](int host) { return host / 3; };
  cluster.is_link_up = [&](int source, int destination) { return get_side(source) == get_side(destination); };
  cluster.hosts[4].confirmed_execution = 7;
  for (const int host : {0, 3, 5}) cluster.start_host(host);
  cluster.run_for(cluster.get_view_change_timeout());
  for (const int host : {0, 3, 5}) {
    EXPECT_EQ(cluster.get_decision(host).code, StatusCode::kNoQuorum);
    EXPECT_EQ(cluster.get_decision(host).commit_index, host == 0 ? 0 : 7);
  }
}

void expect_agreement_without_last_host(Nanoseconds measured_latency_ns, Nanoseconds hop_ns) {
  for (const int host_count : {3, 5, 16}) {
    SCOPED_TRACE(testing::Message() << host_count << " hosts, latency " << measured_latency_ns);
    ViewChangeCluster cluster(host_count, 0, 0, measured_latency_ns);
    cluster.hop_ns = hop_ns;
    cluster.hosts.back().paused_until = kNever;
    cluster.start_all_hosts();
    cluster.run_for(cluster.get_view_change_timeout());
    expect_agreement(cluster, 0, host_count - 1);
  }
}

TEST(ViewChange, MajorityAgreesWithAnOverestimatedLatency) {
  for (const int latency_ms : {30, 125, 500, 60'000}) {
    expect_agreement_without_last_host(latency_ms * kMillisecond, ViewChangeCluster::kHopNs);
  }
}

TEST(ViewChange, MajorityAgreesOnSlowLinks) {
  for (const int latency_ms : {10, 20, 30, 40}) {
    expect_agreement_without_last_host(latency_ms * kMillisecond, latency_ms * kMillisecond);
  }
}

// The last host has a late rank, so it reports only after a round trip. No ballot would finish within the timeout.
TEST(ViewChange, AllHostsAgreeOnSlowLinksIfOneFreezesOnAMessage) {
  for (const int host_count : {3, 5}) {
    for (const int latency_ms : {150, 170, 200}) {
      SCOPED_TRACE(testing::Message() << host_count << " hosts, " << latency_ms << " ms");
      ViewChangeCluster cluster(host_count, 0, 0, latency_ms * kMillisecond);
      cluster.hop_ns = latency_ms * kMillisecond;
      for (int host = 0; host < host_count - 1; ++host) cluster.start_host(host);
      cluster.run_for(cluster.get_view_change_timeout());
      expect_agreement(cluster, 0, host_count);
    }
  }
}

// The calibration reports at most 125 ms. See journal/bugs/network/late-report-on-slow-links.md.
TEST(KnownIssueViewChange, AllHostsAgreeOnLinksSlowerThanTheCalibrationLimit) {
  ViewChangeCluster cluster(3, 0, 0, 125 * kMillisecond);
  cluster.hop_ns = 200 * kMillisecond;
  for (const int host : {0, 1}) cluster.start_host(host);
  cluster.run_for(cluster.get_view_change_timeout());
  ASSERT_TRUE(cluster.hosts[0].decision_times.contains(ViewChangeCluster::kJob));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(cluster.get_decision(0).code, StatusCode::kNoQuorum), "kNoQuorum");
}

// See journal/bugs/network/lost-host-on-slow-links.md.
TEST(KnownIssueViewChange, MajorityAgreesOnLinksOf120Milliseconds) {
  ViewChangeCluster cluster(3, 0, 0, 120 * kMillisecond);
  cluster.hop_ns = 120 * kMillisecond;
  cluster.run_for(1000 * kMillisecond);
  cluster.hosts.back().paused_until = kNever;
  cluster.run_for(875 * kMillisecond);  // The deadline of a call on such links.
  cluster.start_all_hosts();
  cluster.run_for(cluster.get_view_change_timeout());
  ASSERT_THAT(cluster.get_decision(0).code, testing::AnyOf(StatusCode::kTimeout, StatusCode::kNoQuorum));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(cluster.get_decision(0).code, StatusCode::kNoQuorum), "kNoQuorum");
}

// The last host has only its link to `peer`. See journal/bugs/membership/live-host-outside-the-overlay.md.
TEST(KnownIssueViewChange, AHostWithOneLinkTakesPartInTheDecision) {
  constexpr int kLastHost = 15;
  int excluded_count = 0;
  int no_quorum_count = 0;
  for (int peer = 0; peer < kLastHost; ++peer) {
    ViewChangeCluster cluster(kLastHost + 1);
    cluster.is_link_up = [peer](int source, int destination) {
      return std::max(source, destination) != kLastHost || std::min(source, destination) == peer;
    };
    cluster.run_for(ViewChangeCluster::kCallDeadlineNs);
    cluster.start_all_hosts();
    cluster.run_for(cluster.get_view_change_timeout());
    const bool has_no_quorum = cluster.get_decision(kLastHost).code == StatusCode::kNoQuorum;
    expect_agreement(cluster, 0, has_no_quorum ? kLastHost : kLastHost + 1);
    no_quorum_count += has_no_quorum ? 1 : 0;
    excluded_count += cluster.get_decision(0).failed_ranks.empty() ? 0 : 1;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(excluded_count, 0), "excluded_count");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(no_quorum_count, 0), "no_quorum_count");
}

TEST(ViewChange, HostsThatGaveUpStillVote) {
  ViewChangeCluster cluster(3);
  cluster.is_link_up = [](int, int) { return false; };
  cluster.start_host(0);
  cluster.start_host(1);
  cluster.run_for(10 * cluster.get_view_change_timeout());
  cluster.is_link_up = [](int, int) { return true; };
  cluster.start_host(2);
  cluster.run_for(cluster.get_view_change_timeout());
  EXPECT_EQ(cluster.get_decision(0).code, StatusCode::kNoQuorum);
  EXPECT_EQ(cluster.get_decision(2).code, StatusCode::kTimeout);
}

TEST(ViewChange, HealedCoordinatorWaitsForMoreThanTheFirstQuorum) {
  ViewChangeCluster cluster(8);
  cluster.is_link_up = [](int source, int) { return source != 0; };
  cluster.start_host(0, make_exit_cause(1));
  cluster.run_for(cluster.get_view_change_timeout() / 2);
  cluster.is_link_up = [](int, int) { return true; };
  cluster.run_for(cluster.get_view_change_timeout());
  expect_agreement(cluster, 0, 8);
  EXPECT_THAT(cluster.get_decision(0).failed_ranks, ElementsAre(1));
}

TEST(ViewChange, PauseDoesNotConsumeTheViewChangeTimeout) {
  ViewChangeCluster cluster(5);
  cluster.is_link_up = [](int source, int destination) { return source != 3 && destination != 3; };
  cluster.start_all_hosts();
  cluster.hosts[3].paused_until = 10 * cluster.get_view_change_timeout();
  cluster.run_for(9 * cluster.get_view_change_timeout());
  cluster.hosts[0].paused_until = kNever;  // The coordinator; another host must supply the decision.
  cluster.is_link_up = [](int, int) { return true; };
  cluster.run_for(2 * cluster.get_view_change_timeout());
  expect_agreement(cluster, 0, 5);
  EXPECT_THAT(cluster.get_decision(3).failed_ranks, ElementsAre(12, 13, 14, 15));
}

TEST(ViewChange, HostThatMissedEveryMessageLearnsTheDecisionThroughHeartbeats) {
  ViewChangeCluster cluster(3);
  cluster.hosts[2].report.prepared = 6;
  cluster.is_link_up = [](int source, int destination) { return source != 2 && destination != 2; };
  cluster.start_host(0);
  cluster.run_for(3 * cluster.get_view_change_timeout());
  cluster.is_link_up = [](int, int) { return true; };
  cluster.run_for(cluster.get_view_change_timeout());
  expect_agreement(cluster, 0, 3);
  EXPECT_EQ(cluster.get_decision(2).commit_index, 7);
}

// No host of the majority has a timeout, so only the host that was cut off can begin the view change.
TEST(ViewChange, FailureOnAHostThatWasCutOffForLongReachesTheMajority) {
  ViewChangeCluster cluster(3);
  cluster.is_link_up = [](int source, int destination) { return source != 2 && destination != 2; };
  cluster.start_host(2, make_exit_cause(9));
  cluster.run_for(10 * cluster.get_view_change_timeout());
  cluster.is_link_up = [](int, int) { return true; };
  cluster.run_for(2 * cluster.get_view_change_timeout());
  expect_agreement(cluster, 0, 2);
  EXPECT_THAT(cluster.get_decision(0).failed_ranks, ElementsAre(9));
}

TEST(SubgroupViewChange, HostThatMissedEveryMessageLearnsTheDecisionThroughHeartbeats) {
  for (const int host_count : {3, 40}) {
    ViewChangeCluster cluster(host_count);
    const int subgroup = cluster.add_subgroup({0, host_count / 2 + 1});
    cluster.is_link_up = [](int source, int destination) { return source != 0 && destination != 0; };
    cluster.start_host(host_count / 2 + 1, make_exit_cause(5), subgroup);
    cluster.run_for(3 * cluster.get_view_change_timeout());
    cluster.is_link_up = [](int, int) { return true; };
    cluster.run_for(2 * cluster.get_view_change_timeout());
    EXPECT_EQ(cluster.get_decision(0, subgroup).code, StatusCode::kRankFailed) << host_count << " hosts";
  }
}

TEST(ViewChange, SuspectedHostThatAnswersIsNotNamed) {
  ViewChangeCluster cluster(64);
  cluster.is_link_up = [](int source, int destination) { return source != 9 && destination != 9; };
  cluster.run_for(3010 * kMillisecond);
  cluster.is_link_up = [](int, int) { return true; };
  cluster.start_host(0, make_exit_cause(1));
  cluster.run_for(cluster.get_view_change_timeout());
  expect_agreement(cluster, 0, 64);
  EXPECT_THAT(cluster.get_decision(0).failed_ranks, ElementsAre(1));
}

TEST(ViewChange, HostWithoutLiveNeighborsLearnsTheDecisionDirectly) {
  ViewChangeCluster cluster(64);
  for (const int host : cluster.hosts[20].overlay->get_neighbors()) cluster.hosts[host].paused_until = kNever;
  cluster.start_host(20);
  cluster.run_for(cluster.get_view_change_timeout());
  EXPECT_EQ(cluster.get_decision(20).code, StatusCode::kTimeout);
  EXPECT_EQ(cluster.get_decision(20), cluster.get_decision(0));
}

TEST(ViewChange, DecidesWhenEveryLinkOfTheOverlayIsDown) {
  ViewChangeCluster cluster(64);
  cluster.is_link_up = [&](int source, int destination) {
    return std::ranges::count(cluster.hosts[source].overlay->get_neighbors(), destination) == 0;
  };
  cluster.start_all_hosts();
  cluster.run_for(cluster.get_view_change_timeout());
  expect_agreement(cluster, 0, 64);
}

TEST(ViewChange, DecidesWhenAHopExceedsTheTimerInterval) {
  ViewChangeCluster cluster(64);
  cluster.hop_ns = 40 * kMillisecond;
  cluster.start_all_hosts();
  cluster.run_for(cluster.get_view_change_timeout());
  expect_agreement(cluster, 0, 64);
}

TEST(ViewChange, CoordinatorDecidesWhenAHopExceedsTheTimerInterval) {
  ViewChangeCluster cluster(64);
  cluster.hop_ns = 30 * kMillisecond;
  cluster.hosts[0].paused_until = kNever;
  cluster.start_all_hosts();
  cluster.run_for(cluster.get_view_change_timeout());
  expect_agreement(cluster, 1, 64);
}

// A subgroup is on the job's last two or three hosts. Returns the number of runs with a decision.
int expect_one_value_under_random_faults(bool is_subgroup) {
  int decided_count = 0;
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const int host_count = 2 + static_cast<int>(seed % 6);
    ViewChangeCluster cluster(host_count, seed);
    cluster.loss_probability = 0.3;
    cluster.jitter_ns = 20 * kMillisecond;
    for (auto& host : cluster.hosts) host.report.prepared = random() % 100;
    std::vector<int> members(is_subgroup ? 2 + host_count / 6 : host_count);
    std::iota(members.begin(), members.end(), host_count - static_cast<int>(members.size()));
    const int communicator = is_subgroup ? cluster.add_subgroup(members) : ViewChangeCluster::kJob;
    cluster.start_all_hosts(communicator);
    for (int change = 0; change < 12; ++change) {
      const std::uint64_t half_of_the_links = random();
      cluster.is_link_up = [links = half_of_the_links | random()](int source, int destination) {
        return ((links >> static_cast<unsigned>(8 * source + destination)) & 1U) != 0;
      };
      cluster.run_for(static_cast<Nanoseconds>(random() % (100 * kMillisecond)));
    }
    std::set<std::pair<ExecutionIndex, std::string>> values;
    for (const int host : members) {
      const Decision decision = cluster.get_decision(host, communicator);
      if (decision.code == StatusCode::kTimeout) values.emplace(decision.commit_index, decision.message);
    }
    EXPECT_LE(values.size(), 1) << "seed " << seed;
    decided_count += static_cast<int>(values.size());
  }
  return decided_count;
}

TEST(ViewChange, NeverDecidesTwoValuesUnderRandomFaults) {
  EXPECT_GT(expect_one_value_under_random_faults(false), 1000);
}

TEST(SubgroupViewChange, NeverDecidesTwoValuesUnderRandomFaults) {
  EXPECT_GT(expect_one_value_under_random_faults(true), 1000);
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
    for (int host = 0; host < host_count; ++host) {
      if (is_isolated[host]) continue;
      cluster.run_until_decided(host, cluster.get_view_change_timeout());
      ASSERT_EQ(cluster.get_decision(host).code, StatusCode::kTimeout) << "seed " << seed << ", host " << host;
    }
  }
}

TEST(SubgroupViewChange, EitherOfTwoHostsDecidesWithoutTheOther) {
  for (const auto& [survivor, lost_host] : {std::pair(3, 14), std::pair(14, 3)}) {
    ViewChangeCluster cluster(40);
    const int subgroup = cluster.add_subgroup({3, 14});
    cluster.hosts[lost_host].paused_until = kNever;
    cluster.start_all_hosts(subgroup);
    cluster.run_for(cluster.get_view_change_timeout());
    EXPECT_EQ(cluster.get_decision(survivor, subgroup).code, StatusCode::kTimeout);
    EXPECT_EQ(cluster.get_decision(survivor, subgroup).failed_ranks.at(0), lost_host == 3 ? 0 : 4);
    EXPECT_FALSE(cluster.hosts[survivor].view_changes.at(ViewChangeCluster::kJob)->is_frozen());
  }
}

TEST(SubgroupViewChange, OnlyTheSideWithTheJobsMajorityDecides) {
  ViewChangeCluster cluster(9);
  const int subgroup = cluster.add_subgroup({0, 1, 8});
  cluster.is_link_up = [](int source, int destination) { return (source < 4) == (destination < 4); };
  cluster.start_all_hosts(subgroup);
  cluster.run_for(cluster.get_view_change_timeout());
  EXPECT_EQ(cluster.get_decision(0, subgroup).code, StatusCode::kNoQuorum);
  EXPECT_EQ(cluster.get_decision(1, subgroup).code, StatusCode::kNoQuorum);
  EXPECT_EQ(cluster.get_decision(8, subgroup).code, StatusCode::kTimeout);
}

TEST(SubgroupViewChange, HostsThatAllAnswerNeedNoOtherHostAndNoIdlePath) {
  ViewChangeCluster cluster(40);
  const int subgroup = cluster.add_subgroup({3, 14});
  for (int host = 0; host < 40; ++host) cluster.hosts[host].paused_until = host == 3 || host == 14 ? 0 : kNever;
  cluster.run_for(2 * simulation::IdlePathModel::kIdleTimeoutNs + 500 * kMillisecond);
  cluster.start_host(3, make_exit_cause(1), subgroup);
  cluster.run_for(6 * ViewChangeCluster::kHopNs);
  EXPECT_EQ(cluster.get_decision(3, subgroup).code, StatusCode::kRankFailed);
  EXPECT_EQ(cluster.get_decision(3, subgroup), cluster.get_decision(14, subgroup));
}

// The states alone take longer than the view change timeout, and a heartbeat's header exceeds a datagram.
TEST(SubgroupViewChange, NoHostGivesUpWhileItsAgentWorksOnManyViewChanges) {
  constexpr int kSubgroupCount = 1000;
  ViewChangeCluster cluster(8);
  for (int index = 0; index < kSubgroupCount; ++index) cluster.add_subgroup({0, 1, 2, 3, 4, 5, 6, 7});
  cluster.hosts[7].paused_until = kNever;
  for (int communicator = 0; communicator <= kSubgroupCount; ++communicator) cluster.start_all_hosts(communicator);
  cluster.run_for(4 * cluster.get_view_change_timeout());
  for (int host = 0; host < 7; ++host) {
    for (int communicator = 0; communicator <= kSubgroupCount; ++communicator) {
      ASSERT_EQ(cluster.get_decision(host, communicator).code, StatusCode::kTimeout)
          << "host " << host << ", communicator " << communicator;
    }
  }
}

TEST(SubgroupViewChange, HostWithoutMajorityGivesUpManyViewChanges) {
  constexpr int kSubgroupCount = 200;
  ViewChangeCluster cluster(3);
  cluster.hosts[1].paused_until = cluster.hosts[2].paused_until = kNever;
  for (int index = 0; index < kSubgroupCount; ++index) cluster.start_all_hosts(cluster.add_subgroup({0, 1, 2}));
  cluster.run_for(2 * cluster.get_view_change_timeout());
  EXPECT_EQ(cluster.get_decision(0, kSubgroupCount).code, StatusCode::kNoQuorum);
}

// The time from the start of a call until a host without a majority fails it, if all subgroups time out together.
Nanoseconds measure_call_duration(int subgroup_count) {
  ViewChangeCluster cluster(3);
  cluster.hosts[1].paused_until = cluster.hosts[2].paused_until = kNever;
  for (int index = 0; index < subgroup_count; ++index) cluster.start_all_hosts(cluster.add_subgroup({0, 1, 2}));
  cluster.run_for(4 * cluster.get_view_change_timeout());
  return ViewChangeCluster::kCallDeadlineNs + cluster.hosts[0].decision_times.at(subgroup_count);
}

// See journal/bugs/calls/many-subgroups-no-quorum.md.
TEST(KnownIssueSubgroupViewChange, MoreThan32ViewChangesEndWithinTheTimeout) {
  constexpr Nanoseconds kTimeoutNs = EpochSettings().timeout_ns;
  ASSERT_LE(measure_call_duration(32), kTimeoutNs);
  const Nanoseconds duration_ns = measure_call_duration(200);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(duration_ns, kTimeoutNs), "duration_ns");
}

TEST(SubgroupViewChange, ManySubgroupsDecideAtOnceBesideTheJob) {
  ViewChangeCluster cluster(64);
  for (int host = 1; host < 33; ++host) cluster.add_subgroup({0, host});
  cluster.hosts[0].paused_until = kNever;
  cluster.run_for(ViewChangeCluster::kCallDeadlineNs);
  for (int communicator = 0; communicator < 33; ++communicator) cluster.start_all_hosts(communicator);
  cluster.run_for(cluster.get_view_change_timeout());
  expect_agreement(cluster, 1, 64);
  for (int host = 1; host < 33; ++host) EXPECT_EQ(cluster.get_decision(host, host).code, StatusCode::kTimeout);
}

class ViewChangeAtScale : public testing::TestWithParam<int> {
 protected:
  // The traffic is that of the whole view change timeout, so it includes heartbeats and what follows the decision.
  // A host of the majority may send `datagrams_per_neighbor` for each of its neighbors.
  void expect_majority_to_decide(ViewChangeCluster& cluster, int first_host, int datagrams_per_neighbor = 22) const {
    cluster.run_for(cluster.get_view_change_timeout() - cluster.now);
    expect_agreement(cluster, first_host, host_count_);
    EXPECT_LE(cluster.get_max_datagram_count(), 50 * log_host_count_);
    for (int host = first_host; host < host_count_; ++host) {
      const ViewChangeCluster::Host& state = cluster.hosts[host];
      ASSERT_LE(state.sent_count, datagrams_per_neighbor * std::ssize(state.overlay->get_neighbors())) << host;
      ASSERT_EQ(state.view_changes.at(ViewChangeCluster::kJob)->get_next_deadline(), kNever) << host;
    }
    // By then the hosts without the decision have stopped retransmitting.
    if (first_host > 0) cluster.run_for(cluster.get_view_change_timeout());
    expect_quiescence(cluster, first_host);
  }

  // A host sends only its heartbeats, and the decision in reply to each heartbeat of a host that lacks it.
  void expect_quiescence(ViewChangeCluster& cluster, int first_host) const {
    const OverlayNode& overlay = *cluster.hosts[0].overlay;
    cluster.reset_counters();
    cluster.run_for(compute_heartbeat_period(overlay.get_settings(), static_cast<int>(overlay.get_neighbors().size())));
    for (int host = 0; host < host_count_; ++host) {
      const std::vector<int>& neighbors = cluster.hosts[host].overlay->get_neighbors();
      const auto reply_count = std::ranges::count_if(neighbors, [&](int neighbor) {
        return host >= first_host && neighbor < first_host && cluster.hosts[neighbor].paused_until != kNever &&
               cluster.is_link_up(neighbor, host);
      });
      ASSERT_LE(cluster.hosts[host].sent_count, std::ssize(neighbors) + reply_count) << host;
    }
  }

  int host_count_ = GetParam();
  int minority_count_ = (host_count_ - 1) / 2;
  int log_host_count_ = static_cast<int>(std::bit_width(static_cast<unsigned>(host_count_)));
};

TEST_P(ViewChangeAtScale, ReportsAKilledRankWithoutWaitingForATimer) {
  ViewChangeCluster cluster(host_count_);
  cluster.hosts[1].report.prepared = 6;
  cluster.start_host(host_count_ - 1, make_exit_cause(5));
  cluster.run_for(4 * log_host_count_ * ViewChangeCluster::kHopNs);
  expect_agreement(cluster, 0, host_count_);
  EXPECT_EQ(cluster.get_decision(0).commit_index, 6);
  EXPECT_THAT(cluster.get_decision(0).failed_ranks, ElementsAre(5));
  expect_majority_to_decide(cluster, 0, 10);
}

TEST_P(ViewChangeAtScale, TrafficIsLogarithmicWhenAllHostsTimeOutAtOnce) {
  ViewChangeCluster cluster(host_count_);
  cluster.start_all_hosts();
  expect_majority_to_decide(cluster, 0, 6);
}

// A host that is down makes the view change need a coordinator. Of three hosts only one may fail, so it returns.
TEST_P(ViewChangeAtScale, DecidesWhenTheCoordinatorDiesMidway) {
  ViewChangeCluster cluster(host_count_);
  cluster.is_link_up = [](int source, int destination) { return source != 0 && destination != 0; };
  cluster.start_all_hosts();
  const ConsensusState& state = cluster.hosts[2].view_changes.at(ViewChangeCluster::kJob)->get_state();
  while (state.ballot.coordinator != 1 && cluster.now < cluster.get_view_change_timeout())
    cluster.run_for(kMillisecond);
  ASSERT_EQ(state.ballot.coordinator, 1);
  ASSERT_FALSE(state.proposal);
  cluster.hosts[1].paused_until = kNever;
  cluster.is_link_up = [](int, int) { return true; };
  expect_majority_to_decide(cluster, 2, 30);  // It takes two ballots.
}

// No heartbeat has revealed the fault, and only one host times out.
TEST_P(ViewChangeAtScale, DecidesAndNamesAllRanksWhenTheLowestHostsAreDown) {
  ViewChangeCluster cluster(host_count_);
  for (int host = 0; host < minority_count_; ++host) cluster.hosts[host].paused_until = kNever;
  cluster.start_host(host_count_ - 1);
  expect_majority_to_decide(cluster, minority_count_);
  const Decision decision = cluster.get_decision(minority_count_);
  EXPECT_EQ(decision.failed_ranks.size(), minority_count_ * ViewChangeCluster::kRanksPerHost);
  EXPECT_THAT(decision.message, testing::HasSubstr("did not answer"));
}

TEST_P(ViewChangeAtScale, DecidesWhenTheLowestHostsCannotReceive) {
  ViewChangeCluster cluster(host_count_);
  const int count = std::min(minority_count_, 100);
  cluster.is_link_up = [count](int source, int destination) { return source < count || destination >= count; };
  cluster.start_all_hosts();
  expect_majority_to_decide(cluster, count);
}

TEST_P(ViewChangeAtScale, DecidesWhenTheLowestHostsCannotSend) {
  ViewChangeCluster cluster(host_count_);
  cluster.is_link_up = [&](int source, int destination) {
    return source >= minority_count_ || destination < minority_count_;
  };
  cluster.start_all_hosts();
  expect_majority_to_decide(cluster, minority_count_);
}

TEST_P(ViewChangeAtScale, MinorityTakesAPeersCommitAndThenSendsOnlyHeartbeats) {
  ViewChangeCluster cluster(host_count_);
  const int first_host = host_count_ - minority_count_;
  for (int host = 0; host < first_host; ++host) cluster.hosts[host].paused_until = kNever;
  cluster.hosts.back().confirmed_execution = 7;
  cluster.start_all_hosts();
  cluster.run_for(3 * cluster.get_view_change_timeout());
  for (int host = first_host; host < host_count_; ++host) ASSERT_EQ(cluster.get_decision(host).commit_index, 7);
  EXPECT_LT(cluster.get_max_datagram_count(), 800);
  int datagram_count = 0;
  for (const ViewChangeCluster::Host& host : cluster.hosts) datagram_count += host.sent_count;
  EXPECT_LT(datagram_count, 400 * host_count_);
  cluster.reset_counters();
  cluster.run_for(500 * kMillisecond);
  EXPECT_LE(cluster.get_max_datagram_count(), 2 * log_host_count_);
}

INSTANTIATE_TEST_SUITE_P(HostCounts, ViewChangeAtScale, testing::Values(3, 8, 17, 64, 1000),
                         testing::PrintToStringParamName());

class ViewChangeUnderFaults : public testing::TestWithParam<std::size_t> {};

// A run with 1,000 hosts takes seconds, so every third scenario has one. view_change_sweep runs them all.
TEST_P(ViewChangeUnderFaults, MajorityAgreesWithPolylogarithmicTrafficOnEachHost) {
  const ViewChangeScenario& scenario = kViewChangeScenarios.at(GetParam());
  for (const unsigned host_count : {3U, 8U, 17U, 64U, GetParam() % 3 == 1 ? 1000U : 200U}) {
    const auto log_host_count = static_cast<int>(std::bit_width(host_count));
    for (unsigned seed = 0; seed <= 200 / host_count; ++seed) {
      SCOPED_TRACE(testing::Message() << host_count << " hosts, seed " << seed);
      const ViewChangeResult result = run_view_change_scenario(scenario, static_cast<int>(host_count), seed);
      ASSERT_EQ(result.violation_count, 0);
      ASSERT_EQ(result.excluded_count, 0);
      ASSERT_LE(result.duration_ns, 250 * kMillisecond);
      const int factor = scenario.shape == MinorityShape::kNone ? 11 : std::min(10 * log_host_count, 42);
      ASSERT_LE(result.max_datagram_count, factor * log_host_count);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Scenarios, ViewChangeUnderFaults, testing::Range(std::size_t{0}, kViewChangeScenarios.size()),
                         [](const auto& test) { return std::string(kViewChangeScenarios.at(test.param).name); });

TEST(ComputeViewChangeTimeout, GrowsWithLatencyButLeavesHalfOfTheTimeout) {
  EXPECT_EQ(compute_view_change_timeout(2000 * kMillisecond, kMillisecond), 500 * kMillisecond);
  EXPECT_EQ(compute_view_change_timeout(2000 * kMillisecond, 20 * kMillisecond), 1000 * kMillisecond);
  EXPECT_EQ(compute_view_change_timeout(kNever, 0), 2000 * kMillisecond);
  EXPECT_GT(compute_view_change_timeout(kNever, 50 * kMillisecond), 6000 * kMillisecond);
}

}  // namespace
}  // namespace rankscan::protocol
