// A view change moves to the job's next overlay, and still has one decision.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "view_change_cluster.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kHostCount = 5;

TEST(OverlayChange, FreezesNoHostDespiteLossAndLateHosts) {
  ViewChangeCluster cluster(kHostCount);
  const int subgroup = cluster.add_subgroup({1, 3});
  cluster.loss_probability = 0.5;
  for (int index = 0; index < kHostCount; ++index) {
    cluster.add_overlay(index);
    cluster.run_for(3000 * kMillisecond);
  }
  for (const int index : {1, 3}) {
    for (const int communicator : {ViewChangeCluster::kJob, subgroup}) {
      EXPECT_FALSE(cluster.hosts[index].view_changes.at(communicator)->is_frozen());
      EXPECT_EQ(cluster.hosts[index].overlay_indexes.at(communicator), 1U);
    }
  }
}

TEST(OverlayChange, HostThatMissedADecisionOnTheEarlierOverlayLearnsIt) {
  ViewChangeCluster cluster(kHostCount);
  const int subgroup = cluster.add_subgroup({1, 3});
  cluster.is_link_up = [](int source, int destination) { return source != 3 && destination != 3; };
  cluster.start_host(1, {StatusCode::kRankFailed}, subgroup);
  cluster.run_for(cluster.get_view_change_timeout());
  for (int index = 0; index < kHostCount; ++index) cluster.add_overlay(index);
  cluster.run_for(4 * cluster.get_view_change_timeout());
  cluster.is_link_up = [](int, int) { return true; };
  cluster.run_for(2 * cluster.get_view_change_timeout());
  EXPECT_EQ(cluster.get_decision(3, subgroup).code, StatusCode::kRankFailed);
}

constexpr int kRaceSeedsPerTest = 600;

using RacingViewChanges = testing::TestWithParam<int>;

// Each host that starts the view change has its own cause, so independent decisions would differ.
TEST_P(RacingViewChanges, HaveOneDecision) {
  const std::vector<int> members = {0, 2, 4};
  int moved_decision_count = 0;
  for (int seed = GetParam(); seed < GetParam() + kRaceSeedsPerTest; ++seed) {
    std::mt19937 random(seed);
    ViewChangeCluster cluster(kHostCount, seed);
    const int subgroup = cluster.add_subgroup(members);
    std::uint64_t link_mask = 0;
    cluster.is_link_up = [&](int source, int destination) {
      return ((link_mask >> static_cast<unsigned>(source * kHostCount + destination)) & 1U) != 0;
    };
    cluster.jitter_ns = 20 * kMillisecond;
    for (int event = 0; event < 24; ++event) {
      link_mask = random();
      if (random() % 2 == 0) link_mask &= random();
      const int index = static_cast<int>(random() % kHostCount);
      if (random() % 2 == 0) {
        cluster.add_overlay(index);
      } else if (std::ranges::count(members, index) > 0) {
        cluster.start_host(index, {StatusCode::kRankFailed, std::to_string(event), {index}}, subgroup);
      }
      cluster.run_for(static_cast<Nanoseconds>(random() % 50) * kMillisecond);
    }
    link_mask = UINT32_MAX;
    cluster.run_for(cluster.get_view_change_timeout());
    std::set<std::string> messages;
    for (const int index : members) {
      const Decision decision = cluster.get_decision(index, subgroup);
      if (decision.code != StatusCode::kRankFailed) continue;
      messages.insert(decision.message);
      moved_decision_count += cluster.hosts[index].overlay_indexes.at(subgroup) > 0 ? 1 : 0;
    }
    ASSERT_LE(messages.size(), 1U) << "seed " << seed;
  }
  EXPECT_GT(moved_decision_count, kRaceSeedsPerTest / 10);
}

INSTANTIATE_TEST_SUITE_P(OverlayChange, RacingViewChanges, testing::Range(0, 3000, kRaceSeedsPerTest));

