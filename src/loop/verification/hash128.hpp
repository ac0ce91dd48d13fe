// A 128-bit hash value. Values form a group under addition, so sums of them do not depend on the order of their terms.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace rankscan::loop {

// Each half is added modulo 2^64, so an array of values can be reduced as an array of words.
struct Hash128 {
  std::uint64_t low = 0;
  std::uint64_t high = 0;

  friend bool operator==(const Hash128&, const Hash128&) = default;
  friend Hash128 operator+(Hash128 left, Hash128 right) noexcept {
    return {left.low + right.low, left.high + right.high};
  }
  friend Hash128 operator-(Hash128 left, Hash128 right) noexcept {
    return {left.low - right.low, left.high - right.high};
  }
  Hash128& operator+=(Hash128 other) noexcept { return *this = *this + other; }
  Hash128& operator-=(Hash128 other) noexcept { return *this = *this - other; }

  [[nodiscard]] bool is_zero() const noexcept { return (low | high) == 0; }
};

// XXH3-128.
[[nodiscard]] Hash128 hash_bytes(std::span<const std::byte> bytes) noexcept;
// The hash of all three arguments.
[[nodiscard]] Hash128 hash_with_position(Hash128 value, std::uint64_t step, std::uint64_t position) noexcept;

}  // namespace rankscan::loop
