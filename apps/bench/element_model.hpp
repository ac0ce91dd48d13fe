// The operators of the benchmark, and the inputs that it generates for them.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "rankscan/operator.hpp"

namespace rankscan::bench {

enum class OperatorKind : std::uint8_t { kAffine, kRoundingAffine, kSum };

// The spellings of `--operator`.
std::map<std::string, OperatorKind> get_operator_names();

// Generated translations are below this bound, and linear parts are signed permutation matrices. So composition is
// not commutative, never overflows and never rounds: each parenthesisation must equal the sequential fold.
inline constexpr std::uint64_t kTranslationBound = std::uint64_t{1} << 20U;

// An element is a whole number of 64-bit words without padding.
struct ElementModel {
  OperatorView operation;  // Valid for the life of the process.
  void (*generate)(std::uint64_t key, std::byte* element) = nullptr;
  // The offset of a word of a generated element that may be set to any value below kTranslationBound.
  std::size_t variable_word_offset = 0;
};

ElementModel get_element_model(OperatorKind kind);

// Adds a busy wait to an operator: `cost` for `vector_count` elements, and a proportional part for a segment.
class DelayedOperator {
 public:
  DelayedOperator(const OperatorView& operation, std::chrono::nanoseconds cost, std::uint64_t vector_count);

  // The view is valid while this object exists. With a cost of 0 it is the original operator.
  [[nodiscard]] OperatorView get_view() const;

 private:
  static void apply(const void* context, const void* lower, const void* upper, void* result, std::size_t count);

  OperatorView operation_;
  std::chrono::duration<double, std::nano> element_cost_;
};

// Zero-initialized elements with the alignment that OperatorView::apply requires.
class ElementBuffer {
 public:
  ElementBuffer(std::uint64_t count, std::size_t element_bytes)
      : lines_((count * element_bytes + sizeof(CacheLine) - 1) / sizeof(CacheLine)) {}

  [[nodiscard]] std::byte* data() { return reinterpret_cast<std::byte*>(lines_.data()); }
  [[nodiscard]] const std::byte* data() const { return reinterpret_cast<const std::byte*>(lines_.data()); }

 private:
  struct alignas(64) CacheLine {
    std::array<std::byte, 64> bytes{};
  };
  std::vector<CacheLine> lines_;
};

// The finalizer of SplitMix64: a bijection in which each output bit depends on each input bit.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30U)) * 0xBF58476D1CE4E5B9U;
  value = (value ^ (value >> 27U)) * 0x94D049BB133111EBU;
  return value ^ (value >> 31U);
}

}  // namespace rankscan::bench
