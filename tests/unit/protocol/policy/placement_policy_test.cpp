#include "protocol/policy/placement_policy.hpp"

#include <gmock/gmock.h>

#include "protocol/policy/move_rules.hpp"
#include "protocol/policy/policy_events.hpp"

namespace rankscan::protocol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Nanoseconds kMillisecondNs = 1'000'000;
constexpr Nanoseconds kSecondNs = 1000 * kMillisecondNs;
constexpr int kHostCount = 5;
constexpr int kRanksPerHost = 4;
constexpr int kSpareId = kFirstSpareHostId;

// A running job whose survivors take over after 2 s. Each host in `responses` responds.
class Policy : public testing::Test {
 protected:
  Policy() {
    std::vector<int> rank_hosts;
    for (int host_id = 0; host_id < kHostCount; ++host_id) {
      add_host(host_id).state.condition.is_epoch_running = true;
      membership.hosts.push_back(responses[host_id].peer);
      membership.initial_rank_counts.push_back(kRanksPerHost);
      rank_hosts.insert(rank_hosts.end(), kRanksPerHost, host_id);
    }
    membership.epoch_count = 1;
    membership.settings.takeover_after_ns = 2 * kSecondNs;
    set_placement(membership, rank_hosts);
    policy.emplace(options, membership, now);
  }

  HostResponse& add_host(int host_id) { return responses[host_id] = {.peer = {host_id, 1}}; }
  HostCondition& get_condition(int host_id) { return responses.at(host_id).state.condition; }

  void leave_epoch() {
    for (auto& [host_id, response] : responses) {
      response.state.is_waiting = true;
      response.state.offer.emplace();
      response.state.condition.is_epoch_running = false;
    }
  }

  PolicyDecision decide_after(Nanoseconds delay_ns) {
    now += delay_ns;
    PollResult poll_result{.quorum_time = quorum_time};
    for (const auto& [host_id, response] : responses) {
      (membership.find_host(host_id) ? poll_result.hosts : poll_result.spares).push_back(&response);
    }
    for (const Peer& peer : membership.hosts) {
      if (!responses.contains(peer.host_id)) poll_result.silent_hosts[peer.host_id] = election_time;
    }
    return policy->make_decision(now, poll_result);
  }

  PolicyDecision drain_hosts(const std::vector<int>& host_ids) {
    for (const int host_id : host_ids) get_condition(host_id).is_draining = true;
    EXPECT_FALSE(decide_after(0).epoch_state);
    return decide_after(500 * kMillisecondNs);
  }

  PolicyDecision report_links(const std::vector<std::pair<int, int>>& links) {
    leave_epoch();
    get_condition(0).has_timed_out = true;
    const PolicyDecision decision = decide_after(0);
    EXPECT_TRUE(decision.directive.should_probe_links && !decision.epoch_state);
    for (auto& [host_id, response] : responses) response.state.condition.unreachable_peers.emplace();
    for (const auto& [first, second] : links) get_condition(first).unreachable_peers->push_back({second});
    return decide_after(kSecondNs);
  }

  // Returns the decision for the recovery, after adopting its epoch if it has one.
  PolicyDecision restart_host(int host_id, Nanoseconds delay_ns) {
    ++responses.at(host_id).peer.incarnation;
    leave_epoch();
    PolicyDecision decision = decide_after(delay_ns);
    if (decision.epoch_state) {
      membership.hosts[membership.find_host(host_id).value()] = responses.at(host_id).peer;
      membership.policy = *decision.epoch_state;
      policy.emplace(options, membership, now);
    }
    return decision;
  }

  [[nodiscard]] std::string describe_placement(const PolicyDecision& decision) const {
    return decision.placement ? describe_membership_change(membership, *decision.placement).value() : "";
  }

  FormationOptions options{.rank_count = kHostCount * kRanksPerHost, .host_count = kHostCount};
  Membership membership;
  std::map<int, HostResponse> responses;
  std::optional<PlacementPolicy> policy;
  Nanoseconds now = 0;
  Nanoseconds election_time = 0;
  Nanoseconds quorum_time = 0;
};

