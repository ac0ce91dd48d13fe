#include "loop/recovery/block_end.hpp"

#include <fmt/core.h>

#include "context/loop_state.hpp"
#include "context/supervised_scope.hpp"
#include "loop/recovery/loop_entry.hpp"
#include "loop/recovery/loop_scope.hpp"
#include "loop/recovery/position_exchange.hpp"

namespace rankscan::loop {
namespace {

// Returns the first summary that this rank cannot answer with another exchange.
PositionSummary offer_block_end(Communicator& communicator, std::uint64_t block_index,
                                std::uint64_t failed_loop_number) {
  const int rank = communicator.rank();
  const ResultLog& log = get_result_log(communicator);
  while (true) {
    const PositionSummary summary =
        exchange_positions(communicator, {.block_ends = make_value_range(block_index, rank),
                                          .block_logs = make_range(describe_log(log), rank),
                                          .failed_loop_number = failed_loop_number,
                                          .has_visible_loop_end = log.get_end_index() != 0 ? 1U : 0U});
    if (const auto range = summary.find_block_transfer()) {
      transfer_outcomes(communicator, *range);
    } else if (block_index < summary.finished_block_count ||
               (summary.loop_ends.is_empty() && summary.block_ends.least.value == block_index)) {
      return summary;
    }
  }
}

Status get_loop_status(const ResultLog& log, std::uint64_t loop_number) {
  if (loop_number == 0) return {};
  if (loop_number > log.get_first_index() && loop_number <= log.get_end_index())
    return log.get_outcome(loop_number - 1).get_status();
  return {StatusCode::kInvalidArgument,
          fmt::format("the attempt of another rank has ended with the error of step loop {}", loop_number)};
}

}  // namespace

std::optional<Status> agree_on_block_end(Communicator& communicator, bool may_repeat,
                                         std::uint64_t failed_loop_number) {
  detail::LoopState& state = detail::get_loop_state(communicator);
  const LoopScope loop_scope(communicator);
  // The ranks' work after the attempt's last call can take different times.
  const detail::SupervisedScope supervised_scope(communicator);
  const detail::ExchangeScope exchange_scope(state.position);
  const bool is_first_call = !state.position.has_started_call();
  ResultLog& log = get_result_log(communicator);
  const std::uint64_t block_count = log.get_finished_block_count();
  const PositionSummary summary = offer_block_end(communicator, block_count, failed_loop_number);
  if (is_first_call) state.position.record_end_of_recovery();  // restore_mark() may still follow.
  // The other ranks are ahead if they have ended this block with an earlier process of this rank, or while this one was
  // cut off.
  const bool is_behind = block_count < summary.finished_block_count;
  if (is_behind || (summary.loops.is_empty() && summary.marks.is_empty())) {
    log.set_finished_block_count(block_count + 1);
    return get_loop_status(log, is_behind ? failed_loop_number : summary.failed_loop_number);
  }
  if (may_repeat) return std::nullopt;
  throw Error(communicator.refuse_call(
      {StatusCode::kInvalidArgument,
       fmt::format("mismatched positions: rank {} is at the end of run_with_recovery(), and rank {} at {}",
                   summary.block_ends.least_rank,
                   summary.marks.is_empty() ? summary.loops.least_rank : summary.marks.least_rank,
                   summary.marks.is_empty() ? "the entry of a step loop or a stage" : "restore_mark()")}));
}

}  // namespace rankscan::loop
