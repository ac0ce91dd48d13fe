// The stages that find the rows that may equal others or be amended, and the first row of each book. The books are then
// numbered.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "replay/ingest/parsed_input.hpp"
#include "replay/reconciliation/equal_rows.hpp"

namespace rankscan::replay {

// The comparisons for which a row can be a candidate. Those of values follow, as in Candidates::value_comparisons.
inline constexpr std::uint32_t kKeyComparison = 0;
inline constexpr std::uint32_t kFirstValueComparison = 1;
// In place of a comparison: Candidate::row has the low bits of the value of a key, as fold_key returns it. Each row
// with such a key is a candidate for kKeyComparison.
inline constexpr std::uint32_t kKeyLookup = UINT32_MAX;

struct Candidate {
  std::uint32_t row = 0;  // In its block.
  std::uint32_t comparison = 0;

  friend auto operator<=>(const Candidate&, const Candidate&) = default;
};

// A key that an amendment has or names.
struct AmendmentKey {
  NamedRow amendment;
  bool is_reference = false;

  static auto get_fields(auto& self) { return std::tie(self.amendment, self.is_reference); }
};

struct KeyedCandidate {
  Candidate candidate;
  std::optional<AmendmentKey> key{};  // That of each kKeyLookup, if Candidates::is_joined_by_block.

  static auto get_fields(auto& self) { return std::tie(self.candidate, self.key); }
};

struct Candidates {
  std::vector<ValueComparison> value_comparisons;
  std::uint64_t candidate_count = 0;
  // No row was hashed and no amendment is indirect, so all rows with one key's value meet in one block's partition.
  bool is_joined_by_block = false;
  // Its only channel has a partition of KeyedCandidate for each block. It is absent without candidates.
  std::optional<Shuffle> shuffle{};
};

// Collective. It removes the shuffles of `input`, and gives its layout the books and the stored histories. If a book is
// refused, it truncates the layout and reports that error.
[[nodiscard]] Candidates match_rows(StageRunner& stages, ParsedInput& input, EarliestError& error);

}  // namespace rankscan::replay
