// Compares the amount in the row of an event without a quantity with position times price. Only a replay knows the
// opening position, so a conversion stores the amounts, and the replay compares them before its first step.
// The first rows are in the row table, and all others in a BlockList.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "rankscan/affine.hpp"
#include "replay/input/book_table.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/file.hpp"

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
  static constexpr std::size_t kFirstRowCount = 1 << 16;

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
    [[nodiscard]] bool is_valid_row(const Row& row, std::size_t book_count) const;
    // Checks `rows`, and then `later_rows`. Throws InputError.
    void check_positions(BlockList later_rows, std::size_t book_count,
                         const std::function<Int128(std::uint32_t book)>& get_opening_position) const;
  };

  // If `is_reversed`, all events are added from the last to the first, before apply_events().
  explicit StatedAmounts(bool is_reversed) : is_reversed_(is_reversed) {}

  // For a CSV file.
  void begin_file(std::string file_name) { table_.files.push_back({std::move(file_name), {}}); }
  // Takes AmountSigns::find_signed_columns() of the current file.
  void set_signed_columns(const std::vector<bool>& is_signed) {
    table_.files.back().is_signed.assign(is_signed.begin(), is_signed.end());
  }
  // For a converted file, before its events are added.
  void add_table(Table table, BlockList later_rows);
  // Each event of the input other than a trade must be passed to one of these.
  void add_events(std::span<const Event> events);
  void add_row(const Event& event, const StatedAmount& amount, std::uint64_t line);

  // Takes the final events in order, after their rows were added. Another thread may add later rows meanwhile.
  void apply_events(std::span<const Event> events);
  // Returns the first kFirstRowCount rows, and the later ones.
  [[nodiscard]] std::pair<Table, BlockList> take_rows();

 private:
  // The converted file whose events are being added.
  struct ConvertedFile {
    Table table;  // Without rows.
    BlockList later_rows;
    std::uint64_t first_payment_index = 0;
    std::uint32_t first_file_index = 0;
    std::uint64_t end_payment_index = 0;  // After the last row that has been read.
  };

  void add_stored_row(Row row);
  void write_later_rows();
  void spill_pending_rows();
  // Returns the next row to apply, or nullptr.
  Row* peek_pending_row();
  void retain_row(Row row);

  bool is_reversed_;                             // Until the first apply_events().
  std::mutex mutex_;                             // Guards pending_rows_.
  std::deque<Row> pending_rows_;                 // Added, but not yet applied.
  std::optional<File> spill_file_;               // Blocks of the pending rows of a reversed input.
  std::vector<std::uint64_t> spill_offsets_{0};  // Of each block, and of the end of the last.
  ConvertedFile converted_file_;
  Table table_;
  std::vector<Row> unwritten_rows_;  // They follow later_rows_.
  BlockList later_rows_;
  std::uint64_t payment_count_ = 0;
  std::uint64_t applied_payment_count_ = 0;
  std::vector<Position> positions_;  // By book.
};

}  // namespace rankscan::replay
