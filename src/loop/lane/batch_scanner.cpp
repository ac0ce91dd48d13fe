#include "loop/lane/batch_scanner.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/assert.hpp"
#include "loop/lane/whole_vector_scan.hpp"

namespace rankscan::loop {

using detail::BatchScope;

BatchLayout choose_batch_layout(Communicator& communicator, const BlockOperator& operation, const PartitionMap& map) {
  const detail::Lane lane(communicator);
  const BlockCodec codec(operation);
  Batch batch{.operation = operation.get_view(), .concurrency = kMaxBatchesInFlight};
  BatchLayout layout{.can_scan_blocks = communicator.find_max_batch_count(batch) > 0};
  // A leader that combined long dense vectors alone would lose the pipelining of ordinary calls.
  if (operation.has_variable_blocks() ||
      (layout.can_scan_blocks && (lane.get_geometry().max_rank_count > 1 || map.get_max_range_length() > 1))) {
    layout.scope = batch.operation.is_exact ? BatchScope::kLane : BatchScope::kLedRanks;
  }
  batch.format = &codec;
  layout.max_batch_length = lane.find_max_batch_count(batch, layout.scope);
  if (layout.max_batch_length == 0) layout.scope = BatchScope::kRanks;
  layout.rank_index = layout.scope == BatchScope::kRanks ? 0 : lane.get_geometry().rank_index;
  return layout;
}

BatchScanner::BatchScanner(Communicator& communicator, const BlockOperator& operation, WorkBudget& budget,
                           const PartitionMap& map)
    : communicator_(communicator),
      operation_(operation),
      budget_(budget),
      map_(map),
      lane_(communicator),
      view_(operation.get_view()),
      layout_(choose_batch_layout(communicator, operation, map)) {
  if (!is_fused()) long_blocks_ = operation.allocate_blocks(2);
  prefixes_.resize(layout_.scope == BatchScope::kLedRanks && lane_.is_leader() ? lane_.get_geometry().rank_count : 1,
                   long_blocks_.get());
}

[[gnu::hot]] Request BatchScanner::start_batch(const Turn& turn, const InputWriter& write_input) {
  if (!is_fused()) {
    RANKSCAN_ASSERT(turn.is_lockstep);
    scan_long_block(write_input);
    return {};
  }
  Batch batch = make_batch(turn.fold_count, turn.concurrency);
  if (turn.is_lockstep) {
    batch.operation.can_fail = false;
  } else {
    batch.operation.apply = &combine_blocks;
    batch.operation.context = this;
    sampler_.request_sample();
  }
  return lane_.start_batch(batch, layout_.scope, write_input, turn.planning, std::exchange(next_chain_, nullptr));
}

[[gnu::hot]] Batch BatchScanner::make_batch(std::uint64_t step_count, int concurrency) const {
  return {.operation = view_, .count = step_count, .concurrency = concurrency, .format = &codec_};
}

bool BatchScanner::should_chain(std::uint64_t step_count, int concurrency, detail::BatchPlanning planning) const {
  return operation_.get_vector_operator().is_exact &&
         lane_.should_chain(make_batch(step_count, concurrency), layout_.scope, planning);
}

// The block operator, with checks of the budget in between.
[[gnu::hot]] void BatchScanner::combine_blocks(const void* context, const void* lower, const void* upper, void* result,
                                               std::size_t block_count) {
  const auto& self = *static_cast<const BatchScanner*>(context);
  std::size_t index = 0;
  for (; index < block_count && self.sampler_.needs_sample(); ++index) {
    const std::size_t offset = index * self.operation_.get_block_bytes();
    self.budget_.count_operations();
    self.sampler_.combine_block(static_cast<const std::byte*>(lower) + offset,
                                static_cast<const std::byte*>(upper) + offset,
                                static_cast<std::byte*>(result) + offset);
  }
  for (; index < block_count; index += WorkBudget::kOperationsPerCheck) {
    const std::size_t offset = index * self.operation_.get_block_bytes();
    const auto count =
        static_cast<std::uint32_t>(std::min<std::size_t>(block_count - index, WorkBudget::kOperationsPerCheck));
    self.budget_.count_operations(count);
    BlockOperator::combine_blocks(&self.operation_, static_cast<const std::byte*>(lower) + offset,
                                  static_cast<const std::byte*>(upper) + offset,
                                  static_cast<std::byte*>(result) + offset, count);
  }
}

[[gnu::hot]] BatchResult BatchScanner::wait_for_result(Request& request) {
  if (!is_fused()) {
    return {prefixes_, long_blocks_.get() + operation_.get_block_bytes()};
  }
  const Provisional value = request.wait_provisional();
  value.status.throw_if_failed();
  prefixes_.front() = value.prefix.data();
  for (int index = 1; index < std::ssize(prefixes_); ++index) {
    prefixes_[index] = lane_.get_rank_prefix(request, index).data();
  }
  return {prefixes_, value.total.data()};
}

// The headers are combined after the vectors, so that all ranks learn of an exception in any partial result.
void BatchScanner::scan_long_block(const InputWriter& write_input) {
  std::byte* const input = long_blocks_.get();
  std::byte* const total = input + operation_.get_block_bytes();
  write_input({input, operation_.get_block_bytes()});
  BlockHeader& header = *new (total) BlockHeader(get_header(input));
  if (!header.has_vector()) operation_.initialize_block(header.step, input);
  if (operation_.has_tree_nodes()) {
    scan_tree_nodes(communicator_, operation_, map_, input, total);
  } else {
    scan_long_vector(input, total);
  }
  const auto header_operator = make_operator("step-header", BlockHeader{}, &BlockOperator::combine_headers);
  BlockHeader flags = header;
  communicator_.all_reduce({&flags, 1}, {&flags, 1}, header_operator).throw_if_failed();
  flags.form = header.form;
  flags.sparse_count = header.sparse_count;
  header = flags;
}

void BatchScanner::scan_long_vector(std::byte* input, std::byte* total) {
  OperatorView view = operation_.get_vector_operator();
  if (view.can_fail) {
    view.apply = &combine_segments;
    view.context = this;
  }
  view.is_equal = nullptr;  // The loop verifies all results, and after an exception a sample would fail the call.
  if (!view.is_exact && !view.is_element_wise && operation_.get_vector_bytes() > kMaxSegmentBytes) {
    scan_whole_vectors(communicator_, view, operation_.get_element_count(), operation_.get_vector(input),
                       operation_.get_vector(total));
  } else {
    communicator_
        .run({.collective = Collective::kExclusiveScanWithTotal,
              .count = operation_.get_element_count(),
              .input = operation_.get_vector(input),
              .prefix = operation_.get_vector(input),
              .total = operation_.get_vector(total),
              .operation = view})
        .throw_if_failed();
  }
}

// A segment has no header, so an exception sets the flag of this rank's total. The scan continues with valid elements
// in place of the result, and all its results are then discarded.
void BatchScanner::combine_segments(const void* context, const void* lower, const void* upper, void* result,
                                    std::size_t element_count) {
  const auto& self = *static_cast<const BatchScanner*>(context);
  const OperatorView& view = self.operation_.get_vector_operator();
  BlockHeader& header = get_header(self.long_blocks_.get() + self.operation_.get_block_bytes());
  try {
    view.apply(view.context, lower, upper, result, element_count);
  } catch (...) {
    header.has_operator_failed = true;
    self.operation_.record_current_exception(header.step);
    std::memcpy(result, lower, element_count * view.element_bytes);
  }
}

}  // namespace rankscan::loop