TEST_F(Policy, CoalescesDrainsAndMovesRanksOnceAllHaveLeftTheEpoch) {
  get_condition(1).is_draining = true;
  EXPECT_EQ(decide_after(0).directive, (JobDirective{JobAction::kNone, {1}}));
  get_condition(2).is_draining = true;
  EXPECT_EQ(decide_after(400 * kMillisecondNs).directive.action, JobAction::kNone);
  EXPECT_EQ(policy->get_next_deadline(), 900 * kMillisecondNs);
  const PolicyDecision decision = decide_after(500 * kMillisecondNs);
  EXPECT_EQ(decision.directive, (JobDirective{JobAction::kDrain, {1, 2}}));
  EXPECT_FALSE(decision.placement);
  leave_epoch();
  EXPECT_EQ(describe_placement(decide_after(0)), "drain: moving ranks 4-11 from hosts 1-2 to hosts 0, 3-4");
}

TEST_F(Policy, ADrainWithoutAReleaseKeepsItsRanksInTheNextEpoch) {
  get_condition(0).has_data_sets = true;
  const JobDirective directive = drain_hosts({1}).directive;
  EXPECT_TRUE(directive.action == JobAction::kDrain && directive.is_release_pending);
  leave_epoch();
  const PolicyDecision decision = decide_after(10 * kSecondNs);
  EXPECT_TRUE(decision.epoch_state && !decision.placement);
}

TEST_F(Policy, ADrainBeforeTheFirstEpochKeepsItsRanksInThatEpoch) {
  membership.epoch_count = 0;
  policy.emplace(options, membership, now);
  leave_epoch();
  const PolicyDecision decision = drain_hosts({1});
  EXPECT_TRUE(decision.directive.is_release_pending);
  EXPECT_TRUE(decision.epoch_state && !decision.placement);
}

TEST_F(Policy, AReleaseCountsOnlyForAllDrainingHostsAndWhileNoOtherHostIsLost) {
  get_condition(0).is_in_stage = true;
  get_condition(1).release.state = ReleaseState::kGranted;
  leave_epoch();
  EXPECT_FALSE(drain_hosts({1, 2}).placement);
  get_condition(2).release.state = ReleaseState::kGranted;
  EXPECT_TRUE(decide_after(0).placement);
  ++responses.at(3).peer.incarnation;
  EXPECT_FALSE(decide_after(0).placement);
}

TEST_F(Policy, ADrainStopsTheJobIfTheCopiesNeedMoreHosts) {
  get_condition(0).is_in_stage = true;
  get_condition(1).release = {ReleaseState::kGranted, kHostCount};
  EXPECT_EQ(drain_hosts({1}).directive.action, JobAction::kStop);
}

TEST_F(Policy, OutsideStagesTheCountedCopiesReleaseFewerHostsThanTheirNumber) {
  for (auto& [host_id, response] : responses) response.state.condition.release.min_copy_count = 2;
  get_condition(0).has_data_sets = true;
  leave_epoch();
  EXPECT_TRUE(drain_hosts({1}).placement);
  EXPECT_FALSE(drain_hosts({2}).placement);
}

TEST_F(Policy, TheCountedCopiesReleaseNoHostAfterAnotherWasReplaced) {
  for (auto& [host_id, response] : responses) response.state.condition.release.min_copy_count = 2;
  get_condition(0).has_data_sets = true;
  ++responses.at(3).peer.incarnation;
  leave_epoch();
  EXPECT_FALSE(drain_hosts({1}).placement);
}

TEST_F(Policy, AHostKeepsItsRanksWhileAStageOfASubgroupHoldsIt) {
  get_condition(1).release.is_held_by_subgroup = true;
  leave_epoch();
  EXPECT_FALSE(drain_hosts({1}).placement);
  get_condition(1).release.is_held_by_subgroup = false;
  EXPECT_TRUE(decide_after(0).placement);
}

