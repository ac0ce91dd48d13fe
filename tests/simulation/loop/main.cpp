// loop_simulator: runs a range of seeds and reports violations and coverage.
#include "simulation/loop/loop_simulation.hpp"
#include "simulation/seed_sweep.hpp"

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  CLI::App app("Deterministic fault simulation of the step loop");
  rankscan::simulation::SeedSweep sweep(app, "The first seed");
  CLI11_PARSE(app, argument_count, arguments);
  return sweep.run_seeds(rankscan::simulation::simulate_loop_seed);
}
