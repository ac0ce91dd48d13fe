#include "loop/batch_scanner.hpp"

#include "loop/step_failure.hpp"

namespace rankscan::loop {

BatchScanner::BatchScanner(Communicator& communicator, const BlockOperator& operation)
    : communicator_(communicator),
      operation_(operation),
      batch_{.operation = operation.get_view(), .concurrency = 2},
      max_batch_length_(communicator.find_max_batch_count(batch_)) {
  if (!is_fused()) {
    long_blocks_ = operation.allocate_blocks(2);
  }
}

[[gnu::hot]] Request BatchScanner::start_batch(std::uint64_t block_count, int concurrency,
                                               const InputWriter& write_input) {
  if (!is_fused()) {
    scan_long_block(write_input);
    return {};
  }
  batch_.count = block_count;
  batch_.concurrency = concurrency;
  return communicator_.start_batch(batch_, write_input);
}

[[gnu::hot]] BatchResult BatchScanner::wait_for_result(Request& request) const {
  if (!is_fused()) {
    return {long_blocks_.get(), long_blocks_.get() + operation_.get_block_bytes()};
  }
  const Provisional value = request.wait_provisional();
  value.status.throw_if_failed();
  return {value.prefix.empty() ? value.total.data() : value.prefix.data(), value.total.data()};
}

void BatchScanner::scan_long_block(const InputWriter& write_input) {
  std::byte* const input = long_blocks_.get();
  std::byte* const total = input + operation_.get_block_bytes();
  write_input({input, operation_.get_block_bytes()});
  BlockHeader& header = *new (total) BlockHeader(get_header(input));
  const auto header_operator = make_operator("step-header", BlockHeader{}, &BlockOperator::combine_headers);
  communicator_.all_reduce({&header, 1}, {&header, 1}, header_operator).throw_if_failed();
  if (!header.has_vector()) {
    return;
  }
  const Status status = communicator_.run({.collective = Collective::kExclusiveScanWithTotal,
                                           .count = operation_.get_element_count(),
                                           .input = operation_.get_vector(input),
                                           .prefix = operation_.get_vector(input),
                                           .total = operation_.get_vector(total),
                                           .operation = operation_.get_vector_operator()});
  if (status.code() == StatusCode::kOperatorFailed) {
    throw Error(convert_to_status(make_step_failure(header.step, StepPhase::kScan, 0, status)));
  }
  status.throw_if_failed();
}

}  // namespace rankscan::loop
