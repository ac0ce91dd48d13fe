// Identifiers and names that no other process chooses.
#pragma once

#include <cstdint>

namespace rankscan {

// Returns 64 bits from the kernel's random number generator. Throws std::system_error if that is unavailable.
[[nodiscard]] std::uint64_t generate_random_id();

}  // namespace rankscan
