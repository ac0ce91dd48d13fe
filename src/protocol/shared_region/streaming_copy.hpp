// Copies of a call's results.
#pragma once

#include <cstddef>
#include <cstdint>

namespace rankscan::protocol {

// A result of at least this size leaves the core's caches before it is read again.
inline constexpr std::uint64_t kMinStreamedResultBytes = std::uint64_t{4} << 20U;

// Copies `byte_count` bytes of a result of `result_bytes`. From kMinStreamedResultBytes it uses non-temporal stores,
// which neither read the destination from memory nor evict the segments in flight.
void copy_result(void* destination, const std::byte* source, std::uint64_t byte_count, std::uint64_t result_bytes);

}  // namespace rankscan::protocol
