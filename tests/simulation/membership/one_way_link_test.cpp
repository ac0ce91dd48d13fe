// Links that drop the datagrams of one direction, between hosts that still reach each other through a third.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulated_job.hpp"

namespace rankscan::protocol {
namespace {

using Links = std::set<std::pair<int, int>>;  // Host identifiers of the source and the destination.

class OneWayLink : public testing::TestWithParam<int> {
 protected:
  // Each single link, and then all links to host 0 except that of host 1.
  static std::vector<Links> list_faults() {
    std::vector<Links> faults;
    Links coordinator_links;
    for (int source = 0; source < GetParam(); ++source) {
      if (source > 1) coordinator_links.emplace(source, 0);
      for (int destination = 0; destination < GetParam(); ++destination) {
        if (source != destination) faults.push_back({{source, destination}});
      }
    }
    faults.push_back(coordinator_links);
    return faults;
  }

  // With jitter, a relayed poll may precede the direct one.
  static void run_with_each_fault(const std::function<void(SimulatedJob&)>& run_scenario) {
    for (const Links& links : list_faults()) {
      for (const Nanoseconds jitter_ns : {Nanoseconds{0}, 4 * kLatencyNs}) {
        SCOPED_TRACE(fmt::format("links {}, jitter_ns {}", testing::PrintToString(links), jitter_ns));
        SimulatedJob job(make_replay_settings(GetParam()), {.jitter_ns = jitter_ns});
        job.start_all_hosts();
        ASSERT_TRUE(job.run_until_step());
        job.set_partition([&links](int source, int destination) {
          return links.contains({source - 1, destination - 1});
        });
        run_scenario(job);
      }
    }
  }
};

TEST_P(OneWayLink, DoesNotFailACompleteJob) {
  run_with_each_fault([](SimulatedJob& job) {
    for (const auto& [port, host] : job.get_hosts()) host->end_ranks({OutcomeKind::kComplete, "complete", 0});
    ASSERT_TRUE(job.run_to_end());
    for (const auto& [port, exit] : job.get_exits()) EXPECT_EQ(exit.exit_status, 0) << exit.message;
  });
}

TEST_P(OneWayLink, DoesNotHideAHostFromARecovery) {
  run_with_each_fault([](SimulatedJob& job) {
    job.get_hosts().at(1)->kill_rank();
    ASSERT_TRUE(job.run_until([&] { return job.get_latest_membership()->version.generation > 1; }));
    EXPECT_EQ(job.get_latest_membership()->epoch_count, 2U);
    EXPECT_EQ(std::ssize(job.get_latest_membership()->hosts), GetParam());
  });
}

INSTANTIATE_TEST_SUITE_P(HostCounts, OneWayLink, testing::Values(3, 5, 8));

}  // namespace
}  // namespace rankscan::protocol
