#include "replay/reconciliation/final_block.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <optional>

namespace rankscan::replay {
namespace {

Event reverse_trade(Event trade) noexcept {
  trade.quantity = -trade.quantity;
  trade.declared_fee = -trade.declared_fee;
  if (trade.fee_kind == FeeKind::kComputed) trade.fee_kind = FeeKind::kRefunded;
  return trade;
}

// All but the keys and the kept columns.
void unpack_values(const NumberedBlock& block, const PackedBatch& rows, const FinalRows& selected, EventBatch& result) {
  EventAnnotations& annotations = result.annotations;
  const auto unpack_column = [&](auto& column, const auto& get_value) {
    column.resize(selected.event_rows.size());
    std::ranges::transform(selected.event_rows, column.begin(), get_value);
  };
  unpack_column(result.events, [&](std::uint32_t row) { return block.get_event(rows, row); });
  unpack_column(annotations.source_rows, [&](std::uint32_t row) { return block.get_source_row(rows, row); });
  if (rows.has_times()) {
    unpack_column(annotations.times, [&](std::uint32_t row) { return rows.get_time(row); });
  } else {
    annotations.times.clear();
  }
  for (const auto& [index, replacement] : selected.edited_events) {
    result.events[index] = replacement != nullptr ? replacement->event : reverse_trade(result.events[index]);
    if (replacement != nullptr) annotations.source_rows[index] = replacement->source;
  }
}

void unpack_kept_column(const PackedBatch& rows, const FinalRows& selected, std::size_t column, TextColumn& values) {
  values.clear();
  auto edited = selected.edited_events.begin();
  for (const std::uint32_t row : selected.event_rows) {
    const bool is_edited = edited != selected.edited_events.end() && edited->event_index == values.size();
    const Row* const replacement = is_edited ? (edited++)->replacement : nullptr;
    if (replacement != nullptr && column < replacement->kept_values.size()) {
      values.push_back(replacement->kept_values[column]);
    } else {
      values.push_back(column < rows.get_kept_column_count() ? rows.get_kept_value(column, row) : "");
    }
  }
}

class BlockSummarizer {
 public:
  BlockSummarizer(const EditedBlock& block, std::span<const BookHistory> earlier_books)
      : block_(block),
        layout_(block.rows.get_layout()),
        earlier_books_(earlier_books),
        // The order within a stored input has been settled, and its history is compared with the earlier files.
        checks_order_(layout_.schema.row_order != RowOrder::kFile &&
                      !layout_.files[block.rows.get_entry().file_index].stored_history),
        slots_(layout_.books.get_names().size()) {}

  BlockHistory summarize_batches() {
    for (const BlockIndex::Batch& batch : block_.rows.get_batches()) {
      const PackedBatch rows = block_.rows.load_batch(batch);
      const FinalRows selected = select_final_rows(block_, batch, rows);
      unpack_values(block_.rows, rows, selected, events_);
      if (!append_events(batch, rows, selected)) return std::move(result_);
      hash_events(rows, selected);
      for (const std::uint32_t row : selected.special_rows) {
        result_.file.row_times.add_times({{rows.get_time(row), rows.get_time(row)}, rows.get_time(row).has_value()});
      }
    }
    for (const IndexedHistory& book : result_.books) result_.file.row_times.span.add_span(book.history.times);
    result_.file.event_count = result_.fingerprinter.get_event_count();
    return std::move(result_);
  }

 private:
  static constexpr std::uint32_t kNoEvent = UINT32_MAX;
  // The indices are of the current batch's events.
  struct BookEvents {
    std::uint64_t name_hash = 0;
    std::uint32_t first = kNoEvent;
    std::uint32_t last = kNoEvent;
    std::uint32_t last_trade = kNoEvent;
  };

  std::size_t find_slot(std::uint32_t book) {
    if (slots_[book] == 0) [[unlikely]] {
      result_.books.push_back({book, earlier_books_.empty() ? BookHistory() : earlier_books_[book]});
      book_events_.push_back({hash_book_name(layout_.books.get_names()[book])});
      slots_[book] = static_cast<std::uint32_t>(result_.books.size());
    }
    return slots_[book] - 1;
  }

