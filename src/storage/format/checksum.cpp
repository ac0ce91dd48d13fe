#include "storage/format/checksum.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/hash_avx2.hpp"
#include "base/instruction_set.hpp"

namespace rankscan::storage {

[[gnu::hot]] std::uint64_t compute_checksum(std::span<const std::byte> bytes, std::uint64_t seed) noexcept {
#if defined(__x86_64__)
  if (has_instruction_set(InstructionSet::kAvx2)) return compute_hash64_avx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::uint64_t compute_stream_checksum(const std::function<std::span<const std::byte>()>& read_chunk) {
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  for (std::span<const std::byte> chunk = read_chunk(); !chunk.empty(); chunk = read_chunk()) {
    XXH3_64bits_update(&state, chunk.data(), chunk.size());
  }
  return XXH3_64bits_digest(&state);
}

}  // namespace rankscan::storage
