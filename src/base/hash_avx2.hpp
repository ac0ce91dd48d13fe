// XXH3 with AVX2, because the shared libxxhash has no run-time dispatch. The functions exist on x86-64 only.
#pragma once

#include <cstddef>
#include <cstdint>

namespace rankscan {

[[nodiscard]] std::uint64_t compute_hash64_avx2(const std::byte* bytes, std::size_t byte_count,
                                                std::uint64_t seed) noexcept;
[[nodiscard]] __uint128_t compute_hash128_avx2(const std::byte* bytes, std::size_t byte_count) noexcept;

}  // namespace rankscan
