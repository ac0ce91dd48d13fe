// Finds a trade that two exports both have, but with its key in two spellings.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/external_sorter.hpp"
#include "replay/reconciliation/input_layout.hpp"

namespace rankscan::replay {

[[nodiscard]] bool needs_spelling_check(const InputLayout& layout);

// Reports a row with the event of an earlier row, a time that may be the same, and a key that differs only
// - in a null part, such as a missing venue; or
// - in letter case, leading zeros, punctuation or an exponent, if the rows are in two files.
class SpellingCheck {
 public:
  explicit SpellingCheck(const InputLayout& layout);

  // `key_hash` is equal for all spellings of the row's key. The rows of each hash are consecutive.
  void add_row(std::uint64_t key_hash, const Row& row);
  void report_errors(EarliestError& errors);

 private:
  const InputLayout& layout_;
  bool is_needed_;
  std::size_t part_count_;
  ExternalSorter<HashedRow> compared_rows_;
  // Most hashes have one key, whose rows need no comparison. They wait here until another key appears.
  std::uint64_t key_hash_ = 0;
  bool is_waiting_ = true;
  std::vector<Row> waiting_rows_;
};

}  // namespace rankscan::replay
