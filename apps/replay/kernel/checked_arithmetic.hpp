// Integer arithmetic that throws std::overflow_error instead of wrapping.
#pragma once

#include <cstdint>
#include <stdexcept>

#include "rankscan/affine.hpp"

namespace rankscan::replay {

[[noreturn, gnu::cold, gnu::noinline]] inline void throw_overflow() {
  throw std::overflow_error("an exact result does not fit its integer type");
}

template <typename T>
void add_checked(T& sum, T addend) {
  if (__builtin_add_overflow(sum, addend, &sum)) {
    throw_overflow();
  }
}

template <typename T>
void subtract_checked(T& difference, T subtrahend) {
  if (__builtin_sub_overflow(difference, subtrahend, &difference)) {
    throw_overflow();
  }
}

template <typename T>
[[nodiscard]] T multiply_checked(T value, std::int64_t factor) {
  T product = 0;
  if (__builtin_mul_overflow(value, static_cast<T>(factor), &product)) {
    throw_overflow();
  }
  return product;
}

}  // namespace rankscan::replay
