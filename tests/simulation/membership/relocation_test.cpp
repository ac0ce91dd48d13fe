// Jobs of stages: their default takeovers and starts, and idle hosts that get ranks. All times are simulated.
#include <gmock/gmock.h>

#include "fault_scenario.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint16_t kSparePort = 20000;

class StageJob : public SimulatedJob {
 public:
  explicit StageJob(int host_count, Relocation relocation = Relocation::kAllowed, int rank_count = 0)
      : SimulatedJob(make_settings(host_count, rank_count), kCloudNetwork) {
    set_program({.is_step_loop = true, .relocation = relocation});
  }

  void start_job() {
    start_all_hosts();
    ASSERT_TRUE(run_until_step());
  }
  void add_spare(int index) { start_host({kFirstSpareHostId + index, static_cast<std::uint16_t>(kSparePort + index)}); }
  bool run_until_host_count(std::size_t host_count, Nanoseconds duration_ns = 5 * kSecondNs) {
    return run_until([&] { return get_latest_membership()->hosts.size() == host_count; }, duration_ns) &&
           run_until_step();
  }
  [[nodiscard]] SimulatedHost& get_host(int host_id) const { return *get_hosts().at(get_port(host_id)); }

 private:
  static JobSettings make_settings(int host_count, int rank_count) {
    JobSettings settings = make_replay_settings(host_count);
    if (rank_count != 0) settings.rank_count = rank_count;
    settings.takeover_after_ns = kNever;
    settings.has_default_takeover = true;
    return settings;
  }
};

TEST(DefaultTakeover, NeedsAProgramOfStages) {
  for (const Relocation relocation : {Relocation::kUnknown, Relocation::kAllowed, Relocation::kForbidden}) {
    StageJob job(5, relocation);
    job.start_job();
    job.kill_host(SimulatedJob::get_port(3));
    EXPECT_EQ(job.run_until_step(10 * kSecondNs), relocation == Relocation::kAllowed);
    EXPECT_EQ(job.get_latest_membership()->has_unrequested_moves, relocation == Relocation::kAllowed);
  }
}

TEST(DefaultTakeover, OneHostWithAnotherCallPreventsIt) {
  StageJob job(5);
  job.start_job();
  job.get_host(4).get_core().record_relocation(job.get_time(), Relocation::kForbidden);
  job.kill_host(SimulatedJob::get_port(3));
  EXPECT_FALSE(job.run_until_step(10 * kSecondNs));
}

TEST(DefaultTakeover, AStartWithoutAHostNeedsAProgramOfStages) {
  for (const Relocation relocation : {Relocation::kUnknown, Relocation::kAllowed}) {
    StageJob job(5, relocation);
    for (const int host_id : {0, 1, 3}) job.start_host(host_id);
    EXPECT_FALSE(job.run_until_step(kRelocatableStartTimeoutNs - kSecondNs));
    ASSERT_EQ(job.run_until_step(10 * kSecondNs), relocation == Relocation::kAllowed);
    if (relocation != Relocation::kAllowed) continue;
    EXPECT_TRUE(job.get_latest_membership()->has_unrequested_moves);
    EXPECT_TRUE(job.get_latest_membership()->has_displaced_ranks());
  }
}

TEST(IdleHosts, ReturnedHostsAndSparesGetRanksOnlyOnRequestAndWithoutATimeout) {
  StageJob job(5);
  job.start_job();
  job.kill_host(SimulatedJob::get_port(3));
  ASSERT_TRUE(job.run_until_host_count(4));
  job.start_host(3);
  for (const int index : {0, 1}) job.add_spare(index);
  job.set_needs_idle_hosts(false);
  EXPECT_FALSE(job.run_until_host_count(7));
  const std::uint64_t timeout_count = job.get_timeout_count();
  job.set_needs_idle_hosts(true);
  ASSERT_TRUE(job.run_until_host_count(7, kSecondNs));
  EXPECT_THAT(job.get_latest_membership()->list_ranks(3),
              testing::Each(testing::AllOf(testing::Ge(12), testing::Lt(16))));
  EXPECT_EQ(job.get_timeout_count(), timeout_count);
  EXPECT_TRUE(job.run_to_end());
}