// Some hosts never adopt a later overlay. Each host that starts the view change has its own cause.
TEST(OverlayChange, AllHostsOfAConnectedMajorityDecideTheSame) {
  constexpr int kSeedCount = 1000;
  const std::vector<int> members = {0, 2, 4};
  int moved_decision_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    ViewChangeCluster cluster(kHostCount, seed);
    const int communicator = seed % 2 == 0 ? ViewChangeCluster::kJob : cluster.add_subgroup(members);
    const auto start_host = [&](int index) {
      if (!cluster.hosts[index].view_changes.contains(communicator)) return;
      cluster.start_host(index, {StatusCode::kRankFailed, std::to_string(index), {index}}, communicator);
    };
    std::uint64_t link_mask = 0;
    cluster.is_link_up = [&](int source, int destination) {
      return ((link_mask >> static_cast<unsigned>(source * kHostCount + destination)) & 1U) != 0;
    };
    cluster.jitter_ns = 5 * kMillisecond;
    cluster.has_call_timed_out = false;
    for (auto event_count = random() % 40; event_count > 0; --event_count) {
      link_mask = random();
      const int index = static_cast<int>(random() % kHostCount);
      if (random() % 16 == 0) {
        start_host(index);
      } else {
        cluster.add_overlay(index);
      }
      cluster.run_for(static_cast<Nanoseconds>(random() % 50) * kMillisecond);
    }

    std::set<int> live_hosts = {0, 1, 2, 3, 4};
    for (int count = 0; count < kHostCount / 2; ++count) live_hosts.erase(static_cast<int>(random() % kHostCount));
    cluster.is_link_up = [&](int source, int destination) {
      return live_hosts.contains(source) && live_hosts.contains(destination);
    };
    cluster.run_for(ViewChangeCluster::kCallDeadlineNs);
    cluster.has_call_timed_out = true;
    for (const int index : live_hosts) start_host(index);
    cluster.run_for(cluster.get_view_change_timeout());

    std::set<std::string> messages;
    for (int index = 0; index < kHostCount; ++index) {
      if (!cluster.hosts[index].view_changes.contains(communicator)) continue;
      const Decision decision = cluster.get_decision(index, communicator);
      if (!live_hosts.contains(index) && decision.code != StatusCode::kRankFailed) continue;
      ASSERT_EQ(decision.code, StatusCode::kRankFailed) << "seed " << seed << ", host " << index;
      messages.insert(decision.message);
      moved_decision_count += cluster.hosts[index].overlay_indexes.at(communicator) > 0 ? 1 : 0;
    }
    ASSERT_EQ(messages.size(), 1U) << "seed " << seed;
  }
  EXPECT_GT(moved_decision_count, kSeedCount / 10);
}

// The next overlay lacks host 4, and `adopting_hosts` adopt it. Then only hosts 0 and 1 remain, which are a majority of
// its voters. Returns the code that host 1 decides for its subgroup with host 2.
StatusCode decide_after_removal(const std::vector<int>& adopting_hosts) {
  ViewChangeCluster cluster(kHostCount);
  const int subgroup = cluster.add_subgroup({1, 2});
  for (const int index : adopting_hosts) cluster.add_overlay(index, 1);
  cluster.run_for(4 * cluster.get_view_change_timeout());
  cluster.is_link_up = [](int source, int destination) { return source < 2 && destination < 2; };
  cluster.start_host(1, {StatusCode::kTimeout}, subgroup);
  cluster.run_for(2 * cluster.get_view_change_timeout());
  return cluster.get_decision(1, subgroup).code;
}

TEST(OverlayChange, ARemovedHostNoLongerCounts) { EXPECT_EQ(decide_after_removal({0, 1, 2, 3}), StatusCode::kTimeout); }

// See journal/bugs/membership/sealed-overlay.md.
TEST(KnownIssueOverlayChange, ARemovedHostNoLongerCountsAlthoughAVoterHasMissedTheRemoval) {
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(decide_after_removal({0, 1, 2}), StatusCode::kNoQuorum), "kNoQuorum");
}

