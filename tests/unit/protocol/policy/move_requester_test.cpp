#include "protocol/policy/move_requester.hpp"

#include <gmock/gmock.h>

#include "protocol/membership/rank_assignment.hpp"
#include "protocol/status/slowness.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kSecondNs = 1'000'000'000;
constexpr ProgramPhase kStage{.is_recoverable = true, .is_in_stage = true};

// Host 0 of eight with nine ranks each.
class MoveRequests : public testing::Test {
 protected:
  MoveRequests() {
    std::vector<int> rank_hosts;
    for (int host_id = 0; host_id < 8; ++host_id) {
      membership.hosts.push_back({host_id, 1});
      membership.initial_rank_counts.push_back(9);
      rank_hosts.insert(rank_hosts.end(), 9, host_id);
    }
    membership.settings.takeover_after_ns = kSecondNs;
    set_placement(membership, rank_hosts);
    requester.observe_membership(0, membership, 0);
  }

  bool requests_eviction_in_stage(SlowCause cause, int slowdown, Nanoseconds duration_ns,
                                  std::uint8_t stolen_percent = 0) {
    const SlowHost host{{.host_id = 3, .stolen_percent = stolen_percent},
                        cause,
                        static_cast<std::uint16_t>(100 * slowdown),
                        true,
                        0,
                        duration_ns};
    requester.observe_performance(duration_ns, {.slow_hosts = {host}}, kStage);
    return requester.get_report().move_request.has_value();
  }

  Membership membership;
  MoveRequester requester;
};

TEST_F(MoveRequests, AStageEvictsAPausedHostWithoutAnyProgress) {
  EXPECT_TRUE(requests_eviction_in_stage(SlowCause::kCompute, 8, kSecondNs));
}

TEST_F(MoveRequests, AStageToleratesLongRoundTripsForAsLongAsAnEvictionCosts) {
  EXPECT_FALSE(requests_eviction_in_stage(SlowCause::kNetwork, 11, 10 * kSecondNs));
  EXPECT_TRUE(requests_eviction_in_stage(SlowCause::kNetwork, 11, 15 * kSecondNs));
}

TEST_F(MoveRequests, StolenTimeIsToleratedForAsLongAsAnEvictionCosts) {
  EXPECT_FALSE(requests_eviction_in_stage(SlowCause::kCompute, 8, 10 * kSecondNs, 80));
  EXPECT_TRUE(requests_eviction_in_stage(SlowCause::kCompute, 8, 15 * kSecondNs, 80));
}

TEST_F(MoveRequests, AStageAsksForAnAddedHostButNotForASpare) {
  membership.idle_hosts = {{{kFirstSpareHostId, 1}}, {{kFirstAddedHostId, 1}}};
  requester.observe_membership(0, membership, 0);
  for (const Nanoseconds time : {Nanoseconds{0}, 2 * kSecondNs}) requester.observe_performance(time, {}, kStage);
  EXPECT_THAT(requester.get_report().move_request.value().idle_host_ids, testing::ElementsAre(kFirstAddedHostId));
}

TEST(PausedHost, IsConfirmedWithoutProgressUnlessItsPeersPauseToo) {
  const HostMeasurement host{.load = {.busy_percent = 100, .pause_percent = 90}};
  for (const std::uint8_t peer_pause_percent : std::array<std::uint8_t, 2>{0, 80}) {
    const std::array peers{HostMeasurement{.load = {.busy_percent = 100, .pause_percent = peer_pause_percent}}};
    SlownessEvidence evidence;
    for (int index = 0; index < 7; ++index)
      evidence.add_observation(kSecondNs / 5, compare_with_peers(host, peers), false);
    EXPECT_EQ(evidence.is_recurring(), peer_pause_percent == 0);
  }
}

}  // namespace
}  // namespace rankscan::protocol
