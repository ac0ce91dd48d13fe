// loop_simulator: runs a range of seeds and reports violations and coverage.
#include "simulation/loop/loop_simulation.hpp"
#include "simulation/loop/position_simulation.hpp"
#include "simulation/seed_sweep.hpp"

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  CLI::App app("Deterministic fault simulation of the step loop");
  rankscan::simulation::SeedSweep sweep(app, "The first seed");
  bool forces_chaining = false;
  app.add_flag("--chained", forces_chaining, "Chain the carry wherever a plan exists");
  bool is_ending_only = false;
  app.add_flag("--endings", is_ending_only, "Inject one fault into the last calls of each run")->excludes("--chained");
  bool has_false_promises = false;
  app.add_flag("--false-promises", has_false_promises, "Make one option of each program false")
      ->excludes("--chained", "--endings");
  bool has_partitions = false;
  app.add_flag("--partitions", has_partitions, "Give each program a partition count of its own")
      ->excludes("--chained", "--endings", "--false-promises");
  bool checks_positions = false;
  app.add_flag("--positions", checks_positions, "Run plain calls and loops, with and without marks");
  CLI11_PARSE(app, argument_count, arguments);
  if (checks_positions) return sweep.run_seeds(rankscan::simulation::simulate_position_seed);
  if (has_false_promises) return sweep.run_seeds(rankscan::simulation::simulate_false_promise_seed);
  if (has_partitions) return sweep.run_seeds(rankscan::simulation::simulate_partitioned_seed);
  if (is_ending_only) return sweep.run_seeds(rankscan::simulation::simulate_loop_ending);
  return sweep.run_seeds(forces_chaining ? rankscan::simulation::simulate_chained_loop_seed
                                         : rankscan::simulation::simulate_loop_seed);
}
