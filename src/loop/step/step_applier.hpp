// Calls `apply` on one rank for the steps that its leader has accepted, in order.
//
// Accepting a step does not depend on applying it, so all ranks keep making the same calls. A step that this rank
// cannot apply yet, and all later ones, are its backlog. They stay in lane memory until agree_on_step_decision resolves
// it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "loop/lane/rank_state.hpp"
#include "loop/step/step_failure.hpp"
#include "loop/step/step_folder.hpp"
#include "storage/output_store.hpp"

namespace rankscan::loop {

class StepApplier final : private RangeOutput {
 public:
  // `store` is null without an output directory.
  StepApplier(RankState& state, const StepFolder& folder, storage::OutputStore* store, std::uint64_t first_step)
      : state_(state), folder_(folder), store_(store), next_step_(first_step) {}

  // Applies the steps before end_step, which are accepted, as far as it can. The remaining steps are the backlog.
  void apply_steps(std::uint64_t end_step);

  [[nodiscard]] bool has_backlog() const noexcept { return backlog_cause_ != BacklogCause::kNone; }
  [[nodiscard]] bool needs_step_decision() const noexcept { return has_backlog() || failure_ != nullptr; }
  // True if only the budget has kept the backlog's first step from being applied.
  [[nodiscard]] bool can_apply_backlog() const noexcept { return backlog_cause_ == BacklogCause::kBudget; }

  [[nodiscard]] std::uint64_t get_applied_step_count() const noexcept { return next_step_; }
  // Both cover the steps that this object has applied.
  [[nodiscard]] std::uint64_t get_digest() const noexcept { return digest_; }
  // In units of the rank's memory scale, because the limits on output are those of one partition.
  [[nodiscard]] std::uint64_t get_output_bytes() const noexcept { return output_bytes_ / memory_scale_; }

  // Keeps the earliest failure. No `apply` that follows it in the sequential loop is called afterwards.
  void record_failure(const StepFailure& failure);
  void record_failure(std::uint64_t step, StepPhase phase, const Status& cause);
  // The recorded failure, or a provisional one if this rank lacks its state of an earlier step.
  [[nodiscard]] StepFailure find_first_failure() const;
  // Supplies the dense state of `step`, if that is the next one. It is null if it is unknown. An in-place `apply` must
  // leave a state with `successor_hash`, if that is known.
  void complete_step(std::uint64_t step, AlignedBuffer state, std::optional<Hash128> successor_hash);

 private:
  enum class BacklogCause : std::uint8_t { kNone, kBudget, kNoState, kLowerRank, kFailure };

  [[nodiscard]] bool is_stored() const override { return is_stored_; }
  void append_bytes(std::span<const std::byte> bytes) override { append_output(bytes, false); }
  void append_input(std::span<const std::byte> input) override { append_output(input, true); }
  [[nodiscard]] PartitionGroup get_group() const override {
    return store_ != nullptr ? store_->get_group(partition_index_) : PartitionGroup();
  }
  void add_to_digest(std::uint64_t value) noexcept override { digest_ += value; }
  void select_partition(std::size_t index) override;

  void append_output(std::span<const std::byte> bytes, bool is_input);
  BacklogCause apply_next_step();
  bool restore_true_parameters(const AcceptedStep& accepted);
  [[nodiscard]] const void* get_parameters() const noexcept;

  RankState& state_;
  const StepFolder& folder_;
  storage::OutputStore* store_;
  BacklogCause backlog_cause_ = BacklogCause::kNone;
  StepPhase failed_phase_ = StepPhase::kScan;  // With kNoState.
  bool is_stored_ = false;
  std::uint32_t memory_scale_ = state_.partitions.get_map().get_memory_scale();
  std::size_t partition_index_ = 0;
  std::uint64_t next_step_;
  std::uint64_t digest_ = 0;
  std::uint64_t output_bytes_ = 0;
  // These three belong to the next step, or are empty.
  StepProgram::Parameters true_parameters_;
  AlignedBuffer sequential_state_;
  std::optional<Hash128> successor_hash_;
  std::unique_ptr<StepFailure> failure_;  // Null, or final. Its message stays out of the working set.
};

}  // namespace rankscan::loop