TEST_F(Policy, HungRankDelaysADrainByABoundedTime) {
  get_condition(0).is_epoch_running = false;
  EXPECT_FALSE(drain_hosts({1}).placement);
  EXPECT_TRUE(decide_after(2 * kSecondNs).placement);
}

TEST_F(Policy, StopsInsteadOfFallingBelowAMajorityOfTheNodes) {
  EXPECT_EQ(drain_hosts({1, 2, 3}).directive.action, JobAction::kStop);
}

// The next membership would wait for further drains again, while the repeated request ends its epoch.
TEST_F(Policy, AStopForADrainReachesAllHostsBeforeTheNextEpoch) {
  leave_epoch();
  PolicyDecision decision = drain_hosts({1, 2, 3});
  for (auto& [host_id, response] : responses) {
    EXPECT_TRUE(decision.directive.is_stop_pending && !decision.epoch_state && !decision.placement) << host_id;
    response.state.condition.is_stop_requested = true;
    decision = decide_after(kMillisecondNs);
  }
  ASSERT_TRUE(decision.epoch_state);
  policy.emplace(options, membership, now);
  for (auto& [host_id, response] : responses) response.state.condition.is_epoch_running = true;
  EXPECT_EQ(decide_after(0).directive.action, JobAction::kStop);
}

TEST_F(Policy, CountsTheMajorityFromTheInitialNodesAfterEarlierDrains) {
  leave_epoch();
  membership = drain_hosts({3, 4}).placement.value();
  policy.emplace(options, membership, now);
  for (auto& [host_id, response] : responses)
    response.state = {.condition = {.is_draining = host_id > 2, .is_epoch_running = true}};
  EXPECT_EQ(drain_hosts({2}).directive.action, JobAction::kStop);
}

TEST_F(Policy, StopsAtOnceWhenAllHostsDrain) {
  for (auto& [host_id, response] : responses) response.state.condition.is_draining = true;
  EXPECT_EQ(decide_after(0).directive.action, JobAction::kStop);
}

TEST_F(Policy, StopsIfSurvivorsMayNotTakeRanksAndTheSpareDrainsToo) {
  membership.settings.takeover_after_ns = kNever;
  add_host(kSpareId);
  EXPECT_EQ(drain_hosts({1, kSpareId}).directive.action, JobAction::kStop);
}

TEST_F(Policy, SpareTakesTheRanksOfADrainingHost) {
  membership.settings.takeover_after_ns = kNever;
  add_host(kSpareId);
  leave_epoch();
  EXPECT_THAT(drain_hosts({1}).placement.value().list_ranks(kSpareId), ElementsAre(4, 5, 6, 7));
}

// Hosts 0, 1 and the idle host are half of the voters, with the tie-breaker. Without host 1 they are two of five.
TEST_F(Policy, StopsIfTheQuorumNeedsTheVoteOfADrainingHost) {
  membership.settings.takeover_after_ns = kNever;
  membership.idle_hosts.push_back({add_host(kSpareId).peer, true});
  for (const int host_id : {2, 3, 4}) responses.erase(host_id);
  leave_epoch();
  EXPECT_EQ(describe_placement(drain_hosts({1})), "");
  EXPECT_EQ(decide_after(4 * kSecondNs).directive.action, JobAction::kStop);
}

TEST_F(Policy, DrainedTieBreakerPassesItsRoleToAHostThatResponds) {
  membership.idle_hosts.push_back({{kSpareId + 1, 1}, true});
  add_host(kSpareId);
  for (const int host_id : {1, 2}) responses.erase(host_id);
  leave_epoch();
  const Membership next = drain_hosts({0}).placement.value();
  EXPECT_EQ(next.hosts[next.tie_breaker].host_id, 3);
}

TEST_F(Policy, WaitsForALateHostWithWhichADrainKeepsAMajority) {
  auto late_host = responses.extract(4);
  EXPECT_EQ(drain_hosts({1, 2}).directive.action, JobAction::kNone);
  EXPECT_EQ(decide_after(kSecondNs).directive.action, JobAction::kNone);
  responses.insert(std::move(late_host));
  EXPECT_EQ(decide_after(0).directive.action, JobAction::kDrain);
}

