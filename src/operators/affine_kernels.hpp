// The implementations of compose_maps.
#pragma once

#include <cstddef>
#include <span>

#include "base/instruction_set.hpp"
#include "rankscan/affine.hpp"
#include "rankscan/rounding_affine.hpp"

namespace rankscan::operators {

// Composes maps from index 0 on, and stops at the first one for which it cannot prove that nothing overflows.
// Returns the number composed. Only compose_exactly reports overflow, so all kernels have the same failures.
using AffineKernel = std::size_t (*)(const AffineMap* lower, const AffineMap* upper, AffineMap* result,
                                     std::size_t count) noexcept;

std::size_t compose_scalar(const AffineMap* lower, const AffineMap* upper, AffineMap* result,
                           std::size_t count) noexcept;
#if defined(__x86_64__)
RANKSCAN_TARGET_AVX512 std::size_t compose_avx512(const AffineMap* lower, const AffineMap* upper, AffineMap* result,
                                                  std::size_t count) noexcept;
// Composes all maps, and leaves those that may saturate to the scalar code.
RANKSCAN_TARGET_AVX512 void compose_rounding_avx512(const RoundingAffineMap* lower, const RoundingAffineMap* upper,
                                                    RoundingAffineMap* result, std::size_t count) noexcept;
#endif

[[nodiscard]] AffineKernel select_affine_kernel(InstructionSet instruction_set) noexcept;

// Accumulates in 192 bits. `index` is the element's index, for the message of std::overflow_error.
[[nodiscard]] AffineMap compose_exactly(const AffineMap& lower, const AffineMap& upper, std::size_t index);

// compose_maps with the given kernel. The spans have equal sizes.
void compose_with_kernel(AffineKernel kernel, std::span<const AffineMap> lower, std::span<const AffineMap> upper,
                         std::span<AffineMap> result);

}  // namespace rankscan::operators
