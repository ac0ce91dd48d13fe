#include "replay/reconciliation/final_batch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

namespace rankscan::replay {
namespace {

Event reverse_trade(Event trade) noexcept {
  trade.quantity = -trade.quantity;
  trade.declared_fee = -trade.declared_fee;
  if (trade.fee_kind == FeeKind::kComputed) trade.fee_kind = FeeKind::kRefunded;
  return trade;
}

}  // namespace

FinalBatch BatchFinalizer::finalize_batch(const SpooledBatch& batch, std::span<const RowEdit> edits,
                                          std::span<const BookHistory> earlier_books) {
  const PackedBatch rows = spool_.load_batch(batch);
  FinalBatch result;
  select_rows(batch, rows, edits, result.file);
  result.events = unpack_events(batch, rows);
  summarize_events(batch, rows, earlier_books, result);
  finish_summaries(result);
  return result;
}

void BatchFinalizer::select_rows(const SpooledBatch& batch, const PackedBatch& rows, std::span<const RowEdit> edits,
                                 FileHistory& file) {
  event_rows_.clear();
  edited_events_.clear();
  std::span<const Amendment> amendments = rows.get_amendments();
  for (std::uint32_t row = 0;; ++row) {
    const std::uint64_t edited_row = edits.empty() ? batch.row_count : edits[0].row_index - batch.first_row_index;
    const std::uint64_t end_row =
        std::min<std::uint64_t>({edited_row, batch.row_count, amendments.empty() ? UINT64_MAX : amendments[0].row});
    event_rows_.resize(event_rows_.size() + end_row - row);
    std::iota(event_rows_.end() - static_cast<std::ptrdiff_t>(end_row - row), event_rows_.end(), row);
    row = static_cast<std::uint32_t>(end_row);
    if (row == batch.row_count) return;
    file.row_times.add_times({{rows.get_time(row), rows.get_time(row)}, rows.get_time(row).has_value()});
    if (!amendments.empty() && amendments[0].row == row) amendments = amendments.subspan(1);
    if (row != edited_row) continue;
    if (edits[0].kind != RowEdit::Kind::kRemove) {
      edited_events_.push_back({event_rows_.size(), edits[0].replacement ? &*edits[0].replacement : nullptr});
      event_rows_.push_back(row);
    }
    edits = edits.subspan(1);
  }
}

EventBatch BatchFinalizer::unpack_events(const SpooledBatch& batch, const PackedBatch& rows) const {
  const std::span<const std::uint32_t> books = spool_.get_books(batch);
  EventBatch result;
  EventAnnotations& annotations = result.annotations;
  const auto unpack_column = [&](auto& column, const auto& get_value) {
    column.resize(event_rows_.size());
    std::ranges::transform(event_rows_, column.begin(), get_value);
  };
  unpack_column(result.events, [&](std::uint32_t row) {
    Event event = rows.get_event(row);
    event.book = books[event.book];
    return event;
  });
  unpack_column(annotations.source_rows, [&](std::uint32_t row) { return spool_.get_source_row(batch, rows, row); });
  if (rows.has_times()) unpack_column(annotations.times, [&](std::uint32_t row) { return rows.get_time(row); });
  if (rows.has_keys() && !event_rows_.empty()) {
    annotations.keys.reserve(event_rows_.size(), rows.get_key_byte_count(batch.row_count));
    for (const std::uint32_t row : event_rows_) annotations.keys.push_back(rows.get_key(row));
  }
  while (annotations.kept_columns.size() < kept_column_count_) {
    annotations.kept_columns.push_back(unpack_kept_column(rows, annotations.kept_columns.size()));
  }
  for (const auto& [index, replacement] : edited_events_) {
    result.events[index] = replacement != nullptr ? replacement->event : reverse_trade(result.events[index]);
    if (replacement != nullptr) annotations.source_rows[index] = replacement->source;
  }
  return result;
}

TextColumn BatchFinalizer::unpack_kept_column(const PackedBatch& rows, std::size_t column) const {
  TextColumn values;
  auto edited = edited_events_.begin();
  for (const std::uint32_t row : event_rows_) {
    const Row* const replacement =
        edited != edited_events_.end() && edited->event_index == values.size() ? (edited++)->replacement : nullptr;
    if (replacement != nullptr && column < replacement->kept_values.size()) {
      values.push_back(replacement->kept_values[column]);
    } else {
      values.push_back(column < rows.get_kept_column_count() ? rows.get_kept_value(column, row) : "");
    }
  }
  return values;
}

void BatchFinalizer::summarize_events(const SpooledBatch& batch, const PackedBatch& rows,
                                      std::span<const BookHistory> earlier_books, FinalBatch& result) {
  static constexpr EventTime kNoTime;
  const RowOrder row_order = spool_.get_schema().row_order;
  // The order within a stored input has been settled, and its history is compared with the earlier files.
  const bool checks_order = row_order != RowOrder::kFile && !spool_.get_files()[batch.file_index].stored_history;
  const EventAnnotations& annotations = result.events.annotations;
  auto edited = edited_events_.begin();
  Reversals reversal;
  for (std::uint32_t index = 0; index < event_rows_.size(); ++index) {
    const std::uint32_t row = event_rows_[index];
    const Event& event = result.events.events[index];
    const SourceRow& source = annotations.source_rows[index];
    const EventTime* time = annotations.times.empty() ? &kNoTime : &annotations.times[index];
    result.file.row_times.is_complete &= time->has_value();
    Currency currency = rows.get_currency(row);
    const Reversals* reversals = nullptr;
    if (edited != edited_events_.end() && edited->event_index == index) [[unlikely]] {
      if (const Row* const replacement = (edited++)->replacement) {
        currency = replacement->currency.empty() ? currency : replacement->currency;
      } else {
        const Amendment& amendment = *rows.find_amendment(row);
        reversals = &(reversal = {amendment.original_time, source, !amendment.referenced_key.empty()});
        if (*time == amendment.original_time) time = &kNoTime;  // It does not tell when the row was written.
      }
    }
    std::uint32_t& slot = slots_[event.book];
    if (slot == 0) [[unlikely]] {
      result.books.push_back({event.book, earlier_books.empty() ? BookHistory() : earlier_books[event.book]});
      book_events_.push_back({index, index, std::nullopt});
      slot = static_cast<std::uint32_t>(result.books.size());
    }
    BookHistory& history = result.books[slot - 1].history;
    const RangeStart start{*time, rows.get_sequence_number(row), currency, reversals};
    if (const BookConflict conflict = history.find_conflict(start, checks_order); conflict != BookConflict::kNone) {
      const std::string message = history.describe_conflict(conflict, start, spool_.get_book_names()[event.book],
                                                            spool_.describe_row(history.last_time_source), row_order);
      result.error = {batch.first_row_index + row, fmt::format("{}: {}", spool_.describe_row(source), message)};
      return;
    }
    book_events_[slot - 1].last = index;
    if (event.kind == EventKind::kTrade) [[likely]] {
      book_events_[slot - 1].last_trade = index;
    } else {
      result.file.has_other_event = true;
      if (const StatedPayment* const payment = rows.find_payment(row))
        history.position.append_payment(event, *payment, source);
    }
    history.append_event(event, start, source);
    result.file.append_times(*time, *time);
    if (batch.has_keyless_row) result.file.has_keyless_event |= rows.get_key(row).empty();
  }
}

void BatchFinalizer::finish_summaries(FinalBatch& result) {
  const EventBatch& batch = result.events;
  FileHistory& file = result.file;
  for (std::size_t slot = 0; slot < result.books.size(); ++slot) {
    auto& [book, history] = result.books[slot];
    slots_[book] = 0;
    if (result.error) continue;
    const auto& [first, last, last_trade] = book_events_[slot];
    const std::uint64_t name_hash = name_hashes_[book];
    history.last_event_hash = hash_final_event(batch, last, name_hash);
    if (last_trade) history.last_event_hash |= std::uint64_t{hash_final_event(batch, *last_trade, name_hash)} << 32U;
    const EventAnnotations& annotations = batch.annotations;
    if ((!annotations.keys.empty() && !annotations.keys[first].empty()) ||
        (!annotations.times.empty() && has_date(annotations.times[first]))) {
      history.first_event_hash = hash_final_event(batch, first, name_hash);
    }
    file.row_times.span.add_span(history.times);
    if (history.first_sequence_number != kNoSequenceNumber) {
      file.least_sequence_number = std::min(file.least_sequence_number, history.first_sequence_number);
      file.greatest_sequence_number = std::max(file.greatest_sequence_number, history.last_sequence_number);
    }
  }
  book_events_.clear();
  file.event_count = batch.events.size();
  if (spool_.get_files().size() > 1) {
    for (const Event& event : batch.events) file.event_hash += hash_event(event, name_hashes_[event.book]);
  }
}

}  // namespace rankscan::replay
