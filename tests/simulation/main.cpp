// rankscan_simulator: runs a range of seeds and reports violations and coverage.
#include "simulation/seed_sweep.hpp"

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  namespace simulation = rankscan::simulation;
  int endpoint_count = 0;
  bool is_survivors_only = false;
  bool has_false_suspicions = false;
  CLI::App app("Deterministic fault simulation of the rankscan protocol");
  simulation::SeedSweep sweep(app, fmt::format("The first seed; jobs from seed {} run batches, from {} exchanges, and from {} aligned pipelines",
                                               simulation::kFirstBatchSeed, simulation::kFirstExchangeSeed, simulation::kFirstPipelineSeed));
  app.add_option("--endpoints", endpoint_count, "The number of endpoints; 0 draws small layouts")
      ->check(CLI::Range(0, 16'384));
  app.add_flag("--survivors-only", is_survivors_only, "Skip seeds without a plan for --agreement survivors")
      ->excludes("--endpoints");
  app.add_flag("--false-suspicions", has_false_suspicions, "Let the failure detectors end epochs at random")
      ->excludes("--endpoints");
  CLI11_PARSE(app, argument_count, arguments);
  return sweep.run_seeds([&](std::uint64_t seed, simulation::Coverage& coverage) {
    if (is_survivors_only && !simulation::uses_survivors(seed)) return;
    ++coverage["seeds"];
    if (has_false_suspicions) return simulation::simulate_false_suspicions(seed, coverage);
    simulation::simulate_seed(seed, endpoint_count, coverage);
  });
}
