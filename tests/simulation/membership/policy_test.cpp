// Drains, stops, broken links and crash loops of whole simulated jobs. All times are simulated.
#include <gmock/gmock.h>

#include "simulated_job.hpp"

namespace rankscan::protocol {
namespace {

using testing::_;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::Not;
using testing::Pair;

constexpr std::uint16_t kSparePort = 20000;
constexpr Nanoseconds kLinkRecoveryLimitNs = 10 * kSecondNs;

class PolicyJob : public SimulatedJob {
 public:
  explicit PolicyJob(int host_count, bool is_step_loop = true, Nanoseconds takeover_after_ns = 2 * kSecondNs,
                     const NetworkModel& model = kCloudNetwork, std::vector<int> subgroup = {})
      : SimulatedJob(make_settings(host_count, takeover_after_ns), model, std::move(subgroup)) {
    set_program({.is_step_loop = is_step_loop});
    start_all_hosts();
    EXPECT_TRUE(run_until_step());
  }

  void add_spare() {
    start_host({kFirstSpareHostId, kSparePort});
    EXPECT_TRUE(run_until([this] { return !get_latest_membership()->idle_hosts.empty(); }));
  }
  // `is_broken` takes host identifiers.
  void break_links(bool is_data_only, const std::function<bool(int, int)>& is_broken) {
    const auto is_blocked = [is_broken](std::uint16_t source, std::uint16_t destination) {
      return is_broken(source - 1, destination - 1);
    };
    is_data_only ? set_data_partition(is_blocked) : set_partition(is_blocked);
  }
  bool run_until_exit(int host_id, Nanoseconds duration_ns) {
    return run_until([&] { return get_exits().contains(get_port(host_id)); }, duration_ns);
  }
  void expect_stop(Nanoseconds duration_ns) {
    EXPECT_TRUE(run_until([this] { return get_hosts().empty(); }, duration_ns));
    EXPECT_THAT(get_exits(), Each(Pair(_, Field(&TerminationReason::exit_status, kTerminatedStatus))));
  }
  // Every host that still runs must succeed.
  void expect_completion() {
    const auto hosts = get_hosts();
    ASSERT_TRUE(run_to_end());
    for (const auto& [port, host] : hosts) EXPECT_EQ(get_exits().at(port).exit_status, 0) << "port " << port;
  }

  [[nodiscard]] SimulatedHost& get_host(int host_id) const { return *get_hosts().at(get_port(host_id)); }
  [[nodiscard]] std::vector<int> list_hosts_without_ranks() const {
    std::vector<int> host_ids;
    for (int host_id = 0; host_id < get_settings().host_count; ++host_id) {
      if (!get_latest_membership()->find_host(host_id)) host_ids.push_back(host_id);
    }
    return host_ids;
  }

