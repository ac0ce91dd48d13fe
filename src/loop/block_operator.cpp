#include "loop/block_operator.hpp"

#include <algorithm>
#include <cstring>

#include "loop/exception_status.hpp"

namespace rankscan::loop {
namespace {

constexpr std::size_t kMinAlignment = 64;
// Copies of a constant size are inlined, so that a step touches no page of the C library.
constexpr std::size_t kInlineCopyBytes = 64;
static_assert(sizeof(BlockHeader) <= kMinAlignment);

}  // namespace

BlockOperator::BlockOperator(const OperatorView& operation, std::size_t vector_bytes)
    : operation_(operation),
      element_count_(vector_bytes / operation.element_bytes),
      vector_bytes_(vector_bytes),
      alignment_(std::max(kMinAlignment, operation.element_alignment)),
      block_bytes_(alignment_ + (vector_bytes + alignment_ - 1) / alignment_ * alignment_) {}

OperatorView BlockOperator::get_view() const noexcept {
  return {.name = operation_.name,
          .apply = &combine_blocks,
          .context = this,
          .element_bytes = block_bytes_,
          .element_alignment = alignment_,
          .can_fail = operation_.can_fail,
          .is_exact = operation_.is_exact,
          .is_element_wise = true};
}

[[gnu::hot]] void BlockOperator::initialize_block(std::uint64_t step, std::byte* block) const noexcept {
  new (block) BlockHeader{.step = step};
  std::byte* const vector = get_vector(block);
  const std::size_t element_bytes = operation_.element_bytes;
  const auto* const identity = static_cast<const std::byte*>(operation_.identity);
  if (identity == nullptr) {
    std::memset(vector, 0, vector_bytes_);
  } else if (element_bytes % kInlineCopyBytes == 0) {
    for (std::byte *element = vector, *end = vector + vector_bytes_; element < end; element += element_bytes) {
      for (std::size_t offset = 0; offset < element_bytes; offset += kInlineCopyBytes) {
        std::memcpy(element + offset, identity + offset, kInlineCopyBytes);
      }
    }
  } else {
    std::memcpy(vector, identity, element_bytes);
    for (std::size_t filled_bytes = element_bytes; filled_bytes < vector_bytes_; filled_bytes *= 2) {
      std::memcpy(vector + filled_bytes, vector, std::min(filled_bytes, vector_bytes_ - filled_bytes));
    }
  }
}

[[gnu::hot]] BlockHeader BlockOperator::combine_headers(const BlockHeader& lower, const BlockHeader& upper) noexcept {
  return {.step = lower.step,
          .is_fold_skipped = lower.is_fold_skipped || upper.is_fold_skipped,
          .has_fold_failed = lower.has_fold_failed || upper.has_fold_failed,
          .has_operator_failed = lower.has_operator_failed || upper.has_operator_failed,
          .has_step_mismatch = lower.has_step_mismatch || upper.has_step_mismatch || lower.step != upper.step,
          .signals = {.time_ns = lower.signals.time_ns,
                      .digest = lower.signals.digest + upper.signals.digest,
                      .storage_signals = lower.signals.storage_signals + upper.signals.storage_signals,
                      .output_bytes = std::max(lower.signals.output_bytes, upper.signals.output_bytes),
                      .window_limit = std::min(lower.signals.window_limit, upper.signals.window_limit),
                      .must_halt = lower.signals.must_halt || upper.signals.must_halt,
                      .needs_verdict = lower.signals.needs_verdict || upper.signals.needs_verdict}};
}

[[gnu::hot]] void BlockOperator::combine_blocks(const void* context, const void* lower, const void* upper, void* result,
                                                std::size_t block_count) {
  const auto& self = *static_cast<const BlockOperator*>(context);
  for (std::size_t offset = 0; offset < block_count * self.block_bytes_; offset += self.block_bytes_) {
    const std::byte* lower_block = static_cast<const std::byte*>(lower) + offset;
    const std::byte* upper_block = static_cast<const std::byte*>(upper) + offset;
    std::byte* result_block = static_cast<std::byte*>(result) + offset;
    auto* header = new (result_block) BlockHeader(combine_headers(get_header(lower_block), get_header(upper_block)));
    if (!header->has_vector()) {
      continue;
    }
    try {
      self.combine_vectors(self.get_vector(lower_block), self.get_vector(upper_block), self.get_vector(result_block));
    } catch (...) {
      header->has_operator_failed = true;
      self.record_current_exception(header->step);
    }
  }
}

void BlockOperator::record_current_exception(std::uint64_t step) const {
  const Status error = convert_current_exception(StatusCode::kOperatorFailed);
  // Another rank may compute the same total and succeed.
  if (error.code() == StatusCode::kResourceExhausted) throw Error(error);
  if (!operation_.is_exact) errors_.try_emplace(step, error);
}

Status BlockOperator::find_error(std::uint64_t step) const {
  const auto position = errors_.find(step);
  return position == errors_.end() ? Status() : position->second;
}

}  // namespace rankscan::loop