TEST_F(Policy, DoesNotWaitForASilentHostThatCouldNotPreventTheStop) {
  membership.settings.takeover_after_ns = kNever;
  responses.erase(4);
  drain_hosts({1, 2});
  EXPECT_EQ(decide_after(options.get_max_poll_interval()).directive.action, JobAction::kStop);
}

TEST_F(Policy, WaitsForAListedSpareBeforeItStops) {
  membership.settings.takeover_after_ns = kNever;
  membership.idle_hosts.push_back({{kSpareId, 1}});
  EXPECT_EQ(drain_hosts({1}).directive.action, JobAction::kNone);
  EXPECT_EQ(decide_after(2500 * kMillisecondNs).directive.action, JobAction::kStop);
}

TEST_F(Policy, ADrainPrecedesAnEvictionThatRemainsPossible) {
  get_condition(2).has_failed_disk = true;
  EXPECT_EQ(drain_hosts({1}).directive, (JobDirective{.action = JobAction::kDrain, .draining_host_ids = {1}}));
}

TEST_F(Policy, AFailedDiskDoesNotPreventADrain) {
  add_host(kSpareId);
  membership.policy.add_eviction({kSpareId, EvictionReason::kFailedDisk});
  EXPECT_EQ(drain_hosts({4}).directive.action, JobAction::kDrain);
}

TEST_F(Policy, ADrainingSpareWithoutOutputDoesNotAffectTheJob) {
  add_host(kSpareId);
  get_condition(kSpareId).is_draining = true;
  EXPECT_EQ(decide_after(0).directive, JobDirective{});
}

TEST_F(Policy, EvictsASlowHostThatDoesNotRespondOnAnotherHostsRequest) {
  get_condition(0).speed.move_request = {.slow_hosts = {{3, EvictionReason::kSlowDisk, 1000}},
                                         .remaining_ns = 60 * kSecondNs};
  responses.erase(3);
  auto late_host = responses.extract(4);
  EXPECT_EQ(decide_after(0).directive, JobDirective{});
  responses.insert(std::move(late_host));
  EXPECT_EQ(decide_after(0).directive, (JobDirective{.action = JobAction::kDrain, .evicted_host_ids = {3}}));
  leave_epoch();
  EXPECT_EQ(describe_placement(decide_after(0)),
            "quarantine: the job waits for host 3 (slow disk); moving ranks 12-15 from host 3 to hosts 0-2, 4");
}

TEST_F(Policy, HostThatMissedTheMembershipOfAnEvictionReportsNoLostHost) {
  get_condition(3).has_failed_disk = true;
  leave_epoch();
  Membership successor = decide_after(0).placement.value();
  successor.policy = successor.policy.make_successor(kMillisecondNs);
  EXPECT_EQ(describe_membership_change(membership, successor),
            "quarantine: host 3 cannot write the output; moving ranks 12-15 from host 3 to hosts 0-2, 4");
}

TEST_F(Policy, KeepsASlowHostIfRepeatingItsOutputTakesLongerThanTheRemainingSteps) {
  get_condition(0).speed.move_request = {.slow_hosts = {{3, EvictionReason::kSlowDisk, 1000}},
                                         .remaining_ns = 60 * kSecondNs,
                                         .completed_step_count = 990,
                                         .remaining_step_count = 10};
  EXPECT_EQ(decide_after(0).directive, JobDirective{});
}

TEST_F(Policy, MinorityNeitherAcknowledgesADrainNorStops) {
  quorum_time = kNever;
  for (const int host_id : {2, 3, 4}) responses.erase(host_id);
  drain_hosts({0, 1});
  EXPECT_EQ(decide_after(60 * kSecondNs).directive, JobDirective{});
}

TEST_F(Policy, TakeoverGivesNoRankToADrainingHost) {
  responses.erase(3);
  leave_epoch();
  get_condition(1).is_draining = true;
  EXPECT_EQ(describe_placement(decide_after(2 * kSecondNs)),
            "takeover: moving ranks 12-15 from lost host 3 to hosts 0, 2, 4");
}