 private:
  static JobSettings make_settings(int host_count, Nanoseconds takeover_after_ns) {
    JobSettings settings = make_replay_settings(host_count);
    settings.takeover_after_ns = takeover_after_ns;
    return settings;
  }
};

auto has_event(const std::string& text) { return Contains(Pair(_, HasSubstr(text))); }

// The parameter says whether the ranks poll, as a step loop does.
class Drain : public testing::TestWithParam<bool> {};

TEST_P(Drain, AnyHostLeavesWithoutATimeoutAndWithoutItsVote) {
  for (int host_id = 0; host_id < 5; ++host_id) {
    PolicyJob job(5, GetParam());
    job.get_host(host_id).request_drain();
    ASSERT_TRUE(job.run_until_exit(host_id, kSecondNs));
    ASSERT_TRUE(job.run_until_step(kSecondNs));
    EXPECT_EQ(job.get_exits().begin()->second.exit_status, kTerminatedStatus);
    EXPECT_EQ(job.get_latest_membership()->list_voters().size(), 4);
    EXPECT_EQ(job.get_timeout_count(), 0);
    job.expect_completion();
  }
}

TEST_P(Drain, StaggeredSignalsToAMinorityMoveRanksOnce) {
  PolicyJob job(64, GetParam());
  for (int host_id = 0; host_id < 8; ++host_id) {
    job.get_host(host_id).request_drain();
    job.run_for(200 * kMillisecondNs);
  }
  ASSERT_TRUE(job.run_until([&] { return job.get_exits().size() == 8; }, 2 * kSecondNs));
  job.expect_completion();
  EXPECT_EQ(job.get_latest_membership()->epoch_count, 2);
  EXPECT_EQ(job.get_timeout_count(), 0);
}

TEST_P(Drain, StaggeredSignalsToAllHostsStopTheJobWithoutAMove) {
  PolicyJob job(16, GetParam());
  for (int host_id = 0; host_id < 16; ++host_id) {
    job.get_host(host_id).request_drain();
    job.run_for(100 * kMillisecondNs);
  }
  job.expect_stop(kSecondNs);
  EXPECT_THAT(job.list_hosts_without_ranks(), ElementsAre());
}

TEST_P(Drain, SuccessiveDrainsStopTheJobBeforeItLosesTheMajorityOfItsNodes) {
  PolicyJob job(5, GetParam());
  for (const int host_id : {0, 3}) {
    job.get_host(host_id).request_drain();
    ASSERT_TRUE(job.run_until_exit(host_id, kSecondNs));
    ASSERT_TRUE(job.run_until_step(kSecondNs));
  }
  job.get_host(1).request_drain();
  job.expect_stop(2 * kSecondNs);
}

TEST_P(Drain, JobStopsIfRanksCannotMove) {
  PolicyJob job(5, GetParam(), kNever);
  job.get_host(2).request_drain();
  job.expect_stop(kSecondNs);
}

TEST_P(Drain, TerminatingSpareGetsNoRanks) {
  for (Nanoseconds delay_ns = 0; delay_ns < 450 * kMillisecondNs; delay_ns += 50 * kMillisecondNs) {
    PolicyJob job(5, GetParam());
    job.add_spare();
    job.get_host(2).request_drain();
    job.run_for(delay_ns);
    job.get_hosts().at(kSparePort)->request_drain();
    ASSERT_TRUE(job.run_until([&] { return job.get_exits().size() == 2; }, 2 * kSecondNs)) << delay_ns;
    job.expect_completion();
    EXPECT_THAT(job.get_events(), Not(has_event("to host 1000000")));
  }
}

TEST_P(Drain, HostLeavesPromptlyDuringALongWaitForALostHost) {
  PolicyJob job(5, GetParam(), 60 * kSecondNs);
  job.kill_host(SimulatedJob::get_port(3));
  job.run_for(3 * kSecondNs);
  job.get_host(1).request_drain();
  ASSERT_TRUE(job.run_until_exit(1, 2 * kSecondNs));
  ASSERT_TRUE(job.run_until_step(70 * kSecondNs));
  job.expect_completion();
}

TEST_P(Drain, StopReachesAllHostsFromAnyOneOfThem) {
  for (const std::uint16_t port : {SimulatedJob::get_port(0), SimulatedJob::get_port(41), kSparePort}) {
    PolicyJob job(64, GetParam());
    job.add_spare();
    job.get_hosts().at(port)->request_stop();
    job.expect_stop(2 * kSecondNs);
  }
}

INSTANTIATE_TEST_SUITE_P(Programs, Drain, testing::Bool());

// A step loop saves its checkpoint in a step.
TEST(Stop, CompletesAStepAtAnyMomentOfATakeover) {
  for (Nanoseconds delay_ns = 0; delay_ns < 4 * kSecondNs; delay_ns += 100 * kMillisecondNs) {
    PolicyJob job(3);
    job.kill_host(SimulatedJob::get_port(2));
    job.run_for(delay_ns);
    job.get_host(1).request_drain();
    ASSERT_TRUE(job.run_until_step(2 * kSecondNs)) << delay_ns;
    job.expect_stop(2 * kSecondNs);
  }
}

TEST(Stop, DrainingHostDoesNotWaitForTheRendezvous) {
  SimulatedJob job(make_replay_settings(3), kCloudNetwork);
  for (const int host_id : {0, 1}) job.start_host(host_id);
  job.run_for(kSecondNs);
  job.get_hosts().at(SimulatedJob::get_port(1))->request_drain();
  job.run_for(100 * kMillisecondNs);
  EXPECT_EQ(job.get_exits().at(SimulatedJob::get_port(1)).exit_status, kTerminatedStatus);
}

TEST(Stop, DrainingHostsOfAMinorityLeaveWithoutStoppingTheMajority) {
  PolicyJob job(5);
  job.break_links(false, [](int source, int destination) { return (source < 2) != (destination < 2); });
  for (const int host_id : {0, 1}) job.get_host(host_id).request_drain();
  ASSERT_TRUE(job.run_until([&] { return job.get_exits().size() == 2; }, 10 * kSecondNs));
  job.expect_completion();
}

// The parameter says whether only the calls' data is lost.
class BrokenLinks : public testing::TestWithParam<bool> {};

TEST_P(BrokenLinks, OneLinkAmong64HostsCostsOneHost) {
  for (const int first : {0, 20, 62}) {
    PolicyJob job(64);
    job.break_links(GetParam(), [=](int source, int destination) {
      return std::min(source, destination) == first && std::max(source, destination) == first + 1;
    });
    ASSERT_TRUE(job.run_until_step(kLinkRecoveryLimitNs));
    EXPECT_THAT(job.list_hosts_without_ranks(), ElementsAre(first + 1));
    EXPECT_THAT(job.get_events(), has_event("the link between host " + std::to_string(first) + " and host"));
    job.expect_completion();
  }
}

TEST_P(BrokenLinks, OneWayFaultIsNamedWithItsDirection) {
  PolicyJob job(5);
  job.break_links(GetParam(), [](int source, int destination) { return source == 4 && destination == 3; });
  ASSERT_TRUE(job.run_until_step(kLinkRecoveryLimitNs));
  EXPECT_THAT(job.get_events(), has_event("the link from host 4 to host 3 is broken"));
  job.expect_completion();
}

TEST_P(BrokenLinks, SmallerSideOfABridgeLeavesAtOnce) {
  for (const int bridge : {10, 40}) {
    PolicyJob job(64);
    // The calls of the simulation connect consecutive hosts, so the bridge is the last host.
    job.break_links(GetParam(), [=](int source, int destination) {
      return source != 63 && destination != 63 && (source < bridge) != (destination < bridge);
    });
    ASSERT_TRUE(job.run_until_step(kLinkRecoveryLimitNs));
    EXPECT_EQ(job.list_hosts_without_ranks().size(), std::min(bridge, 63 - bridge));
    EXPECT_LE(job.get_latest_membership()->epoch_count, 3);
  }
}

TEST_P(BrokenLinks, JobWhoseRanksCannotMoveNamesTheLinkAndContinuesOnceItWorks) {
  PolicyJob job(5, true, kNever);
  job.break_links(GetParam(), [](int source, int destination) { return source == 1 && destination == 2; });
  EXPECT_FALSE(job.run_until_step(kLinkRecoveryLimitNs));
  EXPECT_THAT(job.get_events(), has_event("the link from host 1 to host 2 is broken, and no host can be removed"));
  job.break_links(GetParam(), [](int, int) { return false; });
  job.expect_completion();
}

TEST_P(BrokenLinks, FaultThatEndsAfterOneTimeoutCostsNoHost) {
  PolicyJob job(5);
  job.break_links(GetParam(), [&](int source, int destination) {
    return source + destination == 1 && job.get_timeout_count() < 5;
  });
  job.expect_completion();
  EXPECT_THAT(job.list_hosts_without_ranks(), ElementsAre());
}

INSTANTIATE_TEST_SUITE_P(Traffic, BrokenLinks, testing::Bool());

TEST(LinkProbes, FindALinkThatOnlyTheFormationOfASubgroupNeeds) {
  PolicyJob job(9, true, 2 * kSecondNs, kCloudNetwork, {8, 20});
  job.break_links(false, [](int source, int destination) { return source * destination == 2 * 5; });
  job.get_host(0).kill_rank();
  ASSERT_TRUE(job.run_until_step(kLinkRecoveryLimitNs));
  EXPECT_THAT(job.list_hosts_without_ranks(), ElementsAre(5));
}

TEST(LinkProbes, RepeatedTimeoutsOfASlowRankOnALossyNetworkCostNoHost) {
  PolicyJob job(16, true, 2 * kSecondNs, {.loss_probability = 0.1});
  for (int count = 0; count < 20; ++count) {
    job.get_host(3).get_job_communicator().start_view_change(job.get_time(), {StatusCode::kTimeout});
    job.wake_agent(SimulatedJob::get_port(3));
    ASSERT_TRUE(job.run_until_step(2 * kSecondNs));
  }
  EXPECT_EQ(job.get_latest_membership()->epoch_count, 21);
  EXPECT_THAT(job.get_events(), ElementsAre());
}

TEST(LinkProbes, HostsWithoutAnyDataPathKeepTheMajority) {
  PolicyJob job(5);
  job.break_links(true, [](int, int) { return true; });
  EXPECT_FALSE(job.run_until_step(30 * kSecondNs));
  EXPECT_THAT(job.list_hosts_without_ranks(), ElementsAre());
  EXPECT_THAT(job.get_events(), has_event("no majority"));
}

TEST(CrashLoop, OtherHostsContinueWithoutAHostThatKeepsRestarting) {
  for (const int host_id : {0, 3}) {
    PolicyJob job(5);
    const HostCommand command = job.get_host(host_id).get_command();
    for (int count = 0; count < 20; ++count) {
      job.kill_host(command.port);
      job.run_for(2 * kSecondNs);
      job.start_host(command);
      job.run_for(300 * kMillisecondNs);
    }
    EXPECT_THAT(job.get_events(), has_event("keeps crashing"));
    EXPECT_THAT(job.list_hosts_without_ranks(), ElementsAre(host_id));
    EXPECT_LE(job.get_latest_membership()->epoch_count, 4);
    job.expect_completion();
  }
}

TEST(CrashLoop, HostWhoseRanksKeepCrashingGetsRanksAgainOnlyAfterItsQuarantine) {
  PolicyJob job(7);
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT(job.list_hosts_without_ranks(), ElementsAre());
    job.get_host(2).kill_rank();
    ASSERT_TRUE(job.run_until_step(kSecondNs));
  }
  job.kill_host(SimulatedJob::get_port(5));
  ASSERT_TRUE(job.run_until_step());
  EXPECT_THAT(job.list_hosts_without_ranks(), ElementsAre(2, 5));
  job.run_for(kFirstQuarantineNs);
  job.kill_host(SimulatedJob::get_port(6));
  ASSERT_TRUE(job.run_until_step());
  EXPECT_THAT(job.list_hosts_without_ranks(), ElementsAre(5, 6));
  job.expect_completion();
}

}  // namespace
}  // namespace rankscan::protocol
