#include "replay/reconciliation/file_checks.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replay/csv/file_list.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

// Whether the paths first differ within a number, and that of `later` is less. The number of a descriptor has no
// meaning.
bool has_decreasing_number(std::string_view earlier, std::string_view later) {
  if (later.starts_with("/dev/fd/") || later.starts_with("/proc/")) return false;
  auto index = static_cast<std::size_t>(std::ranges::mismatch(earlier, later).in1 - earlier.begin());
  while (index > 0 && is_digit(earlier[index - 1])) --index;
  return index < std::min(earlier.size(), later.size()) && is_digit(earlier[index]) && is_digit(later[index]) &&
         is_natural_less(later, earlier);
}

}  // namespace

void FileHistory::append_range(const FileHistory& later) noexcept {
  row_times.add_times(later.row_times);
  least_sequence_number = std::min(least_sequence_number, later.least_sequence_number);
  greatest_sequence_number = std::max(greatest_sequence_number, later.greatest_sequence_number);
  event_count += later.event_count;
  event_hash += later.event_hash;
  append_times(later.first_event_time, later.last_event_time);
  has_time_increase |= later.has_time_increase;
  has_keyless_event |= later.has_keyless_event;
  has_other_event |= later.has_other_event;
}

void FileChecker::check_next_file(FileHistory history) {
  const std::size_t file = histories_.size();
  const LayoutFile& entry = layout_.files[file];
  if (entry.stored_history) history.row_times = entry.stored_history->row_times;
  histories_.push_back(history);
  if (layout_.find_first_summary(entry) == nullptr && history.row_times.span.empty()) return;
  const Schema& schema = layout_.schema;
  if (schema.row_order != RowOrder::kFile) {
    if (!entry.stored_history) check_direction(file);
    if (!nonempty_files_.empty()) check_name_order(nonempty_files_.back(), file);
  }
  if (schema.duplicate_policy != DuplicatePolicy::kKeep) {
    check_repeated_events(file);
    check_stored_overlap(file);
  }
  check_reinstatements(file);
  nonempty_files_.push_back(file);
  if (entry.is_opaque()) opaque_files_.push_back(file);
}

InputHistory FileChecker::summarize_files() const {
  InputHistory history{.reveals_repetitions = true, .has_declared_columns = true};
  const std::vector<LayoutFile>& files = layout_.files;
  for (std::size_t index = 0; index < histories_.size(); ++index) {
    const FileHistory& file = histories_[index];
    const std::optional<InputHistory>& stored = files[index].stored_history;
    history.row_times.add_times(file.row_times);
    history.has_declared_columns &= !stored || stored->has_declared_columns;
    // Without keys, a repetition shows only in a whole file and at its ends.
    const bool is_comparable =
        files.size() == 1 || (!file.has_keyless_event && files[index].key_names == files[0].key_names);
    history.reveals_repetitions &= is_comparable && (!stored || stored->reveals_repetitions);
  }
  return history;
}

// If each book has one time, only the rows of different books show that the newest row is first.
void FileChecker::check_direction(std::size_t file) const {
  const FileHistory& history = histories_[file];
  if (history.has_other_event && !history.has_time_increase && history.first_event_time.has_value() &&
      compare_times(history.first_event_time, history.last_event_time) == TimeRelation::kLater) {
    const bool is_reversed = layout_.schema.row_order == RowOrder::kReverse;
    throw InputError(fmt::format(
        "{}: the times only {}, and the order of events with one time matters; {} if the {} row is first, or pass "
        "--row-order file if the events of each book are in order",
        layout_.files[file].path, is_reversed ? "increase" : "decrease",
        is_reversed ? "omit --row-order reverse" : "pass --row-order reverse", is_reversed ? "oldest" : "newest"));
  }
}

