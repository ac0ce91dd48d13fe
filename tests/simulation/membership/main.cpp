// Runs seeded fault scenarios of the membership logic, or measures one takeover.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/duration.hpp"
#include "fault_scenario.hpp"

namespace rankscan::protocol {
namespace {

int run_seeds(std::uint64_t first_seed, std::uint64_t seed_count, int host_count, bool is_traced, bool has_stages) {
  ScenarioCounts total;
  int violation_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    try {
      const ScenarioCounts counts = run_fault_scenario(seed, host_count, is_traced, has_stages);
      total.fault_count += counts.fault_count;
      total.epoch_count += counts.epoch_count;
      total.takeover_count += counts.takeover_count;
      total.job_count += counts.job_count;
      total.majority_count += counts.majority_count;
      total.forced_job_count += counts.forced_job_count;
      total.stateless_restart_count += counts.stateless_restart_count;
    } catch (const std::exception& error) {
      fmt::print("seed {}: {}\n", seed, error.what());
      std::fflush(stdout);
      ++violation_count;
    }
  }
  fmt::print("{} seeds, {} faults, {} jobs, {} epochs, {} takeovers, {} violations\n", seed_count, total.fault_count,
             total.job_count, total.epoch_count, total.takeover_count, violation_count);
  fmt::print(
      "{} seeds continued before any repair, {} needed --force-new-job, and {} ran two jobs after losing all state\n",
      total.majority_count, total.forced_job_count, total.stateless_restart_count);
  return violation_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

int run_command(int argc, char** argv) {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  int host_count = 0;
  int path_setup_ms = 0;
  bool is_traced = false;
  bool has_stages = false;
  std::vector<int> lost_host_ids;
  CLI::App app("Simulates the membership of a job under faults");
  app.add_option("--first-seed", first_seed);
  app.add_option("--seeds", seed_count);
  app.add_flag("--trace", is_traced, "Print every fault and message");
  app.add_flag("--stages", has_stages, "Run a program of stages, which asks for idle hosts");
  auto* const hosts =
      app.add_option("--hosts", host_count, "Default: drawn from the seed")->check(CLI::Range(2, 16384));
  auto* const lose = app.add_option("--lose", lost_host_ids, "Measure the takeover from these hosts")->needs(hosts);
  app.add_option("--path-setup-ms", path_setup_ms, "Delay of the first datagram to a peer")->needs(lose);
  CLI11_PARSE(app, argc, argv);
  if (lost_host_ids.empty()) return run_seeds(first_seed, seed_count, host_count, is_traced, has_stages);
  const TakeoverCost cost = measure_takeover(host_count, lost_host_ids, path_setup_ms * kMillisecondNs);
  fmt::print("start-up {}, recovery {}; in the recovery no host sent more than {} datagrams or to more than {} peers\n",
             rankscan::format_duration(cost.start_ns), rankscan::format_duration(cost.recovery_ns),
             cost.max_datagram_count, cost.max_peer_count);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace rankscan::protocol

int main(int argc, char** argv) {
  try {
    return rankscan::protocol::run_command(argc, argv);
  } catch (const std::exception& error) {
    std::puts(error.what());
    return EXIT_FAILURE;
  }
}
