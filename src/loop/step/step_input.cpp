#include "loop/step/step_input.hpp"

#include <algorithm>
#include <string>

#include "loop/step/work_budget.hpp"
#include "rankscan/recovery.hpp"
#include "storage/output_store.hpp"

namespace rankscan::loop {

StepInput::StepInput(const DataSet& input, std::uint32_t range_length, std::chrono::nanoseconds timeout)
    : reader_(input.make_reader({.partition_count = range_length, .is_lockstep = true})), timeout_(timeout) {}

[[gnu::hot]] std::span<const std::byte> StepInput::read_cell(std::uint64_t step, std::uint64_t partition) {
  std::optional<std::span<const std::byte>> cell = reader_.try_read(step, partition, {});
  if (cell) [[likely]] {
    return *cell;
  }
  const auto now = std::chrono::steady_clock::now();
  if (!deadline_) {
    deadline_ = now + (may_skip_ ? storage::get_max_blocking_time(timeout_) : std::min(timeout_, kMaxEffectiveTimeout));
  }
  cell = reader_.try_read(step, partition, std::max<std::chrono::nanoseconds>(*deadline_ - now, {}));
  if (cell) return *cell;
  const std::string cause = reader_.describe_unreachable_cell();
  if (cause.empty() && may_skip_) throw InputPending();
  throw RecoveryRequest(cause.empty() ? "the transfer of the cell has exceeded the timeout" : cause);
}

}  // namespace rankscan::loop
