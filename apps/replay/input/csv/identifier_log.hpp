// Finds a repeated identifier at any distance.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "replay/input/csv/hash_partitions.hpp"

namespace rankscan::replay {

class IdentifierLog {
 public:
  static constexpr unsigned kLineBits = 40;
  static constexpr unsigned kTagBits = 22;

  enum class Kind : std::uint8_t {
    // The identifier of a row. Its tag is its case mask.
    kExecutionId,
    kTradeId,  // In any other column.
    // A further entry for the trade identifier in a file with execution identifiers. Its tag is a hash of the values.
    kTradeIdBesideExecutionId,
    kTradeIdWithoutExecutionId,
  };
  // With 96 bits of hash, a false repetition among 2^32 rows has a probability of 2^-33.
  struct Entry {
    std::uint64_t hash = 0;
    std::uint32_t second_hash = 0;
    std::uint32_t file_index = 0;
    std::uint64_t line : kLineBits;
    std::uint64_t tag : kTagBits;
    Kind kind : 2;
  };
  static_assert(sizeof(Entry) == 24);

  void begin_file(bool has_both_id_columns) {
    follows_mixed_case_file_ = follows_mixed_case_file_ || (!files_.empty() && files_.back().letter_cases == (1U | 2U));
    files_.push_back({has_both_id_columns});
  }
  // Whether the identifiers of an earlier file have both letter cases.
  [[nodiscard]] bool follows_mixed_case_file() const noexcept { return follows_mixed_case_file_; }
  void record_letter_case(bool has_upper_case, bool has_lower_case) {
    files_.back().letter_cases |= (has_upper_case ? 1U : 0U) | (has_lower_case ? 2U : 0U);
  }
  [[nodiscard]] unsigned get_letter_cases() const noexcept { return files_.back().letter_cases; }
  // The hashes are those of the identifier in upper case.
  void add_entry(const Entry& entry);
  // Returns the entries of two rows that may be one trade, the earlier one first. Unless `may_have_equal_ids`, their
  // identifiers differ in letter case, or only one of the rows has an execution identifier.
  [[nodiscard]] std::optional<std::pair<Entry, Entry>> find_repetition(bool may_have_equal_ids) const;

 private:
  static constexpr std::size_t kKindCount = 4;

  struct FileTraits {
    bool has_both_id_columns = false;  // Of executions, and of trades.
    unsigned letter_cases = 0;         // A bit for upper case, and one for lower case.
  };

  [[nodiscard]] bool may_have_other_spellings() const;
  [[nodiscard]] bool is_repetition(const Entry& left, const Entry& right, bool may_have_equal_ids) const;

  std::vector<FileTraits> files_;
  bool follows_mixed_case_file_ = false;
  std::array<bool, kKindCount> has_kind_{};
  HashPartitions<Entry> partitions_;
};

}  // namespace rankscan::replay
