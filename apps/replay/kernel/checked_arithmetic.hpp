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

// For a product that overflows. If the sum fits, so does half of the product, and so does every partial sum, because
// all terms have one sign.
template <typename T>
[[nodiscard, gnu::cold, gnu::noinline]] T add_product_in_halves(T sum, T value, std::int64_t factor) {
  const T half_product = multiply_checked(value, factor / 2);
  add_checked(sum, half_product);
  add_checked(sum, half_product);
  if (factor % 2 > 0) add_checked(sum, value);
  if (factor % 2 < 0) subtract_checked(sum, value);
  return sum;
}

// Throws only if sum + value * factor does not fit.
template <typename T>
void add_product_checked(T& sum, T value, std::int64_t factor) {
  if (T product = 0; __builtin_mul_overflow(value, static_cast<T>(factor), &product)) {
    sum = add_product_in_halves(sum, value, factor);
  } else {
    add_checked(sum, product);
  }
}

}  // namespace rankscan::replay