// Like decide_after_removal, but two overlays lack host 4. Their voters adopt both, except that `skipping_host` omits
// the first.
StatusCode decide_after_two_overlays(int skipping_host) {
  ViewChangeCluster cluster(kHostCount);
  const int subgroup = cluster.add_subgroup({1, 2});
  cluster.hosts[skipping_host].skipped_overlay_index = 1;
  for (const int index : {0, 1, 2, 3}) {
    cluster.add_overlay(index, 1);
    cluster.add_overlay(index, 1);
  }
  cluster.run_for(8 * cluster.get_view_change_timeout());
  cluster.is_link_up = [](int source, int destination) { return source < 2 && destination < 2; };
  cluster.start_host(1, {StatusCode::kTimeout}, subgroup);
  cluster.run_for(2 * cluster.get_view_change_timeout());
  return cluster.get_decision(1, subgroup).code;
}

TEST(KnownIssueOverlayChange, ARemovedHostNoLongerCountsAlthoughAHostOfTheSubgroupHasSkippedAMembership) {
  ASSERT_EQ(decide_after_two_overlays(3), StatusCode::kTimeout);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(decide_after_two_overlays(2), StatusCode::kNoQuorum), "kNoQuorum");
}

// Hosts 0 and 1 are the only voters, so the tie-breaker, host 0, is a quorum. Host 2 then returns as an idle voter.
class ThirdVoterScenario {
 public:
  ThirdVoterScenario() {
    for (const int index : {0, 1}) cluster.add_overlay(index, 1);
    cluster.hosts[2].skipped_overlay_index = 1;
    cluster.add_overlay(2);
    wait_for_move();
  }

  void add_third_voter(const std::vector<int>& adopting_hosts) {
    for (const int index : adopting_hosts) cluster.add_overlay(index, 1, 1);
  }
  void wait_for_move() { cluster.run_for(4 * cluster.get_view_change_timeout()); }

  // Returns the code that `deciding_host` decides for the communicator of hosts 0 and 1.
  StatusCode decide_without_host(int lost_host, int deciding_host) {
    cluster.is_link_up = [=](int source, int destination) { return source != lost_host && destination != lost_host; };
    cluster.run_for(ViewChangeCluster::kCallDeadlineNs);
    cluster.has_call_timed_out = true;
    cluster.start_host(deciding_host, {StatusCode::kTimeout}, subgroup);
    cluster.run_for(2 * cluster.get_view_change_timeout());
    return cluster.get_decision(deciding_host, subgroup).code;
  }

  ViewChangeCluster cluster{3};
  int subgroup = cluster.add_subgroup({0, 1});
};

TEST(OverlayChange, AThirdVoterReplacesAnyLostHostAfterTheMove) {
  for (const int lost_host : {0, 1}) {
    ThirdVoterScenario scenario;
    scenario.add_third_voter({0, 1, 2});
    scenario.wait_for_move();
    EXPECT_EQ(scenario.decide_without_host(lost_host, 1 - lost_host), StatusCode::kTimeout) << "host " << lost_host;
  }
}

// The retransmissions of host 1 end during the partition, and no heartbeat carries its state to an idle voter.
TEST(OverlayChange, AnIdleVoterCountsAfterAPartitionThatHealsBeforeTheDeadline) {
  ThirdVoterScenario scenario;
  scenario.add_third_voter({0, 1, 2});
  scenario.wait_for_move();
  ViewChangeCluster& cluster = scenario.cluster;
  cluster.has_call_timed_out = false;
  cluster.is_link_up = [](int, int) { return false; };
  cluster.start_host(1, {StatusCode::kRankFailed}, scenario.subgroup);
  cluster.run_for(8 * cluster.get_view_change_timeout());
  EXPECT_EQ(scenario.decide_without_host(0, 1), StatusCode::kRankFailed);
}

TEST(OverlayChange, TheTieBreakerDecidesIfAnotherHostIsLostDuringTheMoveToThreeVoters) {
  for (const int lost_host : {1, 2}) {
    ThirdVoterScenario scenario;
    scenario.add_third_voter({0, 1, 2});
    EXPECT_EQ(scenario.decide_without_host(lost_host, 0), StatusCode::kTimeout) << "host " << lost_host;
  }
}

// Host 0 is cut off directly after the turn in which it adopts the overlay, and before the others do.
TEST(OverlayChange, AThirdVoterReplacesATieBreakerThatIsLostJustAfterItsAdoption) {
  ThirdVoterScenario scenario;
  scenario.add_third_voter({0});
  scenario.cluster.run_for(ViewChangeCluster::kHopNs / 2);
  scenario.add_third_voter({1, 2});
  EXPECT_EQ(scenario.decide_without_host(0, 1), StatusCode::kTimeout);
}

