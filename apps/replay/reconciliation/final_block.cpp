#include "replay/reconciliation/final_block.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>

#include "base/prefetch.hpp"
#include "replay/input/vectorized_call.hpp"

namespace rankscan::replay {
namespace {

Event reverse_trade(Event trade) noexcept {
  trade.quantity = -trade.quantity;
  trade.declared_fee = -trade.declared_fee;
  if (trade.fee_kind == FeeKind::kComputed) trade.fee_kind = FeeKind::kRefunded;
  return trade;
}

void unpack_events(const NumberedBlock& block, const PackedBatch& rows, const FinalRows& selected, Scaling scaling,
                   EventColumns& result) {
  block.unpack_events(rows, selected.selection, selected.edited_events.empty() ? scaling : Scaling::kNone, result);
  for (const auto& [index, replacement] : selected.edited_events) {
    result.set_event(index, replacement != nullptr ? replacement->event : reverse_trade(result.get_events()[index]));
  }
}

void replace_kept_values(const FinalRows& selected, std::size_t column, TextValues& values) {
  std::string buffer;
  const auto get_own_value = [&](std::size_t index) { return values.empty() ? "" : values.get_text(index, buffer); };
  const auto changes_value = [&](const FinalRows::EditedEvent& edited) {
    return edited.replacement != nullptr && column < edited.replacement->kept_values.size() &&
           edited.replacement->kept_values[column] != get_own_value(edited.event_index);
  };
  if (std::ranges::none_of(selected.edited_events, changes_value)) return;
  TextColumn texts;
  for (const FinalRows::EditedEvent& edited : selected.edited_events) {
    while (texts.size() < edited.event_index) texts.push_back(get_own_value(texts.size()));
    if (changes_value(edited)) texts.push_back(edited.replacement->kept_values[column]);
  }
  while (texts.size() < selected.event_rows.size()) texts.push_back(get_own_value(texts.size()));
  values.patterns.clear();
  values.texts = std::move(texts);
}

// The time of a reversal that equals that of its trade does not tell when the row was written.
EventTime get_reversal_time(const PackedBatch& rows, std::uint32_t row) {
  const EventTime time = rows.get_time(row);
  return time == rows.find_amendment(row)->original_time ? EventTime() : time;
}

// `is_booked` is false if the reversal has removed its trade, or is a skipped duplicate.
AmendmentHistory summarize_reversal(const NumberedBlock& block, const PackedBatch& rows, std::uint32_t row,
                                    bool is_booked) {
  const Amendment& amendment = *rows.find_amendment(row);
  const EventTime time = get_reversal_time(rows, row);
  const BookedReversal reversal{make_reversal_id(rows.get_event(row), amendment, time),
                                block.get_source_row(rows, row)};
  const bool has_key = !amendment.referenced_key.empty();
  AmendmentHistory history;
  if (!is_booked && has_date(time)) history.row_times.add_time(time);
  // Equal trades without keys may be reversed at different times.
  if (!has_key && has_date(time)) return history;
  history.reversal_ids = {reversal.id};
  if (!is_booked) return history;
  history.booked_reversals = {reversal};
  if (!has_date(time)) history.least_untimed_reversal = reversal;
  if (has_key && has_date(amendment.original_time)) {
    history.last_original_time = amendment.original_time;
    history.last_original_source = reversal.source;
  }
  return history;
}

// What a row must have in order to continue its book.
struct OrderValues {
  std::int64_t nanoseconds = 0;
  std::int64_t sequence_number = kNoSequenceNumber;
  std::int64_t currency = 0;  // Its bytes.

