// Consecutive rows of one trade file, by column. Each row has passed every check that needs no other row.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "rankscan/affine.hpp"
#include "replay/input/event.hpp"
#include "replay/input/event_batch.hpp"
#include "replay/input/event_time.hpp"
#include "replay/schema/currency.hpp"
#include "replay/schema/key_reader.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

inline constexpr std::int64_t kNoSequenceNumber = -1;

[[nodiscard]] constexpr bool depends_on_position(const Event& event) noexcept {
  return event.kind != EventKind::kTrade && event.kind != EventKind::kFeeSettlement &&
         (event.kind != EventKind::kDividend || event.quantity == 0);
}

// What a row says that its event pays, with kMoneyDecimals.
struct StatedPayment {
  Int128 amount = 0;   // Received by the book, after the charges. A magnitude unless is_signed.
  Int128 charges = 0;  // Paid by the book.
  Int128 tolerance = 0;
  bool is_signed = false;

  // `gross_payment` is what the book receives before the charges: position * price for a dividend or a close-out, and
  // its negation for financing.
  [[nodiscard]] bool matches_payment(Int128 gross_payment) const noexcept;

  static auto get_fields(auto& self) { return std::tie(self.amount, self.charges, self.tolerance, self.is_signed); }
};

// A row that cancels or corrects a trade. A correction or a reversal states a whole trade. A cancellation may omit
// values, which are 0 in its Event, and those that it states are the trade's own: the quantity is not negated.
struct Amendment {
  std::uint32_t row = 0;  // Index in the batch.
  // The row's own key if it has no reference. Only a reversal may have neither.
  std::string referenced_key;
  bool has_book = true;  // Always true without Schema::has_global_keys(), and so are has_side and has_quantity.
  bool has_side = true;  // Otherwise the quantity is a magnitude.
  bool has_quantity = true;
  bool has_price = true;
  EventTime original_time{};
  bool has_fee = false;     // A declared fee column is not null.
  bool is_omitted = false;  // As in RowMeaning.
  HiddenAmendment hidden = HiddenAmendment::kNone;
  bool is_sale = false;  // Of the trade, if has_side.
  // Of a cancellation without has_book or a hidden amendment, the parts that it states.
  std::string account{};
  std::string symbol{};
  std::optional<StatedPayment> payment{};  // Of a cancellation. The signs of its amount and charges say nothing.
  // With an undeclared key: for make_scoped_key(), or of a reversal that is not hidden for make_skipped_key().
  std::uint64_t scope_hash = 0;

  static auto get_fields(auto& self) {
    return std::tie(self.row, self.referenced_key, self.has_book, self.has_side, self.has_quantity, self.has_price,
                    self.original_time, self.has_fee, self.is_omitted, self.hidden, self.is_sale, self.account,
                    self.symbol, self.payment, self.scope_hash);
  }
};

// An undeclared key together with the book and the side of its row, as an element of RowBatch::omitted_keys.
[[nodiscard]] inline std::string make_scoped_key(std::string_view key, std::uint64_t scope_hash) {
  return std::string(key).append(1, '\0').append(reinterpret_cast<const char*>(&scope_hash), sizeof scope_hash);
}

// The key of any skipped row that cancels no trade, as an element of RowBatch::omitted_keys. `book_hash` is 0 for a
// declared key.
[[nodiscard]] inline std::string make_skipped_key(std::string_view key, std::uint64_t book_hash) {
  return make_scoped_key(key, book_hash).append(1, '\0');
}

// The amount of an event that pays for the whole position, which no single row can check.
struct PositionPayment {
  std::uint32_t row = 0;  // Index in the batch.
  StatedPayment payment;

  static auto get_fields(auto& self) { return std::tie(self.row, self.payment); }
};

struct RowBatch {
  std::uint32_t file_index = 0;
  std::uint64_t first_line = 0;  // Of the parsed text in its file, from 1.

  // Each parser numbers the books that it meets, from 0, across all its batches and files. Event::book is that number.
  // `new_book_names` continue that parser's list; they are valid, joined and in the Unicode form NFC, but two
  // spellings of one name may give it twice, and a book may be listed without being used.
  std::uint32_t parser_index = 0;
  std::vector<std::string> new_book_names;

  // One element for each row. A price includes its multiplier.
  std::vector<Event> events;
  std::vector<RowAction> actions;
  std::vector<std::uint32_t> line_offsets;  // From first_line.

  // One element for each row, or none if the file has no such column.
  TextColumn keys;  // Empty for a row without a key. The parts are the key columns, and then the key scope columns.
  std::vector<EventTime> times;
  std::vector<std::int64_t> sequence_numbers;
  std::vector<Currency> currencies;  // None if no row of this batch states one.

  std::vector<TextColumn> kept_columns;  // As in Schema::get_kept_names(), each with one element for each row.

  // Those that omitted rows define, if their filter may also omit an amendment. An undeclared one is also scoped.
  // The key of each skipped row follows, as of make_skipped_key. It is empty unless `collects_omitted_keys`.
  bool collects_omitted_keys = false;
  TextColumn omitted_keys;

  // By ascending row.
  std::vector<Amendment> amendments;
  std::vector<PositionPayment> position_payments;

  [[nodiscard]] std::size_t get_row_count() const noexcept { return events.size(); }
  [[nodiscard]] std::uint64_t get_line(std::size_t row) const noexcept { return first_line + line_offsets[row]; }
  // Keeps the capacity.
  void clear_rows() noexcept;
};

}  // namespace rankscan::replay
