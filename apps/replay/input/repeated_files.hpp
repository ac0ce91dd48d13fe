// Finds a file that has the events of an earlier file of the input, in any format.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <tuple>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/field_codec.hpp"
#include "replay/input/book_table.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

// Throws InputError if two of `paths` lead to one file or directory.
void check_distinct_paths(const std::vector<std::string>& paths);

// A file is compared as it would be converted by itself, whatever the order of its rows. Two files with equal events
// are distinct only if their earliest times differ, or their least identifiers in columns of one name. A whole
// converted input has no least identifier, because a copy of its CSV file may have altered identifiers.
class RepeatedFileChecker {
 public:
  struct FileSignature {
    std::string name;
    std::uint64_t row_count = 0;
    std::uint64_t event_hash = 0;  // A sum over the events, so that a cancellation can be subtracted.
    RowTime earliest_time;
    std::uint64_t least_id_hash = 0;
    std::uint64_t id_column_hash = 0;  // Of its name, or 0 if that is unknown.
    std::string converted_name;        // Of the input that has this file as a part, or empty.

    static auto get_fields(auto& self) {
      return std::tuple_cat(
          std::tie(self.name, self.event_hash, self.row_count, self.earliest_time, self.least_id_hash),
          std::tuple(mark_added_in<7>(self.id_column_hash)));
    }
  };

  // A disabled checker accepts every file, and costs no time. One that `keeps_duplicates` only computes the signatures.
  RepeatedFileChecker(bool is_enabled, bool keeps_duplicates, const std::vector<std::string>& book_names)
      : is_enabled_(is_enabled), keeps_duplicates_(keeps_duplicates), book_names_(book_names) {}

  // Each of `events` is a row that adds `count` such events to the file.
  void add_events(std::span<const Event> events, int count = 1) {
    if (is_enabled_) {
      hash_events(events, count);
    }
  }
  // Either may be unset.
  void add_details(const RowTime& time, std::uint64_t id_hash = 0);
  // For a CSV file.
  void set_id_column(std::uint64_t column_hash) { current_file_.id_column_hash = column_hash; }
  // Throws InputError if the rows since the previous call repeat a file, unless all were skipped or cancelled.
  // `total_skipped_count` includes the earlier files.
  void finish_file(const std::string& name, std::uint64_t total_skipped_count);
  // The signatures of the files from which the current one was converted.
  void add_parts(std::vector<FileSignature> parts) { parts_ = std::move(parts); }
  [[nodiscard]] std::vector<FileSignature> list_signatures() const;

 private:
  void check_signature(const FileSignature& file) const;
  void hash_events(std::span<const Event> events, int count);

  bool is_enabled_;
  bool keeps_duplicates_;
  const std::vector<std::string>& book_names_;
  std::vector<std::uint64_t> book_hashes_;  // Of the names, since another input numbers the books differently.
  std::vector<FileSignature> parts_;
  std::uint64_t total_skipped_count_ = 0;
  FileSignature current_file_;
  std::unordered_multimap<std::uint64_t, FileSignature> earlier_files_;  // By event_hash.
};

}  // namespace rankscan::replay
