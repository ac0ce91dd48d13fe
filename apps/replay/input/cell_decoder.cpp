#include "replay/input/cell_decoder.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {

[[gnu::hot]] void CellDecoder::begin_cell(Bytes cell, EventRange range) {
  cell_ = later_runs_ = cell;
  cell_range_ = range;
  run_range_ = decoded_range_ = {range.begin, range.begin};
  if (cell.empty() != (range.begin == range.end)) throw_wrong_count();
}

void CellDecoder::throw_wrong_count() const {
  throw InputError(fmt::format("the shards have another number of events than {} in the range [{}, {})",
                               cell_range_.end - cell_range_.begin, cell_range_.begin, cell_range_.end));
}

[[gnu::hot]] const EventRun& CellDecoder::find_run(std::uint64_t index) {
  if (index < run_range_.begin) {
    later_runs_ = cell_;
    run_range_.end = cell_range_.begin;
  }
  while (index >= run_range_.end) {
    run_ = EventRun::take_run(later_runs_);
    run_range_ = {run_range_.end, run_range_.end + run_->get_event_count()};
    if (later_runs_.empty() ? run_range_.end != cell_range_.end : run_range_.end >= cell_range_.end) {
      run_range_.begin = UINT64_MAX;
      throw_wrong_count();
    }
  }
  return run_.value();
}

[[gnu::hot]] const PackedTrades* CellDecoder::view_trades(EventRange range) {
  const EventRun& run = find_run(range.begin);
  const bool is_whole = range.begin == run_range_.begin && range.end >= run_range_.end;
  return is_whole && run.view_trades(trades_, padded_trades_) ? &trades_ : nullptr;
}

[[gnu::hot]] std::span<const Event> CellDecoder::read_events(EventRange range) {
  if (range.begin < decoded_range_.begin || range.begin >= decoded_range_.end) {
    decoded_range_ = {};
    find_run(range.begin).decode_events(book_count_, events_);
    decoded_range_ = run_range_;
  }
  return std::span(events_).subspan(range.begin - decoded_range_.begin,
                                    std::min(range.end, decoded_range_.end) - range.begin);
}

std::size_t CellDecoder::read_annotations(EventRange range, EventAnnotations& target, std::size_t target_row_count) {
  EventAnnotations annotations;
  find_run(range.begin).decode_annotations(annotations, 0);
  const EventRange rows{range.begin - run_range_.begin, std::min(range.end, run_range_.end) - run_range_.begin};
  append_annotations(target, target_row_count, annotations, rows);
  return rows.end - rows.begin;
}

}  // namespace rankscan::replay
