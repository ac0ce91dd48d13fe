// Compresses a table of fixed-size rows in which most columns are constant or grow by a constant step.
//
// The bytes are taken column by column, each as its difference from the previous row's, and are then run-length encoded
// as in PackBits. A control byte c below 128 precedes c + 1 literal bytes; any other precedes one byte that occurs
// c - 127 times. So a table is at most 64 times as long as its encoding.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace rankscan {

// The size of `table` is a multiple of `row_bytes`.
std::vector<std::byte> pack_columns(Bytes table, std::size_t row_bytes);

// Returns nullopt, without allocating, if `packed` is truncated or does not hold a whole number of rows.
std::optional<std::vector<std::byte>> unpack_columns(Bytes packed, std::size_t row_bytes);

}  // namespace rankscan
