#include "loop/recovery/position_exchange.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "context/loop_state.hpp"
#include "loop/recovery/result_log.hpp"

namespace rankscan::loop {
namespace {

// Among equal offers the lowest rank counts.
template <typename Offer>
OfferRange<Offer> merge_ranges(OfferRange<Offer> lower, const OfferRange<Offer>& upper) noexcept {
  if (lower.is_empty() || upper.is_empty()) return lower.is_empty() ? upper : lower;
  if (upper.least.get_order() < lower.least.get_order()) {
    lower.least = upper.least;
    lower.least_rank = upper.least_rank;
  }
  if (lower.greatest.get_order() < upper.greatest.get_order()) {
    lower.greatest = upper.greatest;
    lower.greatest_rank = upper.greatest_rank;
  }
  return lower;
}

PositionSummary merge_summaries(const PositionSummary& lower, const PositionSummary& upper) noexcept {
  return {merge_ranges(lower.loops, upper.loops),
          merge_ranges(lower.marks, upper.marks),
          merge_ranges(lower.block_ends, upper.block_ends),
          merge_ranges(lower.loop_ends, upper.loop_ends),
          merge_ranges(lower.entered_loops, upper.entered_loops),
          merge_ranges(lower.repetition_paths, upper.repetition_paths),
          merge_ranges(lower.mark_states, upper.mark_states),
          merge_ranges(lower.initial_carries, upper.initial_carries),
          merge_ranges(lower.held_carries, upper.held_carries),
          merge_ranges(lower.mark_types, upper.mark_types),
          merge_ranges(lower.block_logs, upper.block_logs),
          merge_ranges(lower.connections, upper.connections),
          std::max(lower.finished_block_count, upper.finished_block_count),
          std::max(lower.failed_loop_number, upper.failed_loop_number),
          lower.has_visible_loop_end | upper.has_visible_loop_end,
          lower.has_undelivered_loop | upper.has_undelivered_loop,
          std::max(lower.stalled_attempt_count, upper.stalled_attempt_count),
          lower.attempt_flags | upper.attempt_flags};
}

}  // namespace

std::optional<OfferRange<LoopEntryOffer>> PositionSummary::find_block_transfer() const {
  if (loops.is_empty() || block_ends.is_empty() || !marks.is_empty() || !loop_ends.is_empty() ||
      block_ends.least.value < finished_block_count || loops.least.loop_index >= block_logs.greatest.loop_index) {
    return std::nullopt;
  }
  return merge_ranges(loops, block_logs);
}

OfferRange<ValueOffer> make_value_range(std::optional<std::uint64_t> value, int rank) {
  return value ? make_range(ValueOffer{*value}, rank) : OfferRange<ValueOffer>{};
}

PositionSummary exchange_positions(Communicator& communicator, PositionSummary offer) {
  const detail::ConnectionHistory& history = *detail::get_loop_state(communicator).history;
  offer.connections = make_value_range(history.connection_count - 1, communicator.rank());
  offer.finished_block_count = get_result_log(communicator).get_finished_block_count();
  PositionSummary summary;
  const auto operation = make_operator("rankscan-step-loop-entry-or-restore-mark", PositionSummary{}, &merge_summaries,
                                       {.is_exact = true});
  communicator.all_reduce({&offer, 1}, {&summary, 1}, operation).throw_if_failed();
  // The ranks will recover. Without agreement, that must not fail this call on a rank that would then stay in its loop.
  if (!summary.loops.is_empty() && !summary.marks.is_empty()) static_cast<void>(communicator.barrier());
  return summary;
}

Status make_rewind_error(const PositionSummary& summary) {
  return {StatusCode::kRankFailed,
          fmt::format("rank {} has called restore_mark(), while rank {} was in a step loop; all ranks must recover and "
                      "restore the mark",
                      summary.marks.least_rank, summary.loops.least_rank),
          0,
          {static_cast<int>(summary.marks.least_rank)}};
}

}  // namespace rankscan::loop
