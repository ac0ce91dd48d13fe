// The definition of the affine operations, in arithmetic wide enough that only a final value can overflow.
#include "rankscan/affine.hpp"

#include <fmt/format.h>

#include <optional>
#include <stdexcept>
#include <string_view>

#include "operators/affine_kernels.hpp"

namespace rankscan {
namespace {

using Uint128 = __uint128_t;
using Row = std::array<std::int64_t, kStateSize>;

constexpr std::array<std::string_view, kStateSize> kComponentNames{"position", "cash", "fees"};

bool fits_int64(Int128 value) { return value == static_cast<std::int64_t>(value); }

// Returns row · column + addend, or nullopt if that does not fit 128 bits.
std::optional<Int128> compute_dot_product(const Row& row, const AffineState& column, Int128 addend) {
  // The sum is high * 2^64 + low. The true |high| is below 3 * 2^126 + 2^66, so if `high` wraps, it ends up far from
  // zero and is rejected as it should be.
  Uint128 low = static_cast<std::uint64_t>(addend);
  auto high = static_cast<Uint128>(addend >> 64);
  for (std::size_t term = 0; term < kStateSize; ++term) {
    const Int128 low_product = Int128{row[term]} * static_cast<std::uint64_t>(column[term]);
    low += static_cast<std::uint64_t>(low_product);
    high += static_cast<Uint128>(row[term] * (column[term] >> 64) + (low_product >> 64));
  }
  high += low >> 64;
  if (!fits_int64(static_cast<Int128>(high))) {
    return std::nullopt;
  }
  return static_cast<Int128>(high << 64 | static_cast<std::uint64_t>(low));
}

[[noreturn]] void throw_overflow(std::size_t index, std::string_view coefficient, int bit_count) {
  throw std::overflow_error(
      fmt::format("overflow in affine map {}: the {} does not fit {} bits", index, coefficient, bit_count));
}

}  // namespace

namespace operators {

AffineMap compose_exactly(const AffineMap& lower, const AffineMap& upper, std::size_t index) {
  AffineMap result;
  for (std::size_t row = 0; row < kStateSize; ++row) {
    for (std::size_t column = 0; column < kStateSize; ++column) {
      const AffineState lower_column{lower.linear[0][column], lower.linear[1][column], lower.linear[2][column]};
      const std::optional<Int128> coefficient = compute_dot_product(upper.linear[row], lower_column, 0);
      if (!coefficient || !fits_int64(*coefficient)) {
        throw_overflow(index, fmt::format("coefficient of {} in {}", kComponentNames[column], kComponentNames[row]),
                       64);
      }
      result.linear[row][column] = static_cast<std::int64_t>(*coefficient);
    }
    const std::optional<Int128> translation =
        compute_dot_product(upper.linear[row], lower.translation, upper.translation[row]);
    if (!translation) {
      throw_overflow(index, fmt::format("translation of {}", kComponentNames[row]), 128);
    }
    result.translation[row] = *translation;
  }
  if (__builtin_add_overflow(lower.counter, upper.counter, &result.counter)) {
    throw_overflow(index, "counter", 64);
  }
  return result;
}

AffineKernel select_affine_kernel([[maybe_unused]] InstructionSet instruction_set) noexcept {
#if defined(__x86_64__)
  if (instruction_set == InstructionSet::kAvx512) {
    return compose_avx512;
  }
#endif
  return compose_scalar;
}

[[gnu::hot]] void compose_with_kernel(AffineKernel kernel, std::span<const AffineMap> lower,
                                      std::span<const AffineMap> upper, std::span<AffineMap> result) {
  for (std::size_t index = 0; index < result.size(); ++index) {
    index += kernel(&lower[index], &upper[index], &result[index], result.size() - index);
    if (index < result.size()) {
      result[index] = compose_exactly(lower[index], upper[index], index);
    }
  }
}

}  // namespace operators

[[gnu::hot]] void compose_maps(std::span<const AffineMap> lower, std::span<const AffineMap> upper,
                               std::span<AffineMap> result) {
  if (lower.size() != result.size() || upper.size() != result.size()) {
    throw std::invalid_argument(fmt::format("compose_maps needs equal sizes, but lower has {}, upper {} and result {}",
                                            lower.size(), upper.size(), result.size()));
  }
  static const operators::AffineKernel kernel = operators::select_affine_kernel(detect_instruction_set());
  operators::compose_with_kernel(kernel, lower, upper, result);
}

AffineState apply_map(const AffineMap& map, const AffineState& state) {
  AffineState result{};
  for (std::size_t row = 0; row < kStateSize; ++row) {
    const std::optional<Int128> component = compute_dot_product(map.linear[row], state, map.translation[row]);
    if (!component) {
      throw std::overflow_error(
          fmt::format("overflow in an affine state: the {} component does not fit 128 bits", kComponentNames[row]));
    }
    result[row] = *component;
  }
  return result;
}

}  // namespace rankscan
