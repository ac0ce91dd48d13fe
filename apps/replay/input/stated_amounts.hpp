// Compares the amount in the row of an event without a quantity with position times price. Only a replay knows the
// opening position, so a conversion stores the amounts, and the replay compares them before its first step.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "rankscan/affine.hpp"
#include "replay/input/event_stream.hpp"

namespace rankscan::replay {

constexpr bool pays_for_position(const Event& event) noexcept {
  return event.kind == EventKind::kFinancing || event.kind == EventKind::kCloseOut ||
         (event.kind == EventKind::kDividend && event.quantity == 0);
}

struct StatedAmount {
  struct Reading {
    float value = 0;
    std::uint32_t amount_index = 0;  // Into CsvColumns::amount_fields.
  };

  std::vector<Reading> readings{};  // Of each amount other than 0, under each decimal separator and exchange rate.
  float listed_charges = 0;
  bool may_have_other_currency = false;

  static auto get_fields(auto& self) {
    return std::tie(self.readings, self.listed_charges, self.may_have_other_currency);
  }
};

class StatedAmounts {
 public:
  struct InputFile {
    std::string name;
    std::vector<std::uint8_t> is_signed;  // By amount index.

    static auto get_fields(auto& self) { return std::tie(self.name, self.is_signed); }
  };
  // factor * opening position + offset, modulo 2^128. That is exact for every position that a book can hold.
  struct Position {
    __uint128_t factor = 1;
    __uint128_t offset = 0;
  };
  struct Row {
    std::uint64_t payment_index = 0;  // Among the events that pay for the whole position.
    std::uint64_t line = 0;
    StatedAmount amount;
    std::uint32_t file_index = 0;
    // apply_events() sets the remaining members.
    std::uint32_t book = 0;
    EventKind kind = EventKind::kDividend;
    std::int64_t price = 0;
    Position position{};

    static auto get_fields(auto& self) {
      return std::tie(self.payment_index, self.line, self.amount, self.file_index, self.book, self.kind, self.price,
                      self.position);
    }
  };
  struct Table {
    std::vector<InputFile> files;
    std::deque<Row> rows;  // By ascending payment index.

    static auto get_fields(auto& self) { return std::tie(self.files, self.rows); }
    [[nodiscard]] bool has_valid_indices(std::size_t book_count) const;
    // Throws InputError.
    void check_positions(const std::function<Int128(std::uint32_t book)>& get_opening_position) const;
  };

  // For a CSV file.
  void begin_file(std::string file_name) { table_.files.push_back({std::move(file_name), {}}); }
  // Takes AmountSigns::find_signed_columns() of the current file.
  void set_signed_columns(const std::vector<bool>& is_signed) {
    table_.files.back().is_signed.assign(is_signed.begin(), is_signed.end());
  }
  // For a converted file, before its events are added.
  void add_table(Table table);
  // Each event of the input other than a trade must be passed to one of these.
  void add_events(std::span<const Event> events);
  void add_row(const Event& event, const StatedAmount& amount, std::uint64_t line);

  // For an input that was added from the last event to the first, before apply_events().
  void reverse_rows();
  // Takes the final events in order, after their rows were added. Another thread may add later rows meanwhile.
  void apply_events(std::span<const Event> events);
  [[nodiscard]] Table take_table() { return std::move(table_); }

 private:
  std::mutex mutex_;  // Guards table_.rows.
  Table table_;
  std::uint64_t payment_count_ = 0;
  std::uint64_t applied_payment_count_ = 0;
  std::size_t applied_row_count_ = 0;
  std::vector<Position> positions_;  // By book.
};

}  // namespace rankscan::replay