  // Returns false after an error.
  bool append_events(const BlockIndex::Batch& batch, const PackedBatch& rows, const FinalRows& selected) {
    static constexpr EventTime kNoTime;
    const EventAnnotations& annotations = events_.annotations;
    const bool has_keyless_row = block_.rows.get_entry().summary.has_keyless_row;
    FileHistory& file = result_.file;
    auto edited = selected.edited_events.begin();
    Reversals reversal;
    for (std::uint32_t index = 0; index < selected.event_rows.size(); ++index) {
      const std::uint32_t row = selected.event_rows[index];
      const Event& event = events_.events[index];
      const SourceRow& source = annotations.source_rows[index];
      const EventTime* time = annotations.times.empty() ? &kNoTime : &annotations.times[index];
      file.row_times.is_complete &= time->has_value();
      Currency currency = rows.get_currency(row);
      const Reversals* reversals = nullptr;
      if (edited != selected.edited_events.end() && edited->event_index == index) [[unlikely]] {
        if (const Row* const replacement = (edited++)->replacement) {
          currency = replacement->currency.empty() ? currency : replacement->currency;
        } else {
          const Amendment& amendment = *rows.find_amendment(row);
          reversals = &(reversal = {amendment.original_time, source, !amendment.referenced_key.empty()});
          if (*time == amendment.original_time) time = &kNoTime;  // It does not tell when the row was written.
        }
      }
      const std::size_t slot = find_slot(event.book);
      BookHistory& history = result_.books[slot].history;
      const RangeStart start{*time, rows.get_sequence_number(row), currency, reversals};
      if (const BookConflict conflict = history.find_conflict(start, checks_order_); conflict != BookConflict::kNone) {
        report_conflict(batch.first_row + row, index, history, conflict, start);
        return false;
      }
      BookEvents& book = book_events_[slot];
      if (book.first == kNoEvent) [[unlikely]] {
        book.first = index;
        batch_slots_.push_back(slot);
      }
      book.last = index;
      if (event.kind == EventKind::kTrade) [[likely]] {
        book.last_trade = index;
      } else {
        file.has_other_event = true;
        if (const StatedPayment* const payment = rows.find_payment(row)) {
          history.position.append_payment(event, *payment, source);
        }
      }
      history.append_event(event, start, source);
      file.append_times(*time, *time);
      file.add_sequence_number(start.sequence_number);
      if (has_keyless_row) file.has_keyless_event |= rows.get_key(row).empty();
    }
    return true;
  }

  void report_conflict(std::uint32_t block_row, std::size_t event_index, const BookHistory& history,
                       BookConflict conflict, const RangeStart& start) {
    const std::string& name = layout_.books.get_names()[events_.events[event_index].book];
    result_.error.report_error({block_.rows.get_entry().rows.begin + block_row, ErrorPosition::Check::kHistory}, [&] {
      return fmt::format(
          "{}: {}", layout_.describe_row(events_.annotations.source_rows[event_index]),
          history.describe_conflict(conflict, start, name, layout_.describe_row(history.last_time_source),
                                    layout_.schema.row_order));
    });
  }

