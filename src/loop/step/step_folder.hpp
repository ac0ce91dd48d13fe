// Calls `fold` on one rank for the steps that its leader has ordered, and keeps their parameters for `apply`.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "loop/lane/rank_state.hpp"

namespace rankscan::loop {

// The leader's parameters of each step of a batch. It is empty on a follower.
using BatchParameters = std::span<const StepProgram::Parameters* const>;

class StepFolder {
 public:
  explicit StepFolder(RankState& state) : state_(state), parameters_(state.memory.get_ring_size()) {}

  // Folds the turn's steps, into `inputs` with StepLayout::kDirect and otherwise in lane memory. It skips those that
  // exceed the budget, and all leaders then select them again. With a backlog it skips all, because their frames can
  // still hold this rank's states.
  void fold_steps(BatchParameters leader_parameters, bool has_backlog, std::byte* inputs = nullptr);

  // Those of the step's latest `fold`, which equal the leader's true ones if the step is accepted.
  [[nodiscard]] const void* get_parameters(std::uint64_t step) const noexcept {
    return parameters_[step & (parameters_.size() - 1)].get();
  }
  // The first exception of `fold` in the steps before accepted_step_count, or no failure.
  [[nodiscard]] StepFailure find_failure(std::uint64_t accepted_step_count) const;
  // The first step in which this follower's parameters differ from its leader's, although they are uniform.
  [[nodiscard]] std::optional<std::uint64_t> get_divergent_step() const noexcept { return divergent_step_; }

 private:
  StepProgram::Parameters& get_entry(std::uint64_t step) noexcept {
    return parameters_[step & (parameters_.size() - 1)];
  }
  void restore_parameters(std::span<const FoldOrder> orders, std::size_t index);
  // Returns false if the step's input has not arrived.
  bool fold_step(std::uint64_t step, std::byte* block);

  RankState& state_;
  std::vector<StepProgram::Parameters> parameters_;  // A ring, by step.
  std::optional<std::uint64_t> divergent_step_;
  std::map<std::uint64_t, StepFailure> errors_;  // Of each step's latest `fold`.
};

}  // namespace rankscan::loop
