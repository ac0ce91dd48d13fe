// The sequential part of the loop on one rank: it advances the true carry, and applies validated steps in order.
//
// Accepting a step does not depend on applying it, so all ranks keep making the same calls. A step that this rank
// cannot apply yet, and all later ones, wait in a backlog until agree_on_verdict resolves it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <span>

#include "loop/block_operator.hpp"
#include "loop/snapshot.hpp"
#include "loop/step_failure.hpp"
#include "loop/storage/output_store.hpp"
#include "loop/work_budget.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

// The latest accepted step stays pending, so that the caller can start the next batch before `apply` runs.
class StepApplier final : private StepOutput {
 public:
  // `store` is null without an output directory.
  StepApplier(StepProgram& program, const BlockOperator& operation, WorkBudget& budget, storage::OutputStore* store,
              int rank, const Snapshot& start);

  // The first step that has not been accepted, and the true carry before it.
  [[nodiscard]] std::uint64_t get_next_step() const noexcept { return next_step_; }
  [[nodiscard]] bool has_carry() const noexcept { return has_carry_; }
  [[nodiscard]] const std::byte* get_carry() const noexcept { return carry_.get(); }

  // Accepts the blocks of the next step's scan, whose parameters are the true ones. Requires has_carry(). After an
  // exception in the scan or here, the step is incomplete: it lacks this rank's state, or the next carry, or both.
  void accept_step(const StepProgram::Parameters& parameters, const std::byte* prefix, const std::byte* total);
  // Applies the backlog and the pending step, as far as it can. The remaining steps are the new backlog.
  void apply_pending_steps();
  void prefetch_vectors() const noexcept {
    for (const AlignedBuffer* vector : {&carry_, &latest_.state, &latest_.carry}) {
      operation_.prefetch_vector(vector->get());
    }
  }

  [[nodiscard]] bool has_backlog() const noexcept { return !backlog_.empty(); }
  // True if only the budget has kept the backlog's first step from being applied.
  [[nodiscard]] bool can_apply_backlog() const noexcept { return has_backlog() && can_apply(backlog_.front()); }

  // The first step that has not been applied, and the carry before it. They are equal on all ranks without a backlog.
  [[nodiscard]] std::uint64_t get_applied_step_count() const noexcept {
    return next_step_ - backlog_.size() - (is_pending_ ? 1 : 0);
  }
  [[nodiscard]] std::vector<std::byte> copy_applied_carry() const;
  // The parameters of the latest accepted step, or null.
  [[nodiscard]] const StepProgram::Parameters& get_latest_parameters() const noexcept { return latest_.parameters; }
  // Both cover the steps that this object has applied.
  [[nodiscard]] std::uint64_t get_digest() const noexcept { return digest_; }
  [[nodiscard]] std::uint64_t get_output_bytes() const noexcept { return output_bytes_; }

  // Keeps the earliest failure. No `apply` that follows it in the sequential loop is called afterwards.
  void record_failure(const StepFailure& failure);
  void record_failure(std::uint64_t step, StepPhase phase, const Status& cause);
  // The recorded failure, or a provisional one for an earlier incomplete step. In that case copy_applied_carry() is the
  // carry before the incomplete step. Call it after apply_pending_steps(), unless can_apply_backlog().
  [[nodiscard]] StepFailure find_first_failure() const;
  // Supplies what the job's first incomplete step lacks on this rank, if anything. A null vector is unknown.
  void complete_step(std::uint64_t step, const std::byte* state, const std::byte* next_carry);

 private:
  struct AcceptedStep {
    std::uint64_t step = 0;
    StepProgram::Parameters parameters{};
    AlignedBuffer carry;  // Before the step.
    AlignedBuffer state;  // carry·prefix.
    bool has_state = false;
    bool has_new_parameters = false;
    StepPhase failed_phase = StepPhase::kScan;  // The reason why it has no state.
  };

  [[nodiscard]] bool is_stored() const override { return is_stored_; }
  void append_bytes(std::span<const std::byte> bytes) override;
  void add_to_digest(std::uint64_t value) noexcept override { digest_ += value; }

  bool combine_with_carry(StepPhase phase, const std::byte* block, std::byte* result);
  [[nodiscard]] bool can_apply(const AcceptedStep& accepted) const noexcept;
  bool try_apply(AcceptedStep& accepted);
  void apply_backlog();
  void move_to_backlog();

  StepProgram& program_;
  const BlockOperator& operation_;
  WorkBudget& budget_;
  storage::OutputStore* store_;
  int rank_;
  bool has_carry_ = true;  // If false, carry_ is still the carry before the latest step.
  bool is_pending_ = false;
  bool is_stored_ = false;
  std::uint64_t next_step_;
  std::uint64_t digest_ = 0;
  std::uint64_t output_bytes_ = 0;
  AlignedBuffer carry_;
  AcceptedStep latest_;
  std::list<AcceptedStep> backlog_;       // Consecutive steps, which precede the pending one.
  std::unique_ptr<StepFailure> failure_;  // Null, or final. Its message stays out of the working set.
};

}  // namespace rankscan::loop
