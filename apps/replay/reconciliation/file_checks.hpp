// The checks of each file as a whole against the files before it: their order, and whether one repeats another.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "replay/reconciliation/input_layout.hpp"
#include "replay/reconciliation/time_index.hpp"

namespace rankscan::replay {

// The summary of consecutive rows of one file. Summaries combine associatively.
struct FileHistory {
  RowTimes row_times;
  std::int64_t least_sequence_number = INT64_MAX;
  std::int64_t greatest_sequence_number = kNoSequenceNumber;
  // The remaining members are of the final events.
  std::uint64_t event_count = 0;
  std::uint64_t event_hash = 0;  // A sum, so their order does not count.
  EventTime first_event_time;
  EventTime last_event_time;
  bool has_time_increase = false;  // From one event to the next, in any books.
  bool has_keyless_event = false;
  bool has_other_event = false;  // One that is no trade.

  // For the times of the next events.
  void append_times(const EventTime& first, const EventTime& last) noexcept {
    if (!first.has_value()) return;
    if (!first_event_time.has_value()) {
      first_event_time = first;
    } else if (!has_time_increase) {
      has_time_increase = compare_times(last_event_time, first) == TimeRelation::kEarlier;
    }
    last_event_time = last;
  }
  void add_sequence_number(std::int64_t number) noexcept {
    if (number == kNoSequenceNumber) return;
    least_sequence_number = std::min(least_sequence_number, number);
    greatest_sequence_number = std::max(greatest_sequence_number, number);
  }
  void append_range(const FileHistory& later) noexcept;

  static auto get_fields(auto& self) {
    return std::tie(self.row_times, self.least_sequence_number, self.greatest_sequence_number, self.event_count,
                    self.event_hash, self.first_event_time, self.last_event_time, self.has_time_increase,
                    self.has_keyless_event, self.has_other_event);
  }
};

class FileChecker {
 public:
  explicit FileChecker(const InputLayout& layout) : layout_(layout) {}

  // Takes each file of the layout in turn. Throws InputError.
  void check_next_file(FileHistory history);

  // Of the files so far, without their books.
  [[nodiscard]] InputHistory summarize_files() const;

  // Of the times of files with equal events.
  [[nodiscard]] std::uint64_t get_comparison_count() const noexcept { return comparison_count_; }

 private:
  // The key columns of a file whose keys distinguish it from an equal file with those columns, or else nullopt.
  using KeyKind = std::optional<std::vector<std::string>>;

  void check_direction(std::size_t file) const;
  void check_name_order(std::size_t earlier_file, std::size_t file) const;
  void check_stored_overlap(std::size_t file) const;
  void check_reinstatements(std::size_t file) const;
  void check_repeated_events(std::size_t file);

  const InputLayout& layout_;
  std::vector<FileHistory> histories_;
  std::vector<std::size_t> nonempty_files_;
  std::vector<std::size_t> opaque_files_;  // Stored inputs that do not reveal repetitions.
  std::unordered_map<std::uint64_t, std::map<KeyKind, TimeIndex>> files_by_event_hash_;  // By their first times.
  std::uint64_t comparison_count_ = 0;
};

}  // namespace rankscan::replay
