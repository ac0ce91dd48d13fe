// Finds a trade that two exports both have, but with its key in two spellings.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <tuple>
#include <vector>

#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/external_sorter.hpp"
#include "replay/reconciliation/input_layout.hpp"

namespace rankscan::replay {

[[nodiscard]] bool needs_spelling_check(const InputLayout& layout);

using KeyPartSet = std::uint64_t;  // A bit for each of the first 64 parts of a key that is not null.

// Sorts into groups of rows whose keys may be two spellings of one.
struct SpelledRow {
  std::uint64_t hash = 0;
  bool is_streamed = false;  // It is compared with the others of its group, but not held in memory.
  Row row;

  static auto get_fields(auto& self) { return std::tie(self.hash, self.is_streamed, self.row); }
  friend bool operator<(const SpelledRow& left, const SpelledRow& right) {
    return std::tie(left.hash, left.is_streamed, left.row.index) <
           std::tie(right.hash, right.is_streamed, right.row.index);
  }
};

// Reports a row with the event of an earlier row, a time that may be the same, and a key that differs only
// - in a null part, such as a missing venue; or
// - in letter case, leading zeros, punctuation or an exponent, if the rows are in two files.
class SpellingCheck {
 public:
  explicit SpellingCheck(const InputLayout& layout);

  // `key_hash` is equal for all spellings of the row's key. The rows of each hash are consecutive.
  void add_row(std::uint64_t key_hash, const Row& row);
  // Likewise, for the key to which it refers. It is compared with other reversals, and with earlier trades.
  void add_reversal(std::uint64_t key_hash, const Row& reversal);
  void report_errors(EarliestError& errors);

 private:
  // Equal for two rows with these sets of parts if they have one event, and all parts that both have fold equally.
  [[nodiscard]] std::uint64_t hash_row(const Row& row, KeyPartSet parts, KeyPartSet other_parts) const;
  void check_equal_part_sets(ExternalSorter<SpelledRow>& mixed_rows, EarliestError& errors);

  const InputLayout& layout_;
  bool is_needed_;
  std::size_t part_count_;
  ExternalSorter<SpelledRow> compared_rows_;  // Each group has one set of parts.
  std::set<KeyPartSet> part_sets_;            // Of those rows.
  // Most hashes have one key, whose rows need no comparison. They wait here until another key appears.
  std::uint64_t key_hash_ = 0;
  bool is_waiting_ = true;
  std::vector<Row> waiting_rows_;
};

}  // namespace rankscan::replay