TEST_F(Policy, DrainDoesNotWaitForASilentHostAndGivesItNoRank) {
  responses.erase(3);
  leave_epoch();
  EXPECT_EQ(describe_placement(drain_hosts({1})), "drain: moving ranks 4-7 from host 1 to hosts 0, 2, 4");
}

TEST_F(Policy, DrainDoesNotRestartTheWaitForASilentHost) {
  responses.erase(3);
  leave_epoch();
  membership = drain_hosts({1}).placement.value();
  policy.emplace(options, membership, now);
  election_time = now;
  EXPECT_FALSE(decide_after(1500 * kMillisecondNs - 1).placement);
  EXPECT_THAT(decide_after(1).placement.value().list_ranks(3), IsEmpty());
}

TEST_F(Policy, StopShortensATakeoverThatACheckpointNeeds) {
  membership.settings.takeover_after_ns = 600 * kSecondNs;
  responses.erase(3);
  get_condition(1).is_stop_requested = true;
  EXPECT_EQ(decide_after(0).directive.action, JobAction::kNone);
  EXPECT_THAT(decide_after(kSecondNs).placement.value().list_ranks(3), IsEmpty());
}

TEST_F(Policy, StopDoesNotWaitForAHostThatCannotBeTakenOver) {
  membership.settings.takeover_after_ns = kNever;
  responses.erase(3);
  get_condition(1).is_stop_requested = true;
  decide_after(0);
  EXPECT_EQ(decide_after(options.get_max_poll_interval()).directive.action, JobAction::kStop);
}

TEST_F(Policy, StopWaitsForAStalledRecoveryForABoundedTime) {
  get_condition(2).is_epoch_running = false;
  add_host(kSpareId).state.condition.is_stop_requested = true;
  EXPECT_TRUE(decide_after(0).epoch_state);
  EXPECT_EQ(decide_after(4 * kSecondNs).directive.action, JobAction::kStop);
}

TEST_F(Policy, RecoveryWithoutATimeoutStartsNoProbe) {
  leave_epoch();
  const PolicyDecision decision = decide_after(0);
  EXPECT_TRUE(decision.epoch_state && !decision.directive.should_probe_links);
}

TEST_F(Policy, TimeoutWithWorkingLinksRemovesNoHost) { EXPECT_EQ(report_links({}).epoch_state, PolicyState{}); }

TEST_F(Policy, RemovesTheEndOfALinkThatIsNotTheTieBreaker) {
  membership.tie_breaker = 4;
  EXPECT_THAT(describe_placement(report_links({{4, 1}})),
              HasSubstr("quarantine: the link between host 1 and host 4 is broken; moving ranks 4-7 from host 1"));
}

TEST_F(Policy, RemovesOneSideOfABridge) {
  EXPECT_THAT(describe_placement(report_links({{0, 3}, {0, 4}, {1, 3}, {1, 4}})),
              HasSubstr("from hosts 3-4 to hosts 0-2"));
}

TEST_F(Policy, NamesTheLinksInsteadOfGivingUpTheMajority) {
  const PolicyDecision decision = report_links({{0, 1}, {1, 2}, {2, 3}, {3, 4}, {4, 0}});
  EXPECT_FALSE(decision.placement);
  membership.policy = decision.epoch_state.value();
  EXPECT_THAT(describe_remaining_links(membership), HasSubstr("between host 2 and host 3 and 1 more are broken"));
}

TEST_F(Policy, NamesALinkWhereRanksCannotMove) {
  membership.initial_rank_counts.clear();
  EXPECT_THAT(report_links({{0, 1}}).epoch_state.value().broken_links, ElementsAre(BrokenLink{0, 1}));
}