TEST(IdleHosts, NoHostLosesItsLastRank) {
  StageJob job(3, Relocation::kAllowed, 4);
  job.start_job();
  for (const int index : {0, 1}) job.add_spare(index);
  job.set_needs_idle_hosts(true);
  ASSERT_TRUE(job.run_until_host_count(4));
  const std::uint32_t epoch_count = job.get_latest_membership()->epoch_count;
  job.run_for(30 * kSecondNs);
  EXPECT_EQ(job.get_latest_membership()->epoch_count, epoch_count);
  for (const int host_id : {0, 1, 2}) EXPECT_TRUE(job.get_latest_membership()->find_host(host_id));
}

TEST(IdleHosts, AQuarantinedHostGetsRanksOnlyIfTheJobNeedsItAndThenKeepsThem) {
  StageJob job(5);
  job.start_job();
  const auto crash_repeatedly = [&] {
    for (int crash = 0; crash < 3; ++crash) {
      job.get_host(2).kill_rank();
      ASSERT_TRUE(job.run_until_step());
    }
  };
  crash_repeatedly();
  ASSERT_FALSE(job.get_latest_membership()->find_host(2));
  EXPECT_FALSE(job.run_until_host_count(5, kFirstQuarantineNs / 2));
  job.set_needs_idle_hosts(true);
  ASSERT_TRUE(job.run_until_host_count(5, 2 * kSecondNs));
  job.set_needs_idle_hosts(false);
  crash_repeatedly();
  EXPECT_TRUE(job.get_latest_membership()->find_host(2));
}

TEST(IdleHosts, AHostBehindABrokenLinkGetsRanksOnlyForTheInputOfATask) {
  StageJob job(5);
  job.start_job();
  job.set_data_partition([](std::uint16_t source, std::uint16_t destination) {
    return std::set{source, destination} == std::set{SimulatedJob::get_port(3), SimulatedJob::get_port(4)};
  });
  ASSERT_TRUE(job.run_until_host_count(4, 60 * kSecondNs));
  const auto has_ranks = [&](int host_id) { return job.get_latest_membership()->find_host(host_id).has_value(); };
  ASSERT_FALSE(has_ranks(4));
  job.set_needs_idle_hosts(true);
  EXPECT_FALSE(job.run_until([&] { return has_ranks(4); }, 5 * kSecondNs));
  job.set_needs_task_input(true);
  ASSERT_TRUE(job.run_until([&] { return has_ranks(4); }, 2 * kSecondNs));
  job.set_needs_idle_hosts(false);
  ASSERT_TRUE(job.run_until_host_count(4, 60 * kSecondNs));
  EXPECT_TRUE(has_ranks(4));
  EXPECT_TRUE(job.run_to_end());
}

TEST(IdleHosts, ADrainingHostLeaves) {
  StageJob job(5);
  job.start_job();
  job.set_needs_idle_hosts(true);
  job.get_host(2).request_drain();
  ASSERT_TRUE(job.run_until([&] { return job.get_exits().contains(SimulatedJob::get_port(2)); }, 2 * kSecondNs));
  EXPECT_FALSE(job.run_until_host_count(5));
  EXPECT_TRUE(job.run_to_end());
}

TEST(IdleHosts, ADrainingSpareReportsADrainOnlyIfTheJobCanDoWithoutIt) {
  for (const bool is_wait_over : {true, false}) {
    StageJob job(3, Relocation::kAllowed, 3);
    job.start_job();
    job.add_spare(0);
    job.run_for(2 * kSecondNs);
    job.set_needs_idle_hosts(true);
    job.get_hosts().at(kSparePort)->request_drain();
    const auto has_exited = [&] { return job.get_exits().contains(kSparePort); };
    EXPECT_FALSE(job.run_until(has_exited, 5 * kSecondNs));
    job.set_needs_idle_hosts(!is_wait_over);
    ASSERT_TRUE(job.run_until(has_exited, 15 * kSecondNs));
    EXPECT_EQ(job.get_exits().at(kSparePort).exit_status, is_wait_over ? 143 : 1);
    EXPECT_TRUE(job.run_to_end());
  }
}

TEST(IdleHosts, SeededFaultsViolateNoProperty) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    ASSERT_NO_THROW(run_fault_scenario(seed, 0, false, /*has_stages=*/true)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace rankscan::protocol
