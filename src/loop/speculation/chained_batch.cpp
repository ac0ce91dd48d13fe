#include "loop/speculation/chained_batch.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"

namespace rankscan::loop {

ChainedBatch::ChainedBatch(RankState& state, StepApplier& applier, Speculator& speculator, TrueCarry& carry,
                           std::span<const std::uint64_t> steps)
    : operation_(state.operation),
      budget_(state.budget),
      verifier_(state.verifier),
      applier_(applier),
      speculator_(speculator),
      carry_(carry),
      first_step_(steps.front()),
      step_count_(steps.size()) {
  RANKSCAN_ASSERT(steps.back() + 1 == first_step_ + step_count_);
}

// All summaries have step 0, so that the block operator combines them.
void ChainedBatch::summarize_slice(const Slice& slice, std::byte* summary) {
  const AlignedBuffer scratch = slice.element_count > 2 ? operation_.allocate_blocks(1) : AlignedBuffer();
  const std::byte* product = slice.totals;
  bool has_product = get_header(product).has_vector();
  for (std::size_t index = 1; index < slice.element_count && has_product; ++index) {
    const std::byte* const total = get_block(slice.totals, index);
    std::byte* const result = (slice.element_count - index) % 2 == 1 ? summary : scratch.get();
    budget_.count_operations();
    has_product = get_header(total).has_vector() && try_speculatively([&] {
                    operation_.combine_elements(std::exchange(product, result), total, result);
                  });
  }
  if (!has_product) {
    new (summary) BlockHeader{.has_operator_failed = true};
    return;
  }
  if (product != summary) operation_.copy_block(product, summary);
  get_header(summary).step = 0;
}

void ChainedBatch::resolve_slice(const Slice& slice, const std::byte* preceding, std::byte* carries,
                                 std::byte* reports) {
  RANKSCAN_ASSERT(slice.first_element + slice.element_count <= step_count_);
  slice_carries_ = {.first_step = first_step_ + slice.first_element};
  const bool is_continued = follows_accepted_steps() && chain_carries(slice, preceding);
  for (std::size_t index = 0; index < slice.element_count; ++index) {
    const std::byte* const total = get_block(slice.totals, index);
    BlockHeader& report = *new (get_block(reports, index)) BlockHeader(get_header(total));
    report.form = BlockForm::kHeaderOnly;
    report.sparse_count = 0;
    report.is_validated = index < slice_carries_.step_count;
    if (report.is_validated) {
      operation_.restrict_block(get_block(slice_carries_.blocks.get(), index), total, get_block(carries, index));
    } else {
      new (get_block(carries, index)) BlockHeader{.step = report.step, .form = BlockForm::kHeaderOnly};
    }
  }
  if (is_continued || slice_carries_.step_count == 0) return;
  std::byte* const last_report = get_block(reports, slice_carries_.step_count - 1);
  get_header(last_report).form = BlockForm::kDense;
  get_header(last_report).is_state = true;
  std::copy_n(operation_.get_vector(get_block(slice_carries_.blocks.get(), slice_carries_.step_count)),
              operation_.get_vector_bytes(), operation_.get_vector(last_report));
  get_header(last_report).next_carry_keeps_parameters = does_carry_keep_parameters(last_report);
}

// Only owners validate predictions, so parameters that change on some leaders alone would go unnoticed. Every leader
// therefore repeats this comparison on the one carry that it receives.
bool ChainedBatch::does_carry_keep_parameters(const std::byte* report) {
  return speculator_.is_prediction_true(get_header(report).step, operation_.get_vector(report));
}

// Validates the slice's steps in order. Returns true if it has validated all, and a step with true parameters follows.
bool ChainedBatch::chain_carries(const Slice& slice, const std::byte* preceding) {
  if (preceding != nullptr && !get_header(preceding).has_vector()) return false;
  slice_carries_.blocks = operation_.allocate_blocks(slice.element_count + 1);
  std::uint64_t step = slice_carries_.first_step;
  std::byte* carry = slice_carries_.blocks.get();
  if (!try_speculatively([&] { operation_.seed_state(step, carry_.get_vector().data(), preceding, nullptr, carry); })) {
    return false;
  }
  for (; step < first_step_ + step_count_ && speculator_.is_prediction_true(step, operation_.get_vector(carry));
       ++slice_carries_.step_count) {
    if (slice_carries_.step_count == slice.element_count) return true;
    const std::byte* const total = get_block(slice.totals, slice_carries_.step_count);
    std::byte* const next_carry = get_block(carry, 1);
    budget_.count_operations();
    if (!get_header(total).has_vector() ||
        !try_speculatively([&] { operation_.combine_elements(carry, total, next_carry); })) {
      return false;
    }
    carry_digests_.push_back(verifier_.describe_next_carry(total, operation_.get_vector(next_carry)));
    carry = next_carry;
    get_header(carry).step = ++step;
  }
  return false;
}

void ChainedBatch::restrict_prefixes(const std::byte* prefixes, const std::byte* inputs, std::byte* results,
                                     std::size_t element_count) const {
  for (std::size_t index = 0; index < element_count; ++index) {
    operation_.restrict_block(get_block(prefixes, index), get_block(inputs, index), get_block(results, index));
  }
}

ChainedBatch::Outcome ChainedBatch::read_reports(const std::byte* reports) {
  if (!follows_accepted_steps()) return {};
  std::size_t accepted_count = 0;
  std::size_t index = 0;
  for (; index < step_count_ && get_header(get_block(reports, index)).is_validated; ++index) {
    if (get_header(get_block(reports, index)).is_state) accepted_count = index + 1;
  }
  const std::uint64_t end_step = first_step_ + accepted_count;
  if (accepted_count > 0) {
    const std::byte* const report = get_block(reports, accepted_count - 1);
    if (get_header(report).next_carry_keeps_parameters != does_carry_keep_parameters(report)) {
      applier_.record_failure(make_divergence_failure(first_step_, end_step));
    }
  }
  if (slice_carries_.step_count > 0 && slice_carries_.first_step < end_step) {
    slice_carries_.step_count = std::min(slice_carries_.step_count, end_step - slice_carries_.first_step);
    record_slice(end_step);
    carry_.retain_slice(std::move(slice_carries_));
  }
  return {accepted_count, index < step_count_ && !get_header(get_block(reports, index)).is_fold_skipped};
}

// The batch's first carry is this leader's own, and all leaders receive its last. Each carry between two slices has
// been computed twice.
void ChainedBatch::record_slice(std::uint64_t end_step) {
  const auto& [first_step, step_count, blocks] = slice_carries_;
  for (std::uint64_t index = 0; index < step_count; ++index) {
    verifier_.record_chained_carry(first_step + index, std::move(carry_digests_[index]));
  }
  for (const std::uint64_t index : {std::uint64_t{0}, step_count}) {
    if (first_step + index == first_step_ || first_step + index == end_step) continue;
    const Hash128 hash = verifier_.hash_carry(operation_.get_vector(get_block(blocks.get(), index)));
    verifier_.record_slice_boundary(first_step + index, hash, /*is_slice_start=*/index == 0);
  }
}

}  // namespace rankscan::loop
