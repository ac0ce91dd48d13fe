// The command-line options and the report of a simulator that runs a range of seeds.
#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <functional>

#include "simulation/checker.hpp"
#include "simulation/simulation.hpp"

namespace rankscan::simulation {

class SeedSweep {
 public:
  SeedSweep(CLI::App& app, const std::string& first_seed_description) {
    app.option_defaults()->always_capture_default();
    app.add_option("--first-seed", first_seed_, first_seed_description);
    app.add_option("--seeds", seed_count_, "The number of consecutive seeds");
    app.add_option("--max-violations", max_violation_count_, "Stop after this many violations")
        ->check(CLI::PositiveNumber);
  }

  // Returns the exit status.
  int run_seeds(const std::function<void(std::uint64_t seed, Coverage& coverage)>& run_seed) const {
    Coverage coverage;
    int violation_count = 0;
    for (std::uint64_t index = 0; index < seed_count_ && violation_count < max_violation_count_; ++index) {
      try {
        run_seed(first_seed_ + index, coverage);
      } catch (const Violation& violation) {
        fmt::print("violation of {}\n", violation.what());
        ++violation_count;
      }
    }
    for (const auto& [name, count] : coverage) fmt::print("{:>14} {}\n", count, name);
    fmt::print("{:>14} violations\n", violation_count);
    return violation_count == 0 ? 0 : 1;
  }

 private:
  std::uint64_t first_seed_ = 0;
  std::uint64_t seed_count_ = 1000;
  int max_violation_count_ = 1;
};

}  // namespace rankscan::simulation
