#include "replay/reconciliation/equal_rows.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "replay/hash.hpp"
#include "replay/input/book_name.hpp"
#include "replay/schema/calendar.hpp"
#include "replay/schema/time_relation.hpp"

namespace rankscan::replay {
namespace {

// Such an event applies once to its book, whatever the form of its time is.
bool is_dated_event(const Event& event, const EventTime& time) {
  return event.kind != EventKind::kTrade && event.kind != EventKind::kFeeSettlement && time.has_value();
}

// The values that are equal in any two rows that may be one. A dividend may be given with or without its quantity.
auto get_common_values(const Event& event, const EventTime& time, TimeResolution resolution) {
  const bool is_day = has_date(time) && (resolution == TimeResolution::kDay || is_dated_event(event, time));
  const std::int64_t common_time = is_day ? get_local_day(time) : time.nanoseconds;
  return std::array<std::int64_t, 5>{event.book, static_cast<std::int64_t>(event.kind),
                                     event.kind == EventKind::kDividend ? 0 : event.quantity, event.price,
                                     resolution == TimeResolution::kNone ? 0 : common_time};
}

// The rows of `uses` with the common values of its next one. If the book has an account, that names its owner, and rows
// with different times are different events.
void check_owner_group(const InputLayout& layout, ExternalSorter<ValueUse>& uses, EarliestError& errors) {
  const auto values = uses.peek_record()->values;
  const Row first = uses.take_record().row;
  const bool has_account = !split_book_name(layout.books.get_names()[first.event.book]).account.empty();
  std::map<std::int64_t, TimedRow> rows_by_time{{first.time.nanoseconds, {first.time, first.source}}};
  // A back office may book one event for each subaccount, at slightly different times.
  const bool needs_different_days = first.event.kind == EventKind::kSplit ||
                                    layout.schema.declares_role(Role::kIgnore) ||
                                    layout.schema.declares_role(Role::kKeep);
  const auto may_be_same_event = [&](const EventTime& left, const EventTime& right) {
    return may_be_same_time(left, right) ||
           (needs_different_days && (!has_date(left) || get_local_day(left) == get_local_day(right)));
  };
  const auto find_equal_time = [&](const Row& row) -> const SourceRow* {
    if (!has_account || may_be_same_event(first.time, row.time)) return &first.source;
    const auto next = rows_by_time.lower_bound(row.time.nanoseconds);
    for (const auto entry : {next, next == rows_by_time.begin() ? rows_by_time.end() : std::prev(next)}) {
      if (entry != rows_by_time.end() && may_be_same_event(entry->second.time, row.time)) return &entry->second.source;
    }
    rows_by_time.try_emplace(row.time.nanoseconds, TimedRow{row.time, row.source});
    return nullptr;
  };
  std::set<std::string> keys{first.key};
  while (uses.peek_record() != nullptr && uses.peek_record()->values == values) {
    const Row row = uses.take_record().row;
    if (!row.key.empty() && keys.contains(row.key)) continue;  // The key join decides.
    const SourceRow* const earlier = find_equal_time(row);
    if (earlier == nullptr) {
      keys.insert(row.key);
      continue;
    }
    errors.report_error(row.index, [&] {
      return fmt::format(
          "{}: the row repeats an event of the whole position ({}), and {}, or pass --single-owner if both rows apply",
          layout.describe_row(row.source), layout.describe_row(*earlier),
          has_account
              ? "no time distinguishes them. Another column may name two owners within the account; give it the "
                "role account too or remove one row"
              : "a column may name two owners; pass that column as --account-column or remove one row");
    });
  }
}

// The quantity 0 is unstated, and matches every other.
void visit_matching_rows(const std::map<std::int64_t, Row>& rows_by_quantity, std::int64_t quantity,
                         const auto& visit_row) {
  if (quantity == 0) {
    for (const auto& entry : rows_by_quantity) visit_row(entry.second);
    return;
  }
  for (const std::int64_t matching_quantity : {quantity, std::int64_t{0}}) {
    const auto entry = rows_by_quantity.find(matching_quantity);
    if (entry != rows_by_quantity.end()) visit_row(entry->second);
  }
}

// The rows of `uses` with the common values of its next one. Without `compares_all_rows`, two files may have equal rows
// that have no time.
void check_equal_group(const InputLayout& layout, ExternalSorter<ValueUse>& uses, bool compares_all_rows,
                       EarliestError& errors) {
  // The first row with each list of key columns and each quantity.
  using FirstRows = std::map<std::vector<std::string>, std::map<std::int64_t, Row>>;
  FirstRows all_rows;
  FirstRows vague_rows;                            // With only a date, or without a time.
  std::map<std::int64_t, FirstRows> rows_by_time;  // The others.
  const auto values = uses.peek_record()->values;
  while (uses.peek_record() != nullptr && uses.peek_record()->values == values) {
    const Row row = uses.take_record().row;
    const auto key_names = row.key.empty() ? std::vector<std::string>() : layout.files[row.file_index].key_names;
    const bool is_vague = row.time.is_date() || !row.time.has_value();
    FirstRows& own_rows = is_vague ? vague_rows : rows_by_time[row.time.nanoseconds];
    const auto compare_with_row = [&](const Row& earlier) {
      if (earlier.file_index == row.file_index || !may_be_same_time(earlier.time, row.time)) return;
      if (!compares_all_rows && !(earlier.time.has_value() && row.time.has_value())) return;
      errors.report_error(row.index, [&] {
        return fmt::format(
            "{}: the row equals one of an earlier file ({}), and the two have no keys in the same columns; remove "
            "one, or pass --duplicates keep if both apply",
            layout.describe_row(row.source), layout.describe_row(earlier.source));
      });
    };
    for (const FirstRows* const rows : {&own_rows, is_vague ? &all_rows : &vague_rows}) {
      for (const auto& [earlier_names, rows_by_quantity] : *rows) {
        if (key_names.empty() || earlier_names != key_names) {
          visit_matching_rows(rows_by_quantity, row.event.quantity, compare_with_row);
        }
      }
    }
    for (FirstRows* const rows : {&own_rows, &all_rows}) (*rows)[key_names].try_emplace(row.event.quantity, row);
  }
}

}  // namespace

void ValueComparison::add_value_hashes(const RowBlock& block, const BlockIndex::Batch& batch, const PackedBatch& rows,
                                       std::uint64_t hash_mask, HashWriter& writer) const {
  for (std::uint32_t row = 0; row < batch.row_count; ++row) {
    if (rows.get_action(row) != RowAction::kBook) continue;
    Event event = rows.get_event(row);
    const EventTime time = rows.get_time(row);
    if (kind == Kind::kOwners ? !depends_on_position(event) : kind != Kind::kAllRows && !is_dated_event(event, time)) {
      continue;
    }
    const std::uint64_t name_hash = block.get_name_hashes()[std::exchange(event.book, 0)];
    const std::uint64_t hash = hash_object(get_common_values(event, time, resolution), name_hash) & hash_mask;
    writer.add_hash({hash, hash & kTagMask}, batch.first_row + row);
  }
}

std::vector<ValueComparison> plan_value_comparisons(const InputLayout& layout) {
  const Schema& schema = layout.schema;
  if (schema.duplicate_policy == DuplicatePolicy::kKeep) return {};
  const std::vector<const LayoutFile*> files = layout.list_nonempty_files();
  std::set<std::vector<std::string>> key_columns;
  TimeResolution resolution = TimeResolution::kExact;
  for (const LayoutFile* const file : files) {
    if (!file->key_names.empty()) key_columns.insert(file->key_names);
    resolution = std::min(resolution, layout.find_first_summary(*file)->first_time_resolution);
  }
  const bool has_keyless_row =
      std::ranges::any_of(layout.blocks, [](const LayoutBlock& block) { return block.summary.has_keyless_row; });
  std::vector<ValueComparison> comparisons;
  const auto add_comparison = [&](const ValueComparison& comparison) {
    const auto is_selected = [&](const LayoutBlock& block) { return comparison.selects_block(block.summary); };
    if (std::ranges::any_of(layout.blocks, is_selected)) comparisons.push_back(comparison);
  };
  if (!schema.has_single_owner && (schema.declares_role(Role::kIgnore) || schema.declares_role(Role::kKeep) ||
                                   std::ranges::any_of(files, &LayoutFile::may_name_owners))) {
    add_comparison({ValueComparison::Kind::kOwners, TimeResolution::kNone});
  }
  if (files.size() < 2) return comparisons;
  if (key_columns.size() > 1 || (has_keyless_row && schema.duplicate_policy == DuplicatePolicy::kSkip)) {
    add_comparison({ValueComparison::Kind::kAllRows, resolution});
  } else if (has_keyless_row) {
    add_comparison({ValueComparison::Kind::kDatedEvents, TimeResolution::kExact});
  }
  return comparisons;
}

ValueUse::ValueUse(const ValueComparison& comparison, Row used_row)
    : values(get_common_values(used_row.event, used_row.time, comparison.resolution)), row(std::move(used_row)) {}

std::uint64_t ValueUse::get_partition_key() const noexcept { return hash_object(values); }

void check_equal_rows(const InputLayout& layout, const ValueComparison& comparison, ExternalSorter<ValueUse>& uses,
                      EarliestError& errors) {
  while (uses.peek_record() != nullptr) {
    if (comparison.kind == ValueComparison::Kind::kOwners) {
      check_owner_group(layout, uses, errors);
    } else {
      check_equal_group(layout, uses, comparison.kind == ValueComparison::Kind::kAllRows, errors);
    }
  }
}

}  // namespace rankscan::replay