  void hash_events(const PackedBatch& rows, const FinalRows& selected) {
    for (const std::size_t slot : batch_slots_) {
      BookHistory& history = result_.books[slot].history;
      const BookEvents book = std::exchange(book_events_[slot], {book_events_[slot].name_hash});
      const auto hash_event_at = [&](std::uint32_t index) {
        const std::uint32_t row = selected.event_rows[index];
        return hash_final_event(events_.events[index], rows.get_time(row), rows.get_key(row), book.name_hash);
      };
      const std::uint32_t first_row = selected.event_rows[book.first];
      if (history.last_event_hash == 0 && (!rows.get_key(first_row).empty() || has_date(rows.get_time(first_row)))) {
        history.first_event_hash = hash_event_at(book.first);
      }
      const std::uint64_t event_hash = hash_event_at(book.last);
      const std::uint64_t trade_hash = book.last_trade == book.last  ? event_hash
                                       : book.last_trade != kNoEvent ? hash_event_at(book.last_trade)
                                                                     : 0;
      history.last_event_hash = merge_event_hashes(history.last_event_hash, trade_hash << 32U | event_hash);
    }
    batch_slots_.clear();
    result_.fingerprinter.append_events(events_.events);
    if (layout_.files.size() > 1) {
      for (const Event& event : events_.events) {
        result_.file.event_hash += hash_event(event, std::uint64_t{event.book} << 8U);
      }
    }
  }

  const EditedBlock& block_;
  const InputLayout& layout_;
  std::span<const BookHistory> earlier_books_;
  bool checks_order_;
  BlockHistory result_;
  std::vector<std::uint32_t> slots_;      // By book: 1 + its index in result_.books, or 0.
  std::vector<BookEvents> book_events_;   // As result_.books.
  std::vector<std::size_t> batch_slots_;  // Those that the current batch has used.
  EventBatch events_;                     // Of the current batch.
};

}  // namespace

FinalRows select_final_rows(const EditedBlock& block, const BlockIndex::Batch& batch, const PackedBatch& rows) {
  const std::uint64_t first_row_index = block.rows.get_entry().rows.begin + batch.first_row;
  std::span<const RowEdit> edits(std::ranges::lower_bound(block.edits, first_row_index, {}, &RowEdit::row_index),
                                 block.edits.end());
  std::span<const Amendment> amendments = rows.get_amendments();
  FinalRows result;
  result.event_rows.reserve(batch.row_count);
  for (std::uint32_t row = 0;; ++row) {
    const std::uint64_t edited_row = edits.empty() ? batch.row_count : edits[0].row_index - first_row_index;
    const std::uint64_t end_row =
        std::min<std::uint64_t>({edited_row, batch.row_count, amendments.empty() ? UINT64_MAX : amendments[0].row});
    result.event_rows.resize(result.event_rows.size() + end_row - row);
    std::iota(result.event_rows.end() - static_cast<std::ptrdiff_t>(end_row - row), result.event_rows.end(), row);
    row = static_cast<std::uint32_t>(end_row);
    if (row == batch.row_count) return result;
    result.special_rows.push_back(row);
    if (!amendments.empty() && amendments[0].row == row) amendments = amendments.subspan(1);
    if (row != edited_row) continue;
    if (edits[0].kind != RowEdit::Kind::kRemove) {
      result.edited_events.push_back(
          {result.event_rows.size(), edits[0].replacement.empty() ? nullptr : edits[0].replacement.data()});
      result.event_rows.push_back(row);
    }
    edits = edits.subspan(1);
  }
}

BlockHistory summarize_block(const EditedBlock& block, std::span<const BookHistory> earlier_books) {
  return BlockSummarizer(block, earlier_books).summarize_batches();
}

void unpack_final_events(const EditedBlock& block, const BlockIndex::Batch& batch, EventBatch& result) {
  const PackedBatch rows = block.rows.load_batch(batch);
  const FinalRows selected = select_final_rows(block, batch, rows);
  unpack_values(block.rows, rows, selected, result);
  EventAnnotations& annotations = result.annotations;
  annotations.keys.clear();
  if (rows.has_keys()) {
    annotations.keys.reserve(selected.event_rows.size(), rows.get_key_byte_count(batch.row_count));
    for (const std::uint32_t row : selected.event_rows) annotations.keys.push_back(rows.get_key(row));
  }
  annotations.kept_columns.resize(block.rows.get_layout().kept_column_count);
  for (std::size_t column = 0; column < annotations.kept_columns.size(); ++column) {
    unpack_kept_column(rows, selected, column, annotations.kept_columns[column]);
  }
}

}  // namespace rankscan::replay
