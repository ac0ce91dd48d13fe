#include "loop/step/step_input.hpp"

#include <algorithm>
#include <string>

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
  const bool may_skip = fold_budget_ != nullptr;
  while (true) {
    const auto now = std::chrono::steady_clock::now();
    if (!deadline_) {
      deadline_ =
          now + (may_skip ? storage::get_max_blocking_time(timeout_) : std::min(timeout_, kMaxEffectiveTimeout));
    }
    cell = reader_.try_read(step, partition, std::max<std::chrono::nanoseconds>(*deadline_ - now, {}));
    if (cell) return *cell;
    const std::string cause = reader_.describe_unreachable_cell();
    if (!cause.empty()) throw RecoveryRequest(cause);
    if (!may_skip) throw RecoveryRequest("the transfer of the cell has exceeded the timeout");
    if (!fold_budget_->can_wait()) throw InputPending();
    deadline_.reset();
  }
}

}  // namespace rankscan::loop
