// Finds a trade that two exports both have, but with its key in two spellings.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/external_sorter.hpp"
#include "replay/reconciliation/input_layout.hpp"

namespace rankscan::replay {

// Of the parts of a key that precede its scope.
[[nodiscard]] std::size_t count_key_parts(const Schema& schema);
// Of the first `part_count` parts. It is equal for all spellings of them.
[[nodiscard]] std::uint64_t hash_folded_key(std::string_view key, std::size_t part_count, std::uint64_t seed) noexcept;

[[nodiscard]] bool needs_spelling_check(const InputLayout& layout);
// Equal for any two rows that check_key_spellings can report.
[[nodiscard]] std::uint64_t hash_spellings(const Row& row, std::size_t part_count);

// Takes all of `rows`, whose hashes are those of hash_spellings. Reports a row with the event of an earlier row, a time
// that may be the same, and a key that differs only
// - in a null part, such as a missing venue; or
// - in letter case, leading zeros, punctuation or an exponent, if the rows are in two files.
void check_key_spellings(const InputLayout& layout, ExternalSorter<HashedRow>& rows, EarliestError& errors);

}  // namespace rankscan::replay
