// The steps in flight: their predicted parameters, their validation, and the choice of the steps to scan again.
//
// A step's prefix and total depend on its parameters alone, not on the carry. A misprediction therefore discards only
// the steps whose own parameters were wrong. Their stale totals often still give an estimate of the later carries, from
// which the later parameters are predicted again, so one batch can correct many steps.
//
// Every decision depends on agreed totals alone, so all leaders select the same steps without a message. That
// includes the flags of a total, but never those of a prefix.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "loop/lane/lane_scan.hpp"
#include "loop/speculation/predictor_choice.hpp"
#include "loop/speculation/true_carry.hpp"
#include "loop/step/step_applier.hpp"

namespace rankscan::loop {

class Speculator {
 public:
  Speculator(RankState& state, StepApplier& applier, TrueCarry& carry, LaneScan& lane,
             SpeculationStatistics& statistics, std::uint64_t end_step);

  // Replaces `steps` with those of the next batch, in ascending order: discarded steps, then new ones within `window`.
  // It is empty if nothing can start before a batch in flight ends.
  void select_steps(std::uint64_t window, std::uint64_t max_count, std::vector<std::uint64_t>& steps);
  // The predicted parameters of those steps. They are valid until the next call of another method.
  [[nodiscard]] BatchParameters get_selected_parameters() const noexcept { return selected_parameters_; }
  // Takes the result of the oldest batch in flight, and passes every step that is now validated to the lane.
  // It does not use `result` after it returns. A chained batch has validated its first `chained_count` steps itself,
  // and has no result for the others.
  void validate_steps(std::span<const std::uint64_t> steps, const BatchResult& result,
                      std::optional<std::size_t> chained_count = std::nullopt);
  // Whether `carry` gives the parameters with which `step` is being scanned. False if get_parameters throws.
  [[nodiscard]] bool is_prediction_true(std::uint64_t step, const std::byte* carry);
  // Does that for the results that it has already. Call it after a step decision has completed the step that blocked
  // them.
  void validate_scanned_steps() { accept_scanned_steps(statistics_.discarded_step_count); }

  void prefetch_next_step() noexcept { prefetch<true>(&get_entry(carry_.get_next_step()), sizeof(Entry)); }

  // The steps in flight are those from the carry's next step up to this one.
  [[nodiscard]] std::uint64_t get_next_new_step() const noexcept { return next_new_step_; }
  [[nodiscard]] std::uint64_t get_discarded_step_count() const noexcept { return statistics_.discarded_step_count; }
  // True if no step can be validated before a step decision. It is equal on all ranks if the totals' flags were.
  [[nodiscard]] bool is_blocked() const noexcept { return has_failed_ || has_step_mismatch_ || !carry_.is_known(); }
  [[nodiscard]] bool has_step_mismatch() const noexcept { return has_step_mismatch_; }
  [[nodiscard]] bool is_finished() const noexcept { return carry_.get_next_step() == end_step_; }

 private:
  enum class StepState : std::uint8_t { kScanning, kScanned, kDiscarded };

  struct Entry {
    StepProgram::Parameters parameters{};  // Null if get_parameters has thrown, or has yet to be called.
    StepState state = StepState::kScanning;
    bool has_true_parameters = false;
  };

  Entry& get_entry(std::uint64_t step) noexcept { return entries_[step & (entries_.size() - 1)]; }
  [[nodiscard]] const std::byte* get_estimated_carry() const noexcept {
    return estimated_carry_ != nullptr ? estimated_carry_ : carry_.get_vector().data();
  }
  void predict_step(std::uint64_t step, Entry& entry);
  StepProgram::Parameters predict_parameters(std::uint64_t step, const std::byte* carry,
                                             const StepProgram::Parameters& candidate);
  void set_parameters(std::uint64_t step, const std::byte* carry, StepProgram::Parameters parameters);
  void discard_scan(std::uint64_t step);
  void accept_scanned_steps(std::uint64_t previous_discard_count);
  bool validate_next_step();
  void accept_next_step(const StepProgram::Parameters& parameters);
  void compare_predictors();
  void update_predictions();
  bool try_advance_estimate(std::uint64_t step, const std::byte* carry, AlignedBuffer& estimate);

  ParameterFunction& parameters_;
  StepVerifier& verifier_;
  BlockOperator& operation_;
  StepApplier& applier_;
  TrueCarry& carry_;
  LaneScan& lane_;
  WorkBudget& budget_;
  SpeculationStatistics& statistics_;
  bool checks_chained_parameters_;  // The parameters are this rank's, and its states are whole carries.
  std::uint64_t end_step_;
  std::uint64_t next_new_step_;
  std::uint64_t discarded_count_ = 0;
  bool has_failed_ = false;                    // get_parameters has thrown on the true carry.
  bool has_step_mismatch_ = false;             // The leaders have put different steps into one batch.
  StepProgram::Parameters latest_parameters_;  // Of the latest accepted step, or null.
  std::vector<const StepProgram::Parameters*> selected_parameters_;
  std::vector<Entry> entries_;                  // A ring whose size is a power of two.
  const std::byte* estimated_carry_ = nullptr;  // After the last step that has a total. Null for the true carry.
  std::uint64_t estimated_step_ = 0;            // The step that follows estimated_carry_.
  AlignedBuffer estimate_buffer_;
  AlignedBuffer comparison_buffer_;
  PredictorChoice predictor_;
};

}  // namespace rankscan::loop
