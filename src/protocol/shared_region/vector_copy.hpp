// The copies that every rank makes in every execution.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

#include "protocol/shared_region/shared_state.hpp"

namespace rankscan::protocol {

// Like std::memcpy, which for a short vector would cost more in TLB misses than in copying: its code, its linkage
// table and its tuning variables are on four pages of their own.
inline void copy_vector(void* destination, const void* source, std::uint64_t byte_count) {
  constexpr std::uint64_t kMaxInlineBytes = 2048;
  auto* destination_bytes = static_cast<std::byte*>(destination);
  const auto* source_bytes = static_cast<const std::byte*>(source);
  if (byte_count > kMaxInlineBytes || byte_count % kCacheLineBytes != 0) {
    std::memcpy(destination, source, byte_count);
    return;
  }
  for (std::uint64_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    std::memcpy(destination_bytes + offset, source_bytes + offset, kCacheLineBytes);
    asm("" : "+r"(offset));  // Keeps the compiler from replacing the loop with a call.
  }
}

}  // namespace rankscan::protocol
