// The steps in flight: their predicted parameters, their validation, and the choice of the steps to scan again.
//
// A step's prefix and total depend on its parameters alone, not on the carry. A misprediction therefore discards only
// the steps whose own parameters were wrong. Their stale totals still give an estimate of the later carries, from which
// the later parameters are predicted again, so one batch can correct many steps.
//
// Every decision depends on agreed totals alone, so all ranks select the same steps without a message. That
// includes the flags of a total, but never those of a prefix.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "loop/block_operator.hpp"
#include "loop/step_applier.hpp"

namespace rankscan::loop {

class Speculator {
 public:
  Speculator(StepProgram& program, BlockOperator& operation, StepApplier& applier, WorkBudget& budget,
             SpeculationStatistics& statistics, std::uint64_t end_step, std::uint64_t max_window,
             bool is_in_place = false);

  // Replaces `steps` with those of the next batch, in ascending order: discarded steps, then new ones within `window`.
  // It is empty if nothing can start before a batch in flight ends.
  void select_steps(std::uint64_t window, std::uint64_t max_count, std::vector<std::uint64_t>& steps);
  // Writes this rank's input, one block for each of the selected `steps`. It skips the steps that exceed the
  // budget, or all while it is blocked, and all ranks then select those again.
  void fold_steps(std::span<const std::uint64_t> steps, std::byte* blocks);
  // Takes the result of the oldest batch in flight, and passes every step that is now validated to the applier.
  // It does not use `prefixes` and `totals` after it returns.
  void validate_steps(std::span<const std::uint64_t> steps, const std::byte* prefixes, const std::byte* totals);
  // Does that for the results that it has already. Call it after a verdict has completed the step that blocked them.
  void validate_scanned_steps();

  void prefetch_next_step() noexcept { prefetch<true>(&get_entry(applier_.get_next_step()), sizeof(Entry)); }

  // The steps in flight are those from the applier's next step up to this one.
  [[nodiscard]] std::uint64_t get_next_new_step() const noexcept { return next_new_step_; }
  // True if no step can be validated before a verdict. It is equal on all ranks if the totals' flags were.
  [[nodiscard]] bool is_blocked() const noexcept { return has_failed_ || !applier_.has_carry(); }
  [[nodiscard]] bool is_finished() const noexcept { return applier_.get_next_step() == end_step_; }

 private:
  enum class StepState : std::uint8_t { kScanning, kScanned, kDiscarded };

  struct Entry {
    StepProgram::Parameters parameters{};  // Null if get_parameters has thrown, or has yet to be called.
    StepState state = StepState::kScanning;
    bool has_true_parameters = false;
    // The blocks of the latest scan, or null. `total` remains as an estimate while the step is scanned again.
    const std::byte* prefix = nullptr;
    const std::byte* total = nullptr;
    AlignedBuffer retained_blocks;  // Holds both if the step was not validated as soon as they arrived.
    Status fold_error{};
  };

  Entry& get_entry(std::uint64_t step) noexcept { return entries_[step & (entries_.size() - 1)]; }
  [[nodiscard]] const std::byte* get_estimated_carry() const noexcept {
    return estimated_carry_ != nullptr ? estimated_carry_ : applier_.get_carry();
  }
  void predict_step(std::uint64_t step, Entry& entry);
  StepProgram::Parameters predict_parameters(std::uint64_t step, const std::byte* carry,
                                             const StepProgram::Parameters& candidate);
  bool are_equal(const StepProgram::Parameters& first, const StepProgram::Parameters& second);
  void set_parameters(Entry& entry, StepProgram::Parameters parameters);
  void discard_scan(Entry& entry);
  bool validate_next_step();
  void retain_blocks(Entry& entry);
  void update_predictions();

  StepProgram& program_;
  BlockOperator& operation_;
  StepApplier& applier_;
  WorkBudget& budget_;
  SpeculationStatistics& statistics_;
  std::uint64_t end_step_;
  std::uint64_t next_new_step_;
  std::uint64_t discarded_count_ = 0;
  bool has_failed_ = false;  // get_parameters has thrown on the true carry.
  bool is_in_place_;
  std::vector<Entry> entries_;                  // A ring whose size is a power of two.
  const std::byte* estimated_carry_ = nullptr;  // After the last step that has a total. Null for the true carry.
  std::uint64_t estimated_step_ = 0;            // The step that follows estimated_carry_.
  std::array<AlignedBuffer, 2> estimate_buffers_;
  std::vector<AlignedBuffer> free_blocks_;
};

}  // namespace rankscan::loop
