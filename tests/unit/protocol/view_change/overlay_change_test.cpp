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

// Each host that starts the view change has its own cause, so independent decisions would differ.
TEST(OverlayChange, RacingViewChangesHaveOneDecision) {
  constexpr int kSeedCount = 3000;
  const std::vector<int> members = {0, 2, 4};
  int moved_decision_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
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
  EXPECT_GT(moved_decision_count, kSeedCount / 10);
}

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

// See journal/sealed-overlay.md.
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

}  // namespace
}  // namespace rankscan::protocol
