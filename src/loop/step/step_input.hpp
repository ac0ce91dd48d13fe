// The cells of StepLoopOptions::input that one rank reads, with waits that fit the loop's timeout.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <optional>
#include <span>

#include "loop/step/work_budget.hpp"
#include "rankscan/data_set.hpp"

namespace rankscan::loop {

// A cell is on its way. The rank skips the fold, so that its calls continue, and the loop selects the step again.
class InputPending : public std::exception {};

class StepInput {
 public:
  // `timeout` is that of the communicator's calls.
  StepInput(const DataSet& input, std::uint32_t range_length, std::chrono::nanoseconds timeout);

  // The reads until the next call share one deadline. A step with a `fold_budget` may be skipped. That discards the
  // batches in flight on all ranks, so its reads also wait while the budget has time.
  void begin_step(const WorkBudget* fold_budget = nullptr) noexcept {
    fold_budget_ = fold_budget;
    deadline_.reset();
  }
  // The cell is valid until the next read. Throws RecoveryRequest if no copy is reachable; the next attempt of the loop
  // then waits for one. At the deadline it throws InputPending if the step may be skipped, and otherwise
  // RecoveryRequest.
  [[nodiscard]] std::span<const std::byte> read_cell(std::uint64_t step, std::uint64_t partition);
  void release_steps_before(std::uint64_t step) noexcept { reader_.release_steps_before(step); }

 private:
  DataSetReader reader_;
  std::chrono::nanoseconds timeout_;
  const WorkBudget* fold_budget_ = nullptr;
  std::optional<std::chrono::steady_clock::time_point> deadline_;
};

}  // namespace rankscan::loop
