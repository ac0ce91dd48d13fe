// Tells whether a rank has repeated a call.
#pragma once

#include <cstdint>
#include <optional>

#include "rankscan/call.hpp"

namespace rankscan::runtime {

// Covers the signature, and the values that `rank` contributes. Returns nullopt if their size is invalid.
[[nodiscard]] std::optional<std::uint64_t> hash_call(const Call& call, int rank);

}  // namespace rankscan::runtime
