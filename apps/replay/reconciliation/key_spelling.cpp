#include "replay/reconciliation/key_spelling.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>
#include <string>
#include <utility>

#include "replay/hash.hpp"
#include "replay/reconciliation/key_folding.hpp"
#include "replay/schema/time_relation.hpp"

namespace rankscan::replay {
namespace {

bool is_other_spelling(const Row& earlier, const Row& row) {
  if (earlier.key == row.key || earlier.event != row.event) return false;
  // A reversal would miss its trade, and be booked as that of an earlier night.
  const bool may_reverse = earlier.action == RowAction::kBook && row.action == RowAction::kReverse;
  const EventTime& time = may_reverse ? row.amendment.original_time : row.time;
  if ((earlier.action != row.action && !may_reverse) || !may_be_same_time(earlier.time, time)) return false;
  for (std::string_view left = earlier.key, right = row.key; !left.empty() && !right.empty();) {
    const std::string_view left_part = take_key_part(left);
    const std::string_view right_part = take_key_part(right);
    if (left_part != right_part && !left_part.empty() && !right_part.empty() &&
        (earlier.file_index == row.file_index || fold_key(left_part, 1) != fold_key(right_part, 1))) {
      return false;
    }
  }
  return true;
}

KeyPartSet find_present_parts(std::string_view key) {
  KeyPartSet parts = 0;
  for (KeyPartSet bit = 1; bit != 0 && !key.empty(); bit <<= 1U) parts |= take_key_part(key).empty() ? 0 : bit;
  return parts;
}

void compare_rows(const InputLayout& layout, const Row& earlier, const Row& row, EarliestError& errors) {
  if (!is_other_spelling(earlier, row)) return;
  errors.report_error(row.index, [&] {
    return fmt::format(
        "{}: the row equals an earlier one ({}), and the keys {} and {} may be two spellings of one; write them "
        "alike, or pass --duplicates keep if both rows apply",
        layout.describe_row(row.source), layout.describe_row(earlier.source), quote_key(row.key),
        quote_key(earlier.key));
  });
}

// Each group has the rows of two sets of parts.
void check_mixed_part_sets(const InputLayout& layout, ExternalSorter<SpelledRow>& rows, EarliestError& errors) {
  std::vector<SpelledRow> held_rows;
  while (rows.peek_record() != nullptr) {
    SpelledRow next = rows.take_record();
    if (!held_rows.empty() && held_rows.front().hash != next.hash) held_rows.clear();
    if (!next.is_streamed) {
      held_rows.push_back(std::move(next));
      continue;
    }
    for (const SpelledRow& held : held_rows) {
      const bool is_earlier = held.row.index < next.row.index;
      compare_rows(layout, is_earlier ? held.row : next.row, is_earlier ? next.row : held.row, errors);
    }
  }
}

}  // namespace

bool needs_spelling_check(const InputLayout& layout) {
  const std::size_t part_count = count_key_parts(layout.schema);
  std::size_t comparable_count = 0;  // A file with a key scope is also compared with itself.
  for (const LayoutFile& file : layout.files) {
    comparable_count += file.key_names.empty() ? 0 : file.key_names.size() > part_count ? 2 : 1;
  }
  return comparable_count >= 2 && layout.schema.duplicate_policy != DuplicatePolicy::kKeep;
}

SpellingCheck::SpellingCheck(const InputLayout& layout)
    : layout_(layout),
      is_needed_(needs_spelling_check(layout)),
      part_count_(count_key_parts(layout.schema)),
      compared_rows_(layout.limits) {}

void SpellingCheck::add_row(std::uint64_t key_hash, const Row& row) {
  if (!is_needed_) return;
  if (key_hash != std::exchange(key_hash_, key_hash)) {
    waiting_rows_.clear();
    is_waiting_ = true;
  }
  waiting_rows_.push_back(row);
  waiting_rows_.back().kept_values.clear();
  is_waiting_ &= row.key == waiting_rows_.front().key && waiting_rows_.size() <= layout_.limits.sort_run_length;
  if (is_waiting_) return;
  for (Row& waiting : waiting_rows_) {
    const KeyPartSet parts = *part_sets_.insert(find_present_parts(waiting.key)).first;
    const std::uint64_t hash = hash_row(waiting, parts, parts);
    compared_rows_.add_record({hash, false, std::move(waiting)});
  }
  waiting_rows_.clear();
}

void SpellingCheck::add_reversal(std::uint64_t key_hash, const Row& reversal) {
  if (!is_needed_) return;
  Row row = reversal;
  row.key = row.amendment.referenced_key;
  add_row(key_hash, row);
}

std::uint64_t SpellingCheck::hash_row(const Row& row, KeyPartSet parts, KeyPartSet other_parts) const {
  std::uint64_t hash = hash_object(
      std::array{fold_key(row.key, part_count_), std::min(parts, other_parts), std::max(parts, other_parts)},
      hash_event(row.event, std::uint64_t{row.event.book} << 8U));
  std::string_view key = row.key;
  for (KeyPartSet common_parts = parts & other_parts; common_parts != 0; common_parts >>= 1U) {
    const std::string_view part = take_key_part(key);
    if ((common_parts & 1U) != 0) hash = hash_object(fold_key(part, 1), hash);
  }
  return hash;
}

// Only the first row of each key counts, because the key join compares the others with it.
void SpellingCheck::check_equal_part_sets(ExternalSorter<SpelledRow>& mixed_rows, EarliestError& errors) {
  const std::uint64_t hash = compared_rows_.peek_record()->hash;
  std::vector<Row> first_rows;
  std::set<std::string> keys;
  while (compared_rows_.peek_record() != nullptr && compared_rows_.peek_record()->hash == hash) {
    Row row = compared_rows_.take_record().row;
    if (!keys.insert(row.key).second) continue;
    // Within a file, two spellings differ in a null part, which a KeyPartSet shows unless the key has too many.
    const bool has_few_parts = std::ranges::count(row.key, kKeySeparator) < std::numeric_limits<KeyPartSet>::digits;
    for (const Row& earlier : first_rows) {
      if ((has_few_parts && earlier.file_index == row.file_index) || errors.get_position().row_index < row.index) break;
      compare_rows(layout_, earlier, row, errors);
    }
    const KeyPartSet parts = find_present_parts(row.key);
    for (const KeyPartSet other_parts : part_sets_) {
      // A subset is less, and few rows with it can share a group.
      if (other_parts != parts) mixed_rows.add_record({hash_row(row, parts, other_parts), other_parts < parts, row});
    }
    first_rows.push_back(std::move(row));
  }
}

void SpellingCheck::report_errors(EarliestError& errors) {
  compared_rows_.finish_input();
  ExternalSorter<SpelledRow> mixed_rows(layout_.limits);
  while (compared_rows_.peek_record() != nullptr) check_equal_part_sets(mixed_rows, errors);
  mixed_rows.finish_input();
  check_mixed_part_sets(layout_, mixed_rows, errors);
}

}  // namespace rankscan::replay
