// The carry after the accepted steps, and the earlier carries that a step decision can need. Only a lane's leader has
// them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "loop/block/block_operator.hpp"
#include "loop/recovery/snapshot.hpp"
#include "loop/step/step_applier.hpp"

namespace rankscan::loop {

// Consecutive steps of a chained batch. Only the owner of their slice has their carries.
struct SliceCarries {
  std::uint64_t first_step = 0;
  std::uint64_t step_count = 0;
  AlignedBuffer blocks{};  // The carry before each step, and that after the last, with all elements.
};

class TrueCarry {
 public:
  // Failures are recorded in `applier`.
  TrueCarry(const BlockOperator& operation, StepApplier& applier, const Snapshot& start);

  // The first step that has not been accepted.
  [[nodiscard]] std::uint64_t get_next_step() const noexcept { return next_step_; }
  // If false, the vector is still the carry before the latest step.
  [[nodiscard]] bool is_known() const noexcept { return is_known_; }
  [[nodiscard]] std::span<const std::byte> get_vector() const noexcept {
    return {vector_.get(), operation_.get_vector_bytes()};
  }

  // Passes the next step. Requires is_known(). The step is incomplete if a rank of the lane lacks its state.
  // After the report of a chained step, the vector is undefined until a report that holds the next carry.
  void add_total(const std::byte* total, bool is_complete);
  // Any rank can find a chained step incomplete, so its carries stay until all ranks have applied it. Without a
  // backlog, a rank has applied all but the last of `accepted_step_count` steps.
  void retain_slice(SliceCarries slice) { slices_.push_back(std::move(slice)); }
  void release_slices(std::uint64_t accepted_step_count);

  // The carry before `step`, if that is incomplete or in a retained slice, or its successor is unknown. Otherwise null.
  [[nodiscard]] const std::byte* find_carry(std::uint64_t step) const;
  // Takes the vector that `step` gave rank after rank.
  void complete_step(std::uint64_t step, const std::byte* next_carry);

 private:
  bool try_advance(const std::byte* total);
  [[nodiscard]] const std::byte* find_slice_block(std::uint64_t step) const;

  const BlockOperator& operation_;
  StepApplier& applier_;
  bool is_known_ = true;
  std::uint64_t next_step_;
  AlignedBuffer vector_;
  AlignedBuffer spare_vector_;
  std::map<std::uint64_t, AlignedBuffer> incomplete_steps_;  // The carry before each.
  std::vector<SliceCarries> slices_;
};

}  // namespace rankscan::loop
