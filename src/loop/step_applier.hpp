// The sequential part of the loop on one rank: it advances the true carry, and applies validated steps in order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "loop/block_operator.hpp"
#include "loop/snapshot.hpp"
#include "loop/step_failure.hpp"
#include "loop/storage/output_store.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

// The latest accepted step stays pending, so that the caller can start the next batch before `apply` runs.
class StepApplier final : private StepOutput {
 public:
  // `store` is null without an output directory.
  StepApplier(StepProgram& program, const BlockOperator& operation, storage::OutputStore* store, int rank,
              const Snapshot& start);

  // The first step that has not been accepted, and the true carry before it.
  [[nodiscard]] std::uint64_t get_next_step() const noexcept { return next_step_; }
  [[nodiscard]] const std::byte* get_carry() const noexcept { return carry_.get(); }

  // Accepts the scan of the next step. Returns false, on all ranks, if the operator fails on the carry and `total`.
  // A failure of this rank alone only stops its calls of `apply`, so that all ranks keep making the same calls.
  [[nodiscard]] bool accept_step(const StepProgram::Parameters& parameters, const std::byte* prefix,
                                 const std::byte* total);
  void apply_pending_step();
  void prefetch_vectors() const noexcept {
    for (const AlignedBuffer* vector : {&carry_, &state_, &previous_carry_}) operation_.prefetch_vector(vector->get());
  }

  // The first step that has not been applied, and the carry before it.
  [[nodiscard]] std::uint64_t get_applied_step_count() const noexcept { return next_step_ - (is_pending_ ? 1 : 0); }
  [[nodiscard]] std::vector<std::byte> copy_applied_carry() const;
  // The parameters of the latest accepted step, or null.
  [[nodiscard]] const StepProgram::Parameters& get_latest_parameters() const noexcept { return parameters_; }
  // Both cover the steps that this object has applied.
  [[nodiscard]] std::uint64_t get_digest() const noexcept { return digest_; }
  [[nodiscard]] std::uint64_t get_output_bytes() const noexcept { return output_bytes_; }

  // Keeps the earliest failure.
  void record_failure(std::uint64_t step, StepPhase phase, const Status& cause);
  [[nodiscard]] const StepFailure& get_failure() const noexcept { return failure_; }

 private:
  [[nodiscard]] bool is_stored() const override { return is_stored_; }
  void append_bytes(std::span<const std::byte> bytes) override;
  void add_to_digest(std::uint64_t value) noexcept override { digest_ += value; }

  template <typename Function>
  bool run_phase(std::uint64_t step, StepPhase phase, Function&& function);
  void apply_step(std::uint64_t step);

  StepProgram& program_;
  const BlockOperator& operation_;
  storage::OutputStore* store_;
  int rank_;
  bool is_pending_ = false;
  bool is_stored_ = false;
  std::uint64_t next_step_;
  std::uint64_t digest_ = 0;
  std::uint64_t output_bytes_ = 0;
  StepProgram::Parameters parameters_;
  AlignedBuffer carry_;
  AlignedBuffer previous_carry_;
  AlignedBuffer state_;  // carry·prefix of the pending step.
  StepFailure failure_;
};

}  // namespace rankscan::loop
