// Runs a generated program on one rank's StepLoop, and compares all that the rank sees with the sequential program.
#pragma once

#include <functional>

#include "generated_loop/program.hpp"
#include "rankscan/step_loop.hpp"

namespace rankscan::generated {

// What differs between a real process and a simulated one.
class RankEnvironment {
 public:
  // Precedes each call of one of the program's functions.
  virtual void on_call(bool is_costly) = 0;
  // Reports the parenthesisation of a state that `apply` got or, with the loop's step count, of its result.
  virtual void on_trees(std::size_t loop_index, std::uint64_t step, std::uint64_t tree_hash) = 0;
  virtual void report_violation(const std::string& description) = 0;
  [[nodiscard]] virtual OutputOptions get_output_options(std::size_t loop_index) const = 0;

 protected:
  ~RankEnvironment() = default;
};

// Equal on all ranks that are live until they return.
struct ProgramOutcome {
  std::size_t completed_loop_count = 0;
  Status status;  // Of the first loop that failed.
  std::uint64_t tree_hash = 0;
  std::uint64_t chained_step_count = 0;

  [[nodiscard]] std::string describe() const;
};

[[nodiscard]] bool is_promise_failure(const Status& status);
// True for an exception in a step, and for the failures that a false promise causes.
[[nodiscard]] bool is_step_failure(const Status& status);

// Collective. A failure other than a step's is no violation here; the caller knows whether a fault explains it.
ProgramOutcome run_program(Communicator& communicator, std::span<const ExpectedLoop> program,
                           RankEnvironment& environment);

}  // namespace rankscan::generated