void FileChecker::check_name_order(std::size_t earlier_file, std::size_t file) const {
  const FileHistory& earlier = histories_[earlier_file];
  const FileHistory& later = histories_[file];
  const std::string& earlier_path = layout_.files[earlier_file].path;
  const std::string& path = layout_.files[file].path;
  const bool has_later_sequence_numbers =
      std::min(earlier.greatest_sequence_number, later.greatest_sequence_number) >= 0 &&
      earlier.greatest_sequence_number < later.least_sequence_number;
  if (has_decreasing_number(earlier_path, path) && !earlier.row_times.span.precedes_span(later.row_times.span) &&
      !has_later_sequence_numbers) {
    throw InputError(fmt::format(
        "{} follows {}, although its number is less, and no time or sequence number shows that it is later; give the "
        "files in order or pass their directory, or pass --row-order file if this order is right",
        path, earlier_path));
  }
}

void FileChecker::check_stored_overlap(std::size_t file) const {
  const std::vector<LayoutFile>& files = layout_.files;
  const bool is_opaque = files[file].is_opaque();
  for (const std::size_t earlier_file : is_opaque ? nonempty_files_ : opaque_files_) {
    const LayoutFile& opaque_file = files[is_opaque ? file : earlier_file];
    if (opaque_file.stored_history && !opaque_file.stored_history->has_declared_columns) {
      throw InputError(fmt::format(
          "{} was generated or converted by an earlier release, so its rows cannot be compared with those of {}; "
          "convert "
          "the CSV files in one command, or pass --duplicates keep if the two share no row, and each symbol is one "
          "account's and one contract in both",
          opaque_file.path, files[is_opaque ? earlier_file : file].path));
    }
    if (!histories_[earlier_file].row_times.precede_times(histories_[file].row_times)) {
      throw InputError(fmt::format(
          "{} is already converted and lacks the keys of some of its rows, and the times do not show that {} begins "
          "after {} ends, so a row may be in both; convert the CSV files in one command, or pass --duplicates keep if "
          "they share no row",
          opaque_file.path, files[file].path, files[earlier_file].path));
    }
  }
}

// Any trade with a key may restore one that the conversion of an earlier file has removed.
void FileChecker::check_reinstatements(std::size_t file) const {
  const LayoutFile& entry = layout_.files[file];
  if (!layout_.schema.reinstates_cancelled_trades || entry.key_names.empty()) return;
  for (const std::size_t earlier_file : opaque_files_) {
    if (layout_.files[earlier_file].key_names.empty()) continue;
    throw InputError(fmt::format(
        "{} is already converted and lacks the keys of some of its rows, so a row of {} may reinstate a trade that it "
        "has cancelled; convert the CSV files in one command",
        layout_.files[earlier_file].path, entry.path));
  }
}

// Different keys distinguish two files, unless they also have the same times of day: a copy may have altered its keys.
void FileChecker::check_repeated_events(std::size_t file) {
  const std::vector<LayoutFile>& files = layout_.files;
  const FileHistory& later = histories_[file];
  if (later.event_count == 0) return;
  const EventTime& time = later.row_times.span.first;
  const KeyKind key_names = later.has_keyless_event ? std::nullopt : KeyKind(files[file].key_names);
  std::map<KeyKind, TimeIndex>& equal_files = files_by_event_hash_[later.event_hash];
  for (const auto& [earlier_key_names, times] : equal_files) {
    if (key_names && earlier_key_names == key_names) continue;
    if (const std::optional<std::size_t> earlier_file = times.find_same_time(time, comparison_count_)) {
      throw InputError(fmt::format(
          "{} has the same events as {}, so they would be applied twice; give only one of these files, or pass "
          "--duplicates keep if both apply",
          files[file].path, files[*earlier_file].path));
    }
  }
  const bool has_time_of_day = later.event_count > 1 && time.has_value() && !time.is_date();
  equal_files[has_time_of_day ? std::nullopt : key_names].add_time(time, file);
}

}  // namespace rankscan::replay
