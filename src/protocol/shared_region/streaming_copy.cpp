#include "protocol/shared_region/streaming_copy.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "protocol/shared_region/shared_state.hpp"

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace rankscan::protocol {
namespace {

#if defined(__x86_64__)
// NOLINTBEGIN(portability-simd-intrinsics): SSE2 is part of x86-64.
void stream_bytes(std::byte* destination, const std::byte* source, std::uint64_t byte_count) {
  // A partial line would be written to memory by itself, so both ends use ordinary stores.
  std::uint64_t offset = std::min(byte_count, -std::bit_cast<std::uintptr_t>(destination) % kCacheLineBytes);
  std::memcpy(destination, source, offset);
  for (; offset + kCacheLineBytes <= byte_count; offset += kCacheLineBytes) {
    const auto* source_line = reinterpret_cast<const __m128i_u*>(source + offset);
    auto* destination_line = reinterpret_cast<__m128i*>(destination + offset);
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kCacheLineBytes / sizeof(__m128i); ++index) {
      _mm_stream_si128(destination_line + index, _mm_loadu_si128(source_line + index));
    }
  }
  std::memcpy(destination + offset, source + offset, byte_count - offset);
  _mm_sfence();  // Release stores do not order non-temporal ones.
}
// NOLINTEND(portability-simd-intrinsics)
#else
void stream_bytes(std::byte* destination, const std::byte* source, std::uint64_t byte_count) {
  std::memcpy(destination, source, byte_count);
}
#endif

}  // namespace

void copy_result(void* destination, const std::byte* source, std::uint64_t byte_count, std::uint64_t result_bytes) {
  static const int mode = getenv("RS_NT") ? atoi(getenv("RS_NT")) : 3;//EXP
  if (result_bytes < kMinStreamedResultBytes || !(mode & (byte_count == result_bytes ? 1 : 2))) {
    std::memcpy(destination, source, byte_count);
  } else {
    stream_bytes(static_cast<std::byte*>(destination), source, byte_count);
  }
}

}  // namespace rankscan::protocol
