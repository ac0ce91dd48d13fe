// SplitMix64. The standard distributions differ between libraries, and a seed must give the same run everywhere.
#pragma once

#include <cstdint>
#include <initializer_list>

namespace rankscan::simulation {

constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30U)) * 0xBF58476D1CE4E5B9;
  value = (value ^ (value >> 27U)) * 0x94D049BB133111EB;
  return value ^ (value >> 31U);
}

class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(mix_bits(seed)) {}

  std::uint64_t draw_bits() { return mix_bits(state_ += 0x9E3779B97F4A7C15); }

  // Both bounds are inclusive.
  template <typename T>
  T draw_between(T minimum, T maximum) {
    return minimum + static_cast<T>(draw_bits() % (static_cast<std::uint64_t>(maximum - minimum) + 1));
  }

  int draw_index(int count) { return draw_between(0, count - 1); }
  bool draw_percent(int percent) { return percent != 0 && draw_index(100) < percent; }

  template <typename T>
  T draw_one_of(std::initializer_list<T> values) {
    return values.begin()[draw_bits() % values.size()];
  }

 private:
  std::uint64_t state_;
};

}  // namespace rankscan::simulation
