// The value of a key, which is equal for all its spellings: letter case, leading zeros, punctuation, a date's midnight
// and an exponent do not count, and neither does its scope. It is a decimal hash, so keys with consecutive numbers have
// consecutive values.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "replay/input/decimal_hash.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// Removes the first part from `key`, and returns it.
std::string_view take_key_part(std::string_view& key) noexcept;
// Of the parts of a key that precede its scope.
[[nodiscard]] std::size_t count_key_parts(const Schema& schema);

// Of the first `part_count` parts.
[[nodiscard]] std::uint64_t fold_key(std::string_view key, std::size_t part_count) noexcept;
// Returns nullopt if the pattern's number may belong to a number with an exponent, or to a date at midnight.
[[nodiscard]] std::optional<AffineHash> fold_pattern(const TextPattern& pattern, std::size_t part_count);
// Replaces `values` by that of each key. It may join the patterns of `keys`.
void fold_keys(TextValues& keys, std::size_t part_count, std::vector<std::uint64_t>& values);

}  // namespace rankscan::replay