TEST_F(Policy, QuarantinesAHostAtItsThirdRestartAndGivesItNoRanksUntilThatEnds) {
  EXPECT_TRUE(restart_host(3, kSecondNs).epoch_state);
  EXPECT_TRUE(restart_host(3, kSecondNs).epoch_state);
  const PolicyDecision decision = restart_host(3, kSecondNs);
  EXPECT_THAT(describe_placement(decision), HasSubstr("quarantine: host 3 keeps crashing"));
  membership = decision.placement.value();
  policy.emplace(options, membership, now);
  responses.erase(4);
  EXPECT_THAT(decide_after(kFirstQuarantineNs - 1).placement.value().list_ranks(3), IsEmpty());
  EXPECT_EQ(decide_after(1).placement.value().list_ranks(3), membership.list_ranks(4));
}

TEST_F(Policy, RareRestartsCauseNoQuarantine) {
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(restart_host(3, kCrashExpiryNs).epoch_state);
}

TEST_F(Policy, JudgesCrashesOfRanksAgainstTheOtherHosts) {
  leave_epoch();
  for (auto& [host_id, response] : responses) response.state.condition.crash_count = 10;
  get_condition(2).crash_count = 12;
  EXPECT_TRUE(decide_after(0).epoch_state);
  get_condition(2).crash_count = 13;
  EXPECT_THAT(decide_after(0).placement.value().list_ranks(2), IsEmpty());
}

TEST_F(Policy, CountsTheCrashesOfASpareThatHasReplacedACrashingHost) {
  add_host(kSpareId);
  leave_epoch();
  get_condition(2).crash_count = 3;
  const Membership placement = decide_after(0).placement.value();
  EXPECT_TRUE(should_count_crash(placement, kSpareId, placement.list_ranks(kSpareId).at(0)));
}

TEST_F(Policy, CrashingHostKeepsRanksThatCannotMove) {
  membership.settings.takeover_after_ns = kNever;
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(restart_host(3, kSecondNs).epoch_state);
}

TEST(PolicyState, EachQuarantineIsTwiceAsLongUpToTheMaximum) {
  PolicyState state;
  Nanoseconds expected_ns = kFirstQuarantineNs;
  for (int count = 0; count < 100; ++count) {
    state.add_eviction({3, EvictionReason::kBrokenLink});
    ASSERT_EQ(state.get_penalty(3).quarantine_ns, expected_ns);
    state = state.make_successor(expected_ns);
    ASSERT_EQ(state.get_penalty(3).quarantine_ns, 0);
    expected_ns = std::min(2 * expected_ns, kMaxQuarantineNs);
  }
  state.add_eviction({4, EvictionReason::kDrain});
  EXPECT_THAT(state.penalties, SizeIs(1));
  EXPECT_EQ(decode_fields<PolicyState>(encode_fields(state)), state);
}

// One of four hosts has half as many ranks again. A loop gains a third of its time, and a stage a fifth.
TEST_F(Policy, AReturnedHostGainsLessInAStageThanInALoop) {
  set_placement(membership, {0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3, 2, 2, 3, 3});
  membership.hosts.pop_back();
  for (const bool is_in_stage : {true, false}) {
    get_condition(0).speed.move_request = {
        .idle_host_ids = {4}, .remaining_ns = 3 * kSecondNs, .is_in_stage = is_in_stage};
    EXPECT_EQ(decide_after(0).directive.action, is_in_stage ? JobAction::kNone : JobAction::kDrain);
  }
}

TEST_F(Policy, ARebalancingForWhichTheRanksHaveLeftTheirEpochIsNotAbandoned) {
  set_placement(membership, {0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3, 2, 2, 3, 3});
  membership.hosts.pop_back();
  get_condition(0).speed.move_request = {.idle_host_ids = {4}, .remaining_ns = 30 * kSecondNs};
  ASSERT_EQ(decide_after(0).directive.action, JobAction::kDrain);
  get_condition(0).speed.move_request.reset();
  get_condition(1).speed.suspected_slowness = EvictionReason::kSlowNetwork;
  EXPECT_FALSE(decide_after(kSecondNs).placement);
  leave_epoch();
  EXPECT_EQ(decide_after(5 * kSecondNs).placement.value_or(membership).list_ranks(4).size(), kRanksPerHost);
}

}  // namespace
}  // namespace rankscan::protocol
