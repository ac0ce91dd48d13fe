// One row of an input with all its values. Only the few rows that a join compares take this form.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "replay/csv/row_batch.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {

struct Row {
  std::uint64_t index = 0;       // Among all rows of the input, in the order in which they apply.
  std::uint32_t file_index = 0;  // Of the input's file. For a stored input, `source` names a file behind it.
  SourceRow source;
  Event event;
  RowAction action = RowAction::kBook;
  EventTime time;
  Currency currency;
  std::string key;
  Amendment amendment;  // Unless the action is kBook.
  std::vector<std::string> kept_values;

  // As how many rows it counts in ReconciliationLimits::sort_run_length, which thereby also bounds the bytes.
  [[nodiscard]] std::size_t get_weight() const noexcept {
    constexpr std::size_t kUnitBytes = 512;
    std::size_t byte_count = key.size() + amendment.referenced_key.size() + kept_values.size() * sizeof(std::string);
    for (const std::string& value : kept_values) byte_count += value.size();
    return 1 + byte_count / kUnitBytes;
  }
  static auto get_fields(auto& self) {
    auto& event = self.event;  // It has padding.
    return std::tie(self.index, self.file_index, self.source, event.quantity, event.price, event.book, event.kind,
                    event.fee_kind, event.declared_fee, self.action, self.time, self.currency, self.key, self.amendment,
                    self.kept_values);
  }
};

struct TimedRow {
  EventTime time;
  SourceRow source;

  static auto get_fields(auto& self) { return std::tie(self.time, self.source); }
};

[[nodiscard]] inline std::string quote_key(std::string key) {
  std::ranges::replace(key, kKeySeparator, ' ');
  return quote_value(key);
}

// What the key join does to a row. A cancellation or a correction without an edit becomes no event.
struct RowEdit {
  enum class Kind : std::uint8_t {
    kRemove,
    kReplace,  // By the source, the event, the currency and the kept values of `replacement`, which has no others.
    kReverse,  // The row is a cancellation that books the opposite trade.
    // The trade is dated after its own cancellation, so its time is wrong and must not become the book's last.
    kRemoveMisdated,
  };

  std::uint64_t row_index = 0;
  Kind kind = Kind::kRemove;
  std::vector<Row> replacement{};  // One for kReplace. An optional would enlarge every edit.

  static auto get_fields(auto& self) { return std::tie(self.row_index, self.kind, self.replacement); }
  friend bool operator<(const RowEdit& left, const RowEdit& right) { return left.row_index < right.row_index; }
};

}  // namespace rankscan::replay