// Host 0 may decide alone before it adopts the overlay, and hosts 1 and 2 may decide without it afterwards.
TEST(OverlayChange, ViewChangesThatRaceWithAThirdVoterHaveOneDecision) {
  constexpr int kSeedCount = 3000;
  int replaced_tie_breaker_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    ThirdVoterScenario scenario;
    ViewChangeCluster& cluster = scenario.cluster;
    std::uint64_t link_mask = 0;
    cluster.is_link_up = [&](int source, int destination) {
      return ((link_mask >> static_cast<unsigned>(source * 3 + destination)) & 1U) != 0;
    };
    cluster.jitter_ns = 5 * kMillisecond;
    cluster.has_call_timed_out = false;
    std::vector<int> pending_hosts = {0, 1, 2};
    for (auto event_count = random() % 16; event_count > 0; --event_count) {
      link_mask = random();
      const int index = static_cast<int>(random() % 3);
      if (index < 2 && random() % 2 == 0) {
        cluster.start_host(index, {StatusCode::kRankFailed, std::to_string(index), {index}}, scenario.subgroup);
      } else if (std::erase(pending_hosts, index) > 0) {
        scenario.add_third_voter({index});
      }
      cluster.run_for(static_cast<Nanoseconds>(1U << (random() % 9)) * kMillisecond);
    }
    scenario.add_third_voter(pending_hosts);

    const int lost_host = seed % 3;
    const ConsensusState& state = cluster.hosts[1].view_changes.at(scenario.subgroup)->get_state();
    const bool has_fence =
        (state.is_fenced() && state.voters.contains(0)) || cluster.hosts[1].overlay_indexes.at(scenario.subgroup) == 2;
    const StatusCode code = scenario.decide_without_host(lost_host, lost_host == 1 ? 0 : 1);
    if (lost_host != 0 || has_fence) {
      ASSERT_THAT(code, testing::AnyOf(StatusCode::kTimeout, StatusCode::kRankFailed));
    }
    replaced_tie_breaker_count += lost_host == 0 && has_fence ? 1 : 0;
    cluster.is_link_up = [](int, int) { return true; };
    cluster.run_for(2 * cluster.get_view_change_timeout());
    std::set<std::string> messages;
    for (const int index : {0, 1}) {
      const Decision decision = cluster.get_decision(index, scenario.subgroup);
      if (decision.code == StatusCode::kTimeout || decision.code == StatusCode::kRankFailed) {
        messages.insert(decision.message);
      }
    }
    ASSERT_LE(messages.size(), 1U);
  }
  EXPECT_GT(replaced_tie_breaker_count, kSeedCount / 20);
}

// All three hosts have the membership, and host 0 is lost together with its fence of the earlier overlay.
TEST(KnownIssueOverlayChange, AThirdVoterReplacesATieBreakerWhoseSealReachedNoHost) {
  ThirdVoterScenario scenario;
  scenario.add_third_voter({0, 1, 2});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(scenario.decide_without_host(0, 1), StatusCode::kNoQuorum), "kNoQuorum");
}

// Two successive memberships have the third voter, and all hosts stay connected. See
// journal/bugs/membership/sealed-overlay.md.
TEST(KnownIssueOverlayChange, AHostThatSkipsTheMembershipWhichAddsAThirdVoterDecides) {
  const auto decide_on_host_one = [](std::optional<std::size_t> skipped_overlay_index) {
    ThirdVoterScenario scenario;
    scenario.cluster.hosts[1].skipped_overlay_index = skipped_overlay_index;
    scenario.add_third_voter({0, 1, 2});
    scenario.add_third_voter({0, 1, 2});
    scenario.wait_for_move();
    return scenario.decide_without_host(kAbsentHost, 1);
  };
  ASSERT_EQ(decide_on_host_one(std::nullopt), StatusCode::kTimeout);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(decide_on_host_one(2), StatusCode::kNoQuorum), "kNoQuorum");
}

}  // namespace
}  // namespace rankscan::protocol
