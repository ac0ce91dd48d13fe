// Run-time dispatch, so that one binary runs on any x86-64 processor. Other architectures use kBaseline.
#pragma once

#include <cstdint>

#if defined(__x86_64__)
#define RANKSCAN_TARGET_AVX2 __attribute__((target("avx2,bmi,bmi2")))
#define RANKSCAN_TARGET_AVX512 __attribute__((target("avx512f,avx512dq,avx512bw,avx512vl,bmi,bmi2")))
#else
#define RANKSCAN_TARGET_AVX2
#define RANKSCAN_TARGET_AVX512
#endif

namespace rankscan {

// Each includes the preceding ones.
enum class InstructionSet : std::uint8_t { kBaseline, kAvx2, kAvx512 };

// The largest set that both the processor and the kernel support.
[[nodiscard]] inline InstructionSet detect_instruction_set() noexcept {
#if defined(__x86_64__)
  __builtin_cpu_init();  // The caller may be a static constructor that precedes the compiler's own.
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi") && __builtin_cpu_supports("bmi2")) {
    const bool has_avx512 = __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512dq") &&
                            __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl");
    return has_avx512 ? InstructionSet::kAvx512 : InstructionSet::kAvx2;
  }
#endif
  return InstructionSet::kBaseline;
}

// Caches the detection, so a hot path may call it.
[[nodiscard]] inline bool has_instruction_set(InstructionSet required_set) noexcept {
  static const InstructionSet supported_set = detect_instruction_set();
  return supported_set >= required_set;
}

}  // namespace rankscan
