// Finds an identified row that a converted file of version 5 shares with another file. That version stored only the
// smallest hashes: a repeated row has one hash, and is then in the samples of both files.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "replay/input/csv/identifier_table.hpp"

namespace rankscan::replay {

class IdentifierSample {
 public:
  static constexpr std::size_t kMaxEntryCount = 1 << 16;

  enum Kind : std::uint8_t { kTradeId, kExecutionId, kTradeIdBesideExecutionId, kExecutionIdBesideTradeId, kKindCount };

  struct Entry {
    std::uint64_t hash = 0;  // Of the identifier, the values and the day. Modulo kKindCount, it is the Kind.
    std::uint32_t book = 0;
    std::uint32_t file_index = 0;
    std::uint64_t line = 0;  // 0 in a file of version 5.

    static auto get_fields(auto& self) { return std::tie(self.hash, self.book); }
  };

  explicit IdentifierSample(bool compares_files) : compares_files_(compares_files) {}

  void begin_file(std::string file_name) { file_names_.push_back(std::move(file_name)); }
  // Both throw InputError for a repetition, if `compares_files`.
  void add_entry(const Entry& entry);
  // Compares the entries with the rows of `table`, and returns those that a later conversion needs.
  [[nodiscard]] std::vector<Entry> take_entries(const IdentifierTable& table);

 private:
  void check_and_truncate_entries();
  void check_sorted_entries() const;

  bool compares_files_;
  std::vector<std::string> file_names_;
  std::vector<Entry> entries_;
  std::uint64_t max_hash_ = UINT64_MAX;
};

}  // namespace rankscan::replay