  [[nodiscard]] bool continue_values(const OrderValues& last) const noexcept {
    return nanoseconds >= last.nanoseconds && currency == last.currency && sequence_number >= last.sequence_number &&
           (sequence_number == kNoSequenceNumber) == (last.sequence_number == kNoSequenceNumber);
  }
};

// A term of FileHistory::event_hash. Fees do not count.
std::uint64_t hash_file_event(const Event& event) noexcept {
  const std::uint64_t labels = std::uint64_t{event.book} << 8U | static_cast<std::uint64_t>(event.kind);
  const __uint128_t product =
      static_cast<__uint128_t>(static_cast<std::uint64_t>(event.quantity) ^ 0xa076'1d64'78bd'642f) *
      ((static_cast<std::uint64_t>(event.price) ^ 0xe703'7ed1'a0b4'28db) + labels * 0x9e37'79b9'7f4a'7c15);
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U);
}

// A trade whose values continue those of its book's previous event cannot conflict with it. Of several such trades, the
// history needs only the sum of their quantities and the last one, so their other checks and updates are skipped.
class BlockSummarizer {
 public:
  BlockSummarizer(const EditedBlock& block, std::span<const BookHistory> earlier_books)
      : block_(block),
        layout_(block.rows.get_layout()),
        earlier_books_(earlier_books),
        // The order within a stored input has been settled, and its history is compared with the earlier files.
        order_check_(layout_.files[block.rows.get_entry().file_index].stored_history ? OrderCheck::kNone
                                                                                     : get_order_check(layout_.schema)),
        slots_(layout_.books.get_names().size()) {
    const std::size_t book_count = block.rows.get_entry().summary.book_count;
    result_.books.reserve(book_count);
    book_events_.reserve(book_count);
  }

  BlockHistory summarize_batches() {
    for (const BlockIndex::Batch& entry : block_.rows.get_batches()) {
      const PackedBatch rows = block_.rows.load_batch(entry);
      const Batch batch{entry, rows, select_final_rows(block_, entry, rows)};
      const RowSelection& selection = batch.selected.selection;
      unpack_events(block_.rows, rows, batch.selected, Scaling::kNone, columns_);
      rows.unpack_column(&PackedBatch::Columns::nanoseconds, selection, columns_.nanoseconds);
      rows.unpack_column(&PackedBatch::Columns::sequence_numbers, selection, sequence_numbers_);
      rows.unpack_column(&PackedBatch::Columns::currencies, selection, currencies_);
      if (!append_events(batch)) return std::move(result_);
      summarize_amendments(batch);
      finish_books(batch);
      summarize_file(batch);
      hash_events();
    }
    for (const auto& [slot, reversals] : booked_reversals_) {
      result_.books[slot].history.amendments.front().add_booked_reversals(reversals);
    }
    for (const IndexedHistory& book : result_.books) result_.file.row_times.span.add_span(book.history.times);
    result_.file.event_count = result_.fingerprinter.get_event_count();
    return std::move(result_);
  }

 private:
  struct Batch {
    const BlockIndex::Batch& entry;
    const PackedBatch& rows;
    FinalRows selected;
  };

  static constexpr std::size_t kMaxCachedBookCount = 2048;  // Their histories fit into a second-level cache.
  static constexpr std::size_t kPrefetchDistance = 8;
  static constexpr std::uint32_t kNoEvent = UINT32_MAX;
  // Of a book in the current batch. The indices are of its events.
  struct BookEvents {
    Int128 skipped_quantity = 0;  // Of the trades after `last_appended`, up to and including `last`.
    OrderValues last_values{};
    std::uint32_t first = kNoEvent;
    std::uint32_t last = kNoEvent;
    std::uint32_t last_appended = kNoEvent;
    std::uint32_t last_trade = kNoEvent;  // Of the appended ones.
    bool can_skip = false;                // `last_values` are those that the history has got, or would have.
  };

  // A row that may determine the hashes of its book.
  struct HashedEvent {
    std::uint32_t row = 0;
    std::size_t slot = 0;
    Event event;
    bool is_booked = true;
  };

  std::size_t find_slot(std::uint32_t book) {
    if (slots_[book] == 0) [[unlikely]] {
      result_.books.push_back({book, earlier_books_.empty() ? BookHistory() : earlier_books_[book]});
      name_hashes_.push_back(hash_book_name(layout_.books.get_names()[book]));
      book_events_.emplace_back();
      slots_[book] = static_cast<std::uint32_t>(result_.books.size());
    }
    return slots_[book] - 1;
  }

  void prefetch_book(std::uint32_t book) const {
    if (const std::uint32_t slot = slots_[book]; slot != 0) {
      prefetch<true>(&book_events_[slot - 1], sizeof(BookEvents));
      prefetch<true>(&result_.books[slot - 1], sizeof(IndexedHistory));
    }
  }

  // Whether the nanoseconds of the batch's rows give their order.
  static bool has_plain_times(const PackedBatch& rows) {
    return rows.has_one_time_form() && !rows.get_time(0).is_ambiguous();
  }

  [[nodiscard]] OrderValues get_order_values(std::size_t index) const noexcept {
    return {columns_.nanoseconds.get_view()[index], sequence_numbers_.get_view()[index], currencies_.get_view()[index]};
  }

  // Returns the index of the first event that cannot be skipped, or `end_index`.
  template <bool kPrefetches>
  [[gnu::noinline]] std::uint32_t skip_trades(std::uint32_t index, std::size_t end_index) {
    const EventColumns::EventView events = columns_.get_events();
    const IntegerView nanoseconds = columns_.nanoseconds.get_view();
    const IntegerView sequence_numbers = sequence_numbers_.get_view();
    const IntegerView currencies = currencies_.get_view();
    // A book's last values are of this batch, so constant columns need no comparison.
    const bool has_plain_columns = sequence_numbers_.values.size() == 1 && currencies_.values.size() == 1 &&
                                   columns_.codes.values.size() == 1 && events[0].kind == EventKind::kTrade;
    const std::uint32_t* const slots = slots_.data();
    BookEvents* const book_events = book_events_.data();
    for (; index < end_index; ++index) {
      if (kPrefetches && index + kPrefetchDistance < columns_.row_count) {
        prefetch_book(events[index + kPrefetchDistance].book);
      }
      const std::uint32_t slot = slots[events.books[index]];
      if (slot == 0) break;
      BookEvents& book = book_events[slot - 1];
      if (!book.can_skip || nanoseconds[index] < book.last_values.nanoseconds) break;
      if (!has_plain_columns) {
        const OrderValues values{nanoseconds[index], sequence_numbers[index], currencies[index]};
        if (events[index].kind != EventKind::kTrade || !values.continue_values(book.last_values)) break;
        book.last_values.sequence_number = values.sequence_number;
      }
      book.last_values.nanoseconds = nanoseconds[index];
      book.skipped_quantity += events.quantities[index];
      book.last = index;
    }
    return index;
  }

  void hash_events() {
    const EventColumns::EventView events = columns_.get_events();
    const auto hash_all = [&](const auto get_event) {
      std::tie(result_.fingerprinter, result_.file.event_hash) = call_vectorized(
          [get_event, count = columns_.row_count, first = result_.fingerprinter, first_sum = result_.file.event_hash] {
            Fingerprinter fingerprinter = first;
            std::uint64_t sum = first_sum;
            for (std::size_t index = 0; index < count; ++index) {
              const Event event = get_event(index);
              fingerprinter.append_event(event);
              sum += hash_file_event(event);
            }
            return std::pair(fingerprinter, sum);
          });
    };
    const std::vector<std::int64_t> zero{0};
    if (columns_.codes.values != zero || columns_.declared_fees.values != zero) {
      return hash_all([events](std::size_t index) { return events[index]; });
    }
    hash_all([events](std::size_t index) {
      return Event{events.quantities[index], events.prices[index], static_cast<std::uint32_t>(events.books[index])};
    });
  }

  // Returns false after an error.
  bool append_events(const Batch& batch) {
    const bool may_skip = has_plain_times(batch.rows);
    const bool has_many_books = result_.books.size() > kMaxCachedBookCount;
    const std::size_t event_count = columns_.row_count;
    auto next_edited = batch.selected.edited_events.begin();
    for (std::uint32_t index = 0; index < event_count; ++index) {
      const std::size_t edited_index =
          next_edited != batch.selected.edited_events.end() ? next_edited->event_index : event_count;
      index = has_many_books ? skip_trades<true>(index, edited_index) : skip_trades<false>(index, edited_index);
      if (index == event_count) break;
      const std::size_t slot = find_slot(columns_.get_events()[index].book);
      if (!append_skipped_trades(batch, slot)) return false;
      if (!append_event(batch, slot, index, index == edited_index ? &*next_edited++ : nullptr)) return false;
      BookEvents& book = book_events_[slot];
      book.can_skip = may_skip && index != edited_index;
      book.last = index;
      book.last_values = get_order_values(index);
    }
    return std::ranges::all_of(batch_slots_, [&](std::size_t slot) { return append_skipped_trades(batch, slot); });
  }

  bool append_skipped_trades(const Batch& batch, std::size_t slot) {
    BookEvents& book = book_events_[slot];
    if (book.last == book.last_appended) return true;
    result_.books[slot].history.position.append_trades(std::exchange(book.skipped_quantity, 0) -
                                                       columns_.get_events()[book.last].quantity);
    return append_event(batch, slot, book.last, nullptr);
  }

  // Returns false after an error.
  bool append_event(const Batch& batch, std::size_t slot, std::uint32_t index, const FinalRows::EditedEvent* edited) {
    const std::uint32_t row = batch.selected.event_rows[index];
    const Event event = columns_.get_events()[index];
    const OrderValues values = get_order_values(index);
    SourceRow source = block_.rows.get_source_row(batch.rows, row);
    const EventTime time = get_order_time(batch, row, edited);
    auto currency = std::bit_cast<Currency>(values.currency);
    std::optional<Reversals> reversal;
    if (edited != nullptr && edited->replacement != nullptr) {
      source = edited->replacement->source;
      currency = edited->replacement->currency.empty() ? currency : edited->replacement->currency;
    } else if (edited != nullptr) {
      const Amendment& amendment = *batch.rows.find_amendment(row);
      reversal = {amendment.original_time, source, !amendment.referenced_key.empty()};
    }
    BookHistory& history = result_.books[slot].history;
    const RangeStart start{time, values.sequence_number, currency, reversal ? &*reversal : nullptr};
    if (const BookConflict conflict = history.find_conflict(start, order_check_); conflict != BookConflict::kNone) {
      const std::uint64_t row_index = block_.rows.get_entry().rows.begin + batch.entry.first_row + row;
      result_.error.report_error({row_index, ErrorPosition::Check::kHistory}, [&] {
        return fmt::format("{}: {}", layout_.describe_row(source),
                           history.describe_conflict(conflict, start, layout_.books.get_names()[event.book],
                                                     layout_.describe_row(history.last_time_source), layout_.schema));
      });
      return false;
    }
    BookEvents& book = book_events_[slot];
    if (reversal && is_merged_at_its_trade(batch.rows, row)) {  // It must not hide these from finish_books.
      for (const std::uint32_t earlier : {book.last_trade, book.last_appended}) {
        if (earlier != kNoEvent) add_hashed_event(batch, slot, earlier);
      }
    }
    if (book.first == kNoEvent) {
      book.first = index;
      batch_slots_.push_back(slot);
    }
    book.last_appended = index;
    if (event.kind == EventKind::kTrade) {
      book.last_trade = index;
    } else {
      result_.file.has_other_event = true;
      if (const StatedPayment* const payment = batch.rows.find_payment(row)) {
        history.position.append_payment(event, *payment, source);
      }
    }
    history.append_event(event, start, source);
    // Those of the skipped trades lie between two of these.
    result_.file.add_sequence_number(start.sequence_number);
    return true;
  }

  // A merge sorts such a reversal among the events of its trade's night, which a later night does not have. So that
  // both give one closing file, the book keeps the hashes that it would have without the reversal.
  [[nodiscard]] bool is_merged_at_its_trade(const PackedBatch& rows, std::uint32_t row) const {
    return layout_.schema.merges_by_time && rows.get_action(row) == RowAction::kReverse &&
           !get_reversal_time(rows, row).has_value();
  }

  void add_hashed_event(const Batch& batch, std::size_t slot, std::uint32_t index) {
    hashed_events_.push_back({batch.selected.event_rows[index], slot, columns_.get_events()[index]});
  }

  static EventTime get_order_time(const Batch& batch, std::uint32_t row, const FinalRows::EditedEvent* edited) {
    const bool is_reversal = edited != nullptr && edited->replacement == nullptr;
    return is_reversal ? get_reversal_time(batch.rows, row) : batch.rows.get_time(row);
  }

  void summarize_amendments(const Batch& batch) {
    const PackedBatch& rows = batch.rows;
    for (const std::uint32_t row : batch.selected.special_rows) {
      const RowAction action = rows.get_action(row);
      if (action != RowAction::kReverse && (action != RowAction::kBook || !has_date(rows.get_time(row)))) continue;
      const Event event = block_.rows.get_event(rows, row);
      const std::size_t slot = find_slot(event.book);
      AmendmentHistory history;
      if (action == RowAction::kBook) {
        history.row_times.add_time(rows.get_time(row));
      } else {
        const bool is_booked = std::ranges::binary_search(batch.selected.event_rows, row);
        history = summarize_reversal(block_.rows, rows, row, is_booked);
        for (const BookedReversal& booked : std::exchange(history.booked_reversals, {}))
          booked_reversals_[slot].push_back(booked);
        // The book gets the hashes that it would have if the trade were of an earlier night.
        if (!is_booked)
          hashed_events_.push_back(
              {row, slot, is_merged_at_its_trade(rows, row) ? event : reverse_trade(event), false});
      }
      result_.books[slot].history.add_amendments({&history, 1});
    }
  }

  void finish_books(const Batch& batch) {
    const bool is_unsorted = !hashed_events_.empty();
    for (const std::size_t slot : batch_slots_) {
      const BookEvents book = std::exchange(book_events_[slot], {});
      if (!result_.books[slot].history.has_first_event() && book.first < std::min(book.last_trade, book.last)) {
        add_hashed_event(batch, slot, book.first);
      }
      if (book.last_trade < book.last) add_hashed_event(batch, slot, book.last_trade);
      add_hashed_event(batch, slot, book.last);
    }
    if (is_unsorted) std::ranges::sort(hashed_events_, {}, &HashedEvent::row);
    for (const HashedEvent& event : hashed_events_) append_hashes(batch.rows, event);
    hashed_events_.clear();
    batch_slots_.clear();
  }

  void append_hashes(const PackedBatch& rows, const HashedEvent& hashed) {
    const auto& [row, slot, event, is_booked] = hashed;
    BookHistory& history = result_.books[slot].history;
    const EventTime time = rows.get_time(row);
    const bool stands_for_trade = is_merged_at_its_trade(rows, row);
    const std::string_view key = stands_for_trade && !is_booked
                                     ? std::string_view(rows.find_amendment(row)->referenced_key)
                                     : rows.get_key(row, key_buffer_);
    const std::uint32_t hash = hash_final_event(event, time, key, name_hashes_[slot]);
    if (!history.has_first_event()) {
      history.first_event_hash = !key.empty() || has_date(time) ? hash : 0;
      history.begins_with_reversal = is_booked && rows.get_action(row) == RowAction::kReverse;
    }
    if (stands_for_trade && is_booked) return;
    if (event.kind == EventKind::kTrade) {
      history.append_hashes(std::uint64_t{hash} << 32U | hash, hash_keyed_trade(event, key));
    } else {
      history.append_hashes(hash, 0);
    }
  }

  void summarize_file(const Batch& batch) {
    const PackedBatch& rows = batch.rows;
    const FinalRows& selected = batch.selected;
    FileHistory& file = result_.file;
    // Once a time has increased, only the last one counts, and one row shows whether all of a form have a time.
    const bool needs_only_last_row =
        rows.has_one_time_form() && (file.has_time_increase || !rows.has_times()) && selected.edited_events.empty();
    auto next_edited = selected.edited_events.begin();
    for (std::size_t index = needs_only_last_row ? columns_.row_count - 1 : 0; index < columns_.row_count; ++index) {
      const std::uint32_t row = selected.event_rows[index];
      const bool is_edited = next_edited != selected.edited_events.end() && next_edited->event_index == index;
      const EventTime time = get_order_time(batch, row, is_edited ? &*next_edited++ : nullptr);
      file.row_times.is_complete &= rows.get_time(row).has_value();
      file.append_times(time, time);
    }
    for (const std::uint32_t row : selected.special_rows) {
      file.row_times.add_times({{rows.get_time(row), rows.get_time(row)}, rows.get_time(row).has_value()});
    }
    if (block_.rows.get_entry().summary.has_keyless_row && !file.has_keyless_event) {
      file.has_keyless_event =
          std::ranges::any_of(selected.event_rows, [&](std::uint32_t row) { return !rows.has_key(row); });
    }
  }

  const EditedBlock& block_;
  const InputLayout& layout_;
  std::span<const BookHistory> earlier_books_;
  OrderCheck order_check_;
  BlockHistory result_;
  std::vector<std::uint32_t> slots_;        // By book: 1 + its index in result_.books, or 0.
  std::vector<std::uint64_t> name_hashes_;  // As result_.books.
  std::vector<BookEvents> book_events_;     // Likewise.
  std::map<std::size_t, std::vector<BookedReversal>> booked_reversals_;  // By slot. The histories get them at the end.
  // Of the current batch.
  std::vector<std::size_t> batch_slots_;
  std::vector<HashedEvent> hashed_events_;
  EventColumns columns_;  // Of its annotations, only the nanoseconds.
  IntegerColumn sequence_numbers_;
  IntegerColumn currencies_;
  std::string key_buffer_;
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
    result.selection.add_rows({row, end_row});
    row = static_cast<std::uint32_t>(end_row);
    if (row == batch.row_count) return result;
    if (!rows.is_hidden(row)) result.special_rows.push_back(row);
    if (!amendments.empty() && amendments[0].row == row) amendments = amendments.subspan(1);
    if (row != edited_row) continue;
    if (edits[0].kind == RowEdit::Kind::kRemoveMisdated) {
      result.special_rows.pop_back();
    } else if (edits[0].kind != RowEdit::Kind::kRemove) {
      result.edited_events.push_back(
          {result.event_rows.size(), edits[0].replacement.empty() ? nullptr : edits[0].replacement.data()});
      result.event_rows.push_back(row);
      result.selection.add_rows({row, row + 1});
    }
    edits = edits.subspan(1);
  }
}

BlockHistory summarize_block(const EditedBlock& block, std::span<const BookHistory> earlier_books) {
  return BlockSummarizer(block, earlier_books).summarize_batches();
}

void unpack_final_events(const EditedBlock& block, const BlockIndex::Batch& batch, const PackedBatch& rows,
                         Scaling scaling, EventColumns& result) {
  const FinalRows selected = select_final_rows(block, batch, rows);
  unpack_events(block.rows, rows, selected, scaling, result);
  block.rows.unpack_annotations(rows, selected.selection, result);
  for (const auto& [index, replacement] : selected.edited_events) {
    if (replacement == nullptr) continue;
    result.file_indices.set_value(result.row_count, index, replacement->source.file_index);
    result.lines.set_value(result.row_count, index, static_cast<std::int64_t>(replacement->source.line));
  }
  for (std::size_t column = 0; column < result.kept_columns.size(); ++column) {
    replace_kept_values(selected, column, result.kept_columns[column]);
  }
}

}  // namespace rankscan::replay
