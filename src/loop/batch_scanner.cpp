#include "loop/batch_scanner.hpp"

#include <algorithm>
#include <cstring>

#include "base/assert.hpp"

namespace rankscan::loop {

BatchScanner::BatchScanner(Communicator& communicator, const BlockOperator& operation, WorkBudget& budget)
    : communicator_(communicator),
      operation_(operation),
      budget_(budget),
      lockstep_batch_{.operation = operation.get_view(), .count = 1},
      max_batch_length_(communicator.find_max_batch_count({.operation = operation.get_view(), .concurrency = 2})) {
  lockstep_batch_.operation.can_fail = false;
  if (!is_fused()) {
    long_blocks_ = operation.allocate_blocks(2);
  }
}

[[gnu::hot]] Request BatchScanner::start_batch(std::uint64_t block_count, int concurrency,
                                               const InputWriter& write_input) {
  RANKSCAN_ASSERT(is_fused());
  Batch batch{.operation = operation_.get_view(), .count = block_count, .concurrency = concurrency};
  batch.operation.apply = &combine_blocks;
  batch.operation.context = this;
  return communicator_.start_batch(batch, write_input);
}

[[gnu::hot]] Request BatchScanner::start_lockstep_batch(const InputWriter& write_input) {
  if (!is_fused()) {
    scan_long_block(write_input);
    return {};
  }
  return communicator_.start_batch(lockstep_batch_, write_input);
}

// The block operator, with checks of the budget in between.
[[gnu::hot]] void BatchScanner::combine_blocks(const void* context, const void* lower, const void* upper, void* result,
                                               std::size_t block_count) {
  const auto& self = *static_cast<const BatchScanner*>(context);
  for (std::size_t index = 0; index < block_count; index += WorkBudget::kOperationsPerCheck) {
    const std::size_t offset = index * self.operation_.get_block_bytes();
    const auto count =
        static_cast<std::uint32_t>(std::min<std::size_t>(block_count - index, WorkBudget::kOperationsPerCheck));
    self.budget_.count_operations(count);
    BlockOperator::combine_blocks(&self.operation_, static_cast<const std::byte*>(lower) + offset,
                                  static_cast<const std::byte*>(upper) + offset,
                                  static_cast<std::byte*>(result) + offset, count);
  }
}

[[gnu::hot]] BatchResult BatchScanner::wait_for_result(Request& request) const {
  if (!is_fused()) {
    return {long_blocks_.get(), long_blocks_.get() + operation_.get_block_bytes()};
  }
  const Provisional value = request.wait_provisional();
  value.status.throw_if_failed();
  return {value.prefix.empty() ? value.total.data() : value.prefix.data(), value.total.data()};
}

// The headers are combined after the vectors, so that all ranks learn of an exception in any partial result.
void BatchScanner::scan_long_block(const InputWriter& write_input) {
  std::byte* const input = long_blocks_.get();
  std::byte* const total = input + operation_.get_block_bytes();
  write_input({input, operation_.get_block_bytes()});
  BlockHeader& header = *new (total) BlockHeader(get_header(input));
  if (!header.has_vector()) {
    operation_.initialize_block(header.step, input);
  }
  OperatorView view = operation_.get_vector_operator();
  if (view.can_fail) {
    view.apply = &combine_segments;
    view.context = this;
    view.is_equal = nullptr;  // After an exception, the results do depend on the parenthesisation.
  }
  communicator_
      .run({.collective = Collective::kExclusiveScanWithTotal,
            .count = operation_.get_element_count(),
            .input = operation_.get_vector(input),
            .prefix = operation_.get_vector(input),
            .total = operation_.get_vector(total),
            .operation = view})
      .throw_if_failed();
  const auto header_operator = make_operator("step-header", BlockHeader{}, &BlockOperator::combine_headers);
  communicator_.all_reduce({&header, 1}, {&header, 1}, header_operator).throw_if_failed();
}

// A segment has no header, so an exception sets the flag of this rank's total. The scan continues with valid elements
// in place of the result, and all its results are then discarded.
void BatchScanner::combine_segments(const void* context, const void* lower, const void* upper, void* result,
                                    std::size_t element_count) {
  const auto& self = *static_cast<const BatchScanner*>(context);
  const OperatorView& view = self.operation_.get_vector_operator();
  try {
    view.apply(view.context, lower, upper, result, element_count);
  } catch (...) {
    BlockHeader& header = get_header(self.long_blocks_.get() + self.operation_.get_block_bytes());
    header.has_operator_failed = true;
    self.operation_.record_current_exception(header.step);
    std::memcpy(result, lower, element_count * view.element_bytes);
  }
}

}  // namespace rankscan::loop
