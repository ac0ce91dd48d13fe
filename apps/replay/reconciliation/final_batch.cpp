#include "replay/reconciliation/final_batch.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace rankscan::replay {
namespace {

Event reverse_trade(Event trade) noexcept {
  trade.quantity = -trade.quantity;
  trade.declared_fee = -trade.declared_fee;
  if (trade.fee_kind == FeeKind::kComputed) trade.fee_kind = FeeKind::kRefunded;
  return trade;
}

// Never 0.
std::uint32_t hash_final_event(const EventBatch& batch, std::size_t index, std::uint64_t name_hash) {
  const EventAnnotations& annotations = batch.annotations;
  const std::int64_t nanoseconds = annotations.times.empty() ? 0 : annotations.times[index].nanoseconds;
  const std::string_view key = annotations.keys.empty() ? std::string_view() : annotations.keys[index];
  const std::uint64_t seed = hash_object(nanoseconds, hash_event(batch.events[index], name_hash));
  return std::max(1U, static_cast<std::uint32_t>(hash_bytes(std::as_bytes(std::span(key)), seed)));
}

}  // namespace

struct BatchFinalizer::FinalRow {
  Event event;
  EventTime time;
  std::int64_t sequence_number;
  Currency currency;
  SourceRow source;
  const StatedPayment* payment = nullptr;
  const Amendment* reversal = nullptr;
};

[[gnu::always_inline]] inline std::optional<std::string> BatchFinalizer::append_row(const FinalRow& row,
                                                                                    FinalBatch& result) {
  const std::uint32_t book = row.event.book;
  const auto event_index = static_cast<std::uint32_t>(result.events.events.size());
  if (slots_[book] == 0) [[unlikely]] {
    result.books.push_back({book, earlier_books_.empty() ? BookHistory() : earlier_books_[book]});
    book_events_.push_back({event_index, event_index, std::nullopt});
    slots_[book] = static_cast<std::uint32_t>(result.books.size());
  }
  BookHistory& history = result.books[slots_[book] - 1].history;
  static constexpr EventTime kNoTime;
  std::optional<Reversals> reversals;
  if (row.reversal != nullptr) [[unlikely]] {
    reversals = {row.reversal->original_time, row.source, !row.reversal->referenced_key.empty()};
  }
  // Such a time does not tell when the row was written.
  const bool has_trade_time = reversals && reversals->original_time == row.time;
  const RangeStart start{has_trade_time ? kNoTime : row.time, row.sequence_number, row.currency,
                         reversals ? &*reversals : nullptr};
  if (const BookConflict conflict = history.find_conflict(start, checks_order_); conflict != BookConflict::kNone)
      [[unlikely]] {
    return history.describe_conflict(conflict, start, spool_.get_book_names()[book],
                                     spool_.describe_row(history.last_time_source), spool_.get_schema().row_order);
  }
  if (row.payment != nullptr) history.position.append_payment(row.event, *row.payment, row.source);
  history.append_event(row.event, start, row.source);
  BookEvents& book_events = book_events_[slots_[book] - 1];
  book_events.last = event_index;
  if (row.event.kind == EventKind::kTrade) book_events.last_trade = event_index;
  result.file.append_times(start.time, start.time);
  result.file.has_other_event |= row.event.kind != EventKind::kTrade;
  result.events.events.push_back(row.event);
  return std::nullopt;
}

[[gnu::always_inline]] inline void BatchFinalizer::append_annotations(const PackedBatch& rows, std::size_t row,
                                                                      const FinalRow& values, const Row* replacement,
                                                                      EventAnnotations& annotations) const {
  annotations.source_rows.push_back(values.source);
  if (rows.has_times()) annotations.times.push_back(values.time);
  if (rows.has_keys()) annotations.keys.push_back(rows.get_key(row));
  for (std::size_t column = 0; column < kept_column_count_; ++column) {
    std::string_view value;
    if (replacement != nullptr && column < replacement->kept_values.size()) {
      value = replacement->kept_values[column];
    } else if (column < rows.get_kept_column_count()) {
      value = rows.get_kept_value(column, row);
    }
    annotations.kept_columns[column].push_back(value);
  }
}

FinalBatch BatchFinalizer::finalize_batch(const SpooledBatch& batch, std::span<const RowEdit> edits,
                                          std::span<const BookHistory> earlier_books) {
  // The order within a stored input has been settled, and its history is compared with the earlier files.
  checks_order_ =
      spool_.get_schema().row_order != RowOrder::kFile && !spool_.get_files()[batch.file_index].stored_history;
  earlier_books_ = earlier_books;
  const PackedBatch rows = spool_.load_batch(batch);
  const std::span<const std::uint32_t> books = spool_.get_books(batch);
  FinalBatch result;
  EventAnnotations& annotations = result.events.annotations;
  result.events.events.reserve(batch.row_count);
  annotations.source_rows.reserve(batch.row_count);
  if (rows.has_times()) annotations.times.reserve(batch.row_count);
  if (rows.has_keys() && batch.row_count > 0)
    annotations.keys.reserve(batch.row_count, rows.get_key_byte_count(batch.row_count));
  annotations.kept_columns.resize(kept_column_count_);
  for (std::size_t row = 0; row < batch.row_count && !result.error; ++row) {
    FinalRow values{rows.get_event(row), rows.get_time(row), rows.get_sequence_number(row), rows.get_currency(row),
                    spool_.get_source_row(batch, rows, row)};
    const RowEdit* const edit =
        !edits.empty() && edits[0].row_index == batch.first_row_index + row ? &edits[0] : nullptr;
    const Row* replacement = nullptr;
    result.file.row_times.is_complete &= values.time.has_value();
    if (edit == nullptr && rows.get_action(row) == RowAction::kBook) [[likely]] {
      values.event.book = books[values.event.book];
      if (values.event.kind != EventKind::kTrade) values.payment = rows.find_payment(row);
    } else {
      result.file.row_times.span.add_time(values.time);
      if (edit == nullptr) continue;
      edits = edits.subspan(1);
      if (edit->kind == RowEdit::Kind::kRemove) continue;
      if (edit->kind == RowEdit::Kind::kReplace) {
        replacement = &edit->replacement;
        values.event = replacement->event;
        values.source = replacement->source;
        values.payment = replacement->payment ? &*replacement->payment : nullptr;
        if (!replacement->currency.empty()) values.currency = replacement->currency;
      } else {
        values.event = reverse_trade(values.event);
        values.event.book = books[values.event.book];
        values.reversal = rows.find_amendment(row);
      }
    }
    if (const std::optional<std::string> message = append_row(values, result)) [[unlikely]] {
      result.error = {batch.first_row_index + row, fmt::format("{}: {}", spool_.describe_row(values.source), *message)};
    } else {
      append_annotations(rows, row, values, replacement, annotations);
      if (batch.has_keyless_row) result.file.has_keyless_event |= rows.get_key(row).empty();
    }
  }
  summarize_books(result);
  return result;
}

void BatchFinalizer::summarize_books(FinalBatch& result) {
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
