#include "replay/reconciliation/key_spelling.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>
#include <string>
#include <utility>

#include "replay/hash.hpp"
#include "replay/reconciliation/key_folding.hpp"
#include "replay/schema/time_relation.hpp"

namespace rankscan::replay {
namespace {

bool is_other_spelling(const Row& earlier, const Row& row) {
  if (earlier.key == row.key || earlier.event != row.event || !may_be_same_time(earlier.time, row.time)) return false;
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

// Finds the rows whose key may be another spelling of a given one: all parts that both keys have fold equally.
class SpellingIndex {
 public:
  // `row` outlives the index.
  void add_row(const Row& row) { groups_[find_present_parts(row.key)].rows.push_back(&row); }

  void visit_candidates(std::string_view key, const auto& visit_row) {
    const PartSet key_parts = find_present_parts(key);
    for (auto& [group_parts, group] : groups_) {
      const PartSet common_parts = key_parts & group_parts;
      auto& rows_by_hash = group.indices[common_parts];
      for (const Row* const row : std::span(group.rows).subspan(rows_by_hash.size())) {
        rows_by_hash.emplace(hash_parts(row->key, common_parts), row);
      }
      const auto [begin, end] = rows_by_hash.equal_range(hash_parts(key, common_parts));
      for (auto entry = begin; entry != end; ++entry) visit_row(*entry->second);
    }
  }

 private:
  using PartSet = std::uint64_t;  // A bit for each of the first 64 parts. Later ones exclude no candidate.

  struct Group {
    std::vector<const Row*> rows;
    std::map<PartSet, std::multimap<std::uint64_t, const Row*>> indices;  // Each is updated when it is searched.
  };

  static PartSet find_present_parts(std::string_view key) {
    PartSet parts = 0;
    for (PartSet bit = 1; bit != 0 && !key.empty(); bit <<= 1U) parts |= take_key_part(key).empty() ? 0 : bit;
    return parts;
  }

  static std::uint64_t hash_parts(std::string_view key, PartSet parts) {
    std::uint64_t hash = 0;
    for (; parts != 0; parts >>= 1U) {
      const std::string_view part = take_key_part(key);
      if ((parts & 1U) != 0) hash = hash_object(fold_key(part, 1), hash);
    }
    return hash;
  }

  std::map<PartSet, Group> groups_;  // By the parts that are not null.
};

// The rows of `uses` with the hash of its next one. The key join compares those with equal keys.
void check_next_group(const InputLayout& layout, ExternalSorter<HashedRow>& uses, EarliestError& errors) {
  const std::uint64_t hash = uses.peek_record()->hash;
  std::map<std::string, Row> first_rows;  // By key.
  SpellingIndex index;
  while (uses.peek_record() != nullptr && uses.peek_record()->hash == hash) {
    const Row row = uses.take_record().row;
    const auto [entry, is_new_key] = first_rows.try_emplace(row.key, row);
    if (!is_new_key) continue;
    index.visit_candidates(row.key, [&](const Row& earlier) {
      if (!is_other_spelling(earlier, row)) return;
      errors.report_error(row.index, [&] {
        return fmt::format(
            "{}: the row equals an earlier one ({}), and the keys {} and {} may be two spellings of one; write them "
            "alike, or pass --duplicates keep if both rows apply",
            layout.describe_row(row.source), layout.describe_row(earlier.source), quote_key(row.key),
            quote_key(earlier.key));
      });
    });
    index.add_row(entry->second);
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
  is_waiting_ &= row.key == waiting_rows_.front().key && waiting_rows_.size() <= layout_.limits.sort_run_length;
  if (is_waiting_) return;
  for (Row& waiting : waiting_rows_) {
    const std::uint64_t event_hash = hash_event(waiting.event, std::uint64_t{waiting.event.book} << 8U);
    const std::uint64_t hash = hash_object(fold_key(waiting.key, part_count_), event_hash);
    compared_rows_.add_record({hash, std::move(waiting)});
  }
  waiting_rows_.clear();
}

void SpellingCheck::report_errors(EarliestError& errors) {
  compared_rows_.finish_input();
  while (compared_rows_.peek_record() != nullptr) check_next_group(layout_, compared_rows_, errors);
}

}  // namespace rankscan::replay
