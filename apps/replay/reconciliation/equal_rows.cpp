#include "replay/reconciliation/equal_rows.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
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

// Two rows with common values may be one if their quantities are equal or one is unstated, and their times are equal or
// one is vague. A row therefore joins up to four groups: that of its common values, and those that also have its
// quantity, its time or both. Each group then needs to remember only a few rows.
struct GroupedRow {
  struct Group {
    std::array<std::int64_t, 5> values{};
    std::optional<std::int64_t> quantity{};
    std::optional<std::int64_t> nanoseconds{};

    static auto get_fields(auto& self) { return std::tie(self.values, self.quantity, self.nanoseconds); }
    friend auto operator<=>(const Group&, const Group&) = default;
  };

  Group group;
  std::uint64_t index = 0;
  std::uint32_t file_index = 0;
  SourceRow source;
  EventTime time;
  bool has_key = false;
  bool has_quantity = false;  // One that the common values lack.

  [[nodiscard]] bool has_vague_time() const noexcept { return time.is_date() || !time.has_value(); }
  // Whether the other rows of its group may have another time, although none is vague.
  [[nodiscard]] bool needs_equal_time() const noexcept {
    return !has_vague_time() && !group.nanoseconds && group.values.back() != time.nanoseconds;
  }
  static auto get_fields(auto& self) {
    return std::tie(self.group, self.index, self.file_index, self.source, self.time, self.has_key, self.has_quantity);
  }
  friend bool operator<(const GroupedRow& left, const GroupedRow& right) {
    return std::tie(left.group, left.index) < std::tie(right.group, right.index);
  }
};

// Without `compares_all_rows`, two files may have equal rows that have no time.
class EqualRowCheck {
 public:
  EqualRowCheck(const InputLayout& layout, bool compares_all_rows, EarliestError& errors)
      : layout_(layout), compares_all_rows_(compares_all_rows), errors_(errors) {}

  // The rows of each group are consecutive, and in their order.
  void add_row(const GroupedRow& row) {
    if (!first_rows_.empty() && first_rows_.begin()->second.row.group != row.group) first_rows_.clear();
    const auto key_names = row.has_key ? layout_.files[row.file_index].key_names : std::vector<std::string>();
    const std::int64_t day = has_date(row.time) ? get_local_day(row.time) : 0;
    for (const auto& [form, first] : first_rows_) {
      if (!key_names.empty() && std::get<0>(form) == key_names) continue;
      if (!row.group.quantity && row.has_quantity && first.row.has_quantity) continue;
      if (row.needs_equal_time() && !first.row.has_vague_time()) continue;
      compare_rows(first.row, row);
      if (const auto entry = first.rows_by_day.find(day); entry != first.rows_by_day.end()) {
        compare_rows(entry->second, row);
      }
    }
    first_rows_.try_emplace({key_names, row.has_vague_time(), row.has_quantity}, FirstRows{row})
        .first->second.rows_by_day.try_emplace(day, row);
  }

 private:
  struct FirstRows {
    GroupedRow row;
    std::map<std::int64_t, GroupedRow> rows_by_day{};  // The common values lack the day if a file has no times.
  };

  void compare_rows(const GroupedRow& earlier, const GroupedRow& row) {
    if (earlier.file_index == row.file_index || !may_be_same_time(earlier.time, row.time)) return;
    if (!compares_all_rows_ && !(earlier.time.has_value() && row.time.has_value())) return;
    errors_.report_error(row.index, [&] {
      return fmt::format(
          "{}: the row equals one of an earlier file ({}), and the two have no keys in the same columns; remove "
          "one, or pass --duplicates keep if both apply",
          layout_.describe_row(row.source), layout_.describe_row(earlier.source));
    });
  }

  const InputLayout& layout_;
  bool compares_all_rows_;
  EarliestError& errors_;
  // Of the current group. By the key columns, has_vague_time() and has_quantity.
  std::map<std::tuple<std::vector<std::string>, bool, bool>, FirstRows> first_rows_;
};

void check_equal_groups(const InputLayout& layout, ExternalSorter<ValueUse>& uses, EqualRowCheck check) {
  ExternalSorter<GroupedRow> subgroups(layout.limits);
  while (uses.peek_record() != nullptr) {
    const ValueUse use = uses.take_record();
    const Row& row = use.row;
    const bool has_quantity = row.event.kind == EventKind::kDividend && row.event.quantity != 0;
    const auto make_row = [&](std::optional<std::int64_t> quantity, std::optional<std::int64_t> nanoseconds) {
      return GroupedRow{{use.values, quantity, nanoseconds},
                        row.index,
                        row.file_index,
                        row.source,
                        row.time,
                        !row.key.empty(),
                        has_quantity};
    };
    const GroupedRow grouped = make_row(std::nullopt, std::nullopt);
    check.add_row(grouped);
    if (has_quantity) subgroups.add_record(make_row(row.event.quantity, std::nullopt));
    if (!grouped.needs_equal_time()) continue;
    subgroups.add_record(make_row(std::nullopt, row.time.nanoseconds));
    if (has_quantity) subgroups.add_record(make_row(row.event.quantity, row.time.nanoseconds));
  }
  for (subgroups.finish_input(); subgroups.peek_record() != nullptr;) check.add_row(subgroups.take_record());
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
  if (comparison.kind != ValueComparison::Kind::kOwners) {
    return check_equal_groups(layout, uses, {layout, comparison.kind == ValueComparison::Kind::kAllRows, errors});
  }
  while (uses.peek_record() != nullptr) check_owner_group(layout, uses, errors);
}

}  // namespace rankscan::replay
