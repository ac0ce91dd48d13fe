#include "loop/speculation/true_carry.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"

namespace rankscan::loop {

TrueCarry::TrueCarry(const BlockOperator& operation, StepApplier& applier, const Snapshot& start)
    : operation_(operation), applier_(applier), next_step_(start.step) {
  RANKSCAN_ASSERT(start.carry.size() == operation.get_vector_bytes());
  vector_ = operation.copy_vector(start.carry.data());
}

[[gnu::hot]] void TrueCarry::add_total(const std::byte* total, bool is_complete) {
  RANKSCAN_ASSERT(is_known_ && get_header(total).step == next_step_);
  if (get_header(total).is_validated) {
    if (get_header(total).is_state) operation_.advance_carry(vector_.get(), total);
  } else if (is_complete) [[likely]] {
    is_known_ = try_advance(total);
  } else {
    incomplete_steps_[next_step_] = operation_.copy_vector(vector_.get());
    is_known_ = get_header(total).has_vector() && try_advance(total);
  }
  ++next_step_;
}

// Returns false if the operator throws. That is final only for a rounding operator, which has one parenthesisation.
[[gnu::hot]] bool TrueCarry::try_advance(const std::byte* total) {
  try {
    if (get_header(total).form == BlockForm::kDense) {
      // Exchanging two vectors saves the copy with which advance_carry keeps the carry intact.
      if (spare_vector_ == nullptr) spare_vector_ = operation_.allocate_vector();
      operation_.combine_vectors(vector_.get(), operation_.get_vector(total), spare_vector_.get());
      vector_.swap(spare_vector_);
    } else {
      operation_.advance_carry(vector_.get(), total);
    }
    return true;
  } catch (...) {
    const Status error = convert_repeatable_exception();
    if (!operation_.get_vector_operator().is_exact) applier_.record_failure(next_step_, StepPhase::kCarry, error);
    return false;
  }
}

void TrueCarry::release_slices(std::uint64_t accepted_step_count) {
  std::erase_if(slices_,
                [&](const SliceCarries& slice) { return slice.first_step + slice.step_count < accepted_step_count; });
}

const std::byte* TrueCarry::find_slice_block(std::uint64_t step) const {
  for (const auto& [first_step, step_count, blocks] : slices_) {
    if (step - first_step < step_count) return blocks.get() + (step - first_step) * operation_.get_block_bytes();
  }
  return nullptr;
}

const std::byte* TrueCarry::find_carry(std::uint64_t step) const {
  if (const std::byte* const block = find_slice_block(step)) return operation_.get_vector(block);
  if (!is_known_ && step + 1 == next_step_) return vector_.get();
  const auto position = incomplete_steps_.find(step);
  return position == incomplete_steps_.end() ? nullptr : position->second.get();
}

void TrueCarry::complete_step(std::uint64_t step, const std::byte* next_carry) {
  incomplete_steps_.erase(step);
  if (!is_known_ && step + 1 == next_step_) {
    std::copy_n(next_carry, operation_.get_vector_bytes(), vector_.get());
    is_known_ = true;
  }
}

}  // namespace rankscan::loop
