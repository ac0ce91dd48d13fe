// Compares the amount in the row of an event without a quantity with position times price. Only a replay knows the
// opening position, so the reader collects the amounts, and the replay compares them before its first step.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <span>
#include <string>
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
};

class StatedAmounts {
 public:
  // If `is_reversed`, the events are added from the last to the first.
  explicit StatedAmounts(bool is_reversed) : is_reversed_(is_reversed) {}

  void begin_file(std::string file_name) { files_.push_back({std::move(file_name), {}}); }
  // Takes AmountSigns::find_signed_columns() of the current file.
  void set_signed_columns(std::vector<bool> is_signed) { files_.back().is_signed = std::move(is_signed); }
  // Each event of the input other than a trade must be passed to one of these.
  void add_events(std::span<const Event> events);
  void add_row(const Event& event, const StatedAmount& amount, std::uint64_t line);

  // `read_events` passes the converted events, whose books are indices into `opening_books`. Throws InputError.
  void check_positions(std::span<const AffineState> opening_books,
                       const std::function<void(const EventSink&)>& read_events) const;

 private:
  struct InputFile {
    std::string name;
    std::vector<bool> is_signed;
  };
  struct Entry {
    std::uint64_t payment_index = 0;  // Among the events that pay for the whole position.
    std::size_t file_index = 0;
    std::uint64_t line = 0;
    StatedAmount amount;
  };

  void check_entry(const Entry& entry, const Event& event, double position) const;

  bool is_reversed_;
  std::vector<InputFile> files_;
  std::uint64_t payment_count_ = 0;
  std::deque<Entry> entries_;  // In the order in which they are applied.
};

}  // namespace rankscan::replay
