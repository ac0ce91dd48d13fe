// Floating-point sums and products of whole x86-64 registers. If both operands are NaN, the processor returns the
// first. A compiler may swap the operands of an intrinsic, so the instruction is written in assembly.
#pragma once

#include <concepts>
#include <cstddef>
#include <cstring>
#include <functional>

#include "base/instruction_set.hpp"

namespace rankscan::operators {

// combine_registers returns the number of leading elements that it has combined. Function is plus or multiplies.
template <InstructionSet kSet>
struct OrderedArithmetic {
  template <typename Function, std::floating_point T>
  static std::size_t combine_registers(const T* /*lower*/, const T* /*upper*/, T* /*result*/, std::size_t /*count*/) {
    return 0;
  }
};

#if defined(__x86_64__)
// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are an attribute and parts of a string literal.
#define RANKSCAN_DEFINE_ORDERED_ARITHMETIC(set, target, register_bytes, prefix, operands)                       \
  template <>                                                                                                   \
  struct OrderedArithmetic<InstructionSet::set> {                                                               \
    template <typename Function, std::floating_point T>                                                         \
    target static std::size_t combine_registers(const T* lower, const T* upper, T* result, std::size_t count) { \
      using Register = double __attribute__((vector_size(register_bytes)));                                     \
      constexpr std::size_t kWidth = sizeof(Register) / sizeof(T);                                              \
      constexpr bool kIsSum = std::same_as<Function, std::plus<>>;                                              \
      const std::size_t end = count - count % kWidth;                                                           \
      _Pragma("GCC unroll 4") for (std::size_t index = 0; index < end; index += kWidth) {                       \
        Register first;                                                                                         \
        Register second;                                                                                        \
        std::memcpy(&first, lower + index, sizeof first);                                                       \
        std::memcpy(&second, upper + index, sizeof second);                                                     \
        constexpr bool kIsSingle = std::same_as<T, float>;                                                      \
        if constexpr (kIsSingle && kIsSum) asm(prefix "addps " operands : "+x"(first) : "x"(second));           \
        if constexpr (kIsSingle && !kIsSum) asm(prefix "mulps " operands : "+x"(first) : "x"(second));          \
        if constexpr (!kIsSingle && kIsSum) asm(prefix "addpd " operands : "+x"(first) : "x"(second));          \
        if constexpr (!kIsSingle && !kIsSum) asm(prefix "mulpd " operands : "+x"(first) : "x"(second));         \
        std::memcpy(result + index, &first, sizeof first);                                                      \
      }                                                                                                         \
      return end;                                                                                               \
    }                                                                                                           \
  }
// NOLINTEND(bugprone-macro-parentheses)

RANKSCAN_DEFINE_ORDERED_ARITHMETIC(kBaseline, , 16, "", "%1, %0");
RANKSCAN_DEFINE_ORDERED_ARITHMETIC(kAvx2, RANKSCAN_TARGET_AVX2, 32, "v", "%1, %0, %0");
RANKSCAN_DEFINE_ORDERED_ARITHMETIC(kAvx512, RANKSCAN_TARGET_AVX512, 64, "v", "%1, %0, %0");
#undef RANKSCAN_DEFINE_ORDERED_ARITHMETIC
#endif

}  // namespace rankscan::operators
