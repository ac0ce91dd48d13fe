// Compiles a function a second time for AVX2 and BMI2, and selects the version at run time.
#pragma once

#include "base/instruction_set.hpp"

namespace rankscan::replay {

// No store can change the captures of a local copy, so they stay in registers.
template <typename Function>
[[gnu::flatten]] RANKSCAN_TARGET_AVX2 auto call_with_avx2(const Function& function) {
  const Function copy = function;
  return copy();
}

// All that `function` calls is inlined where possible, so it should be a loop without a slow path.
template <typename Function>
auto call_vectorized(const Function& function) {
  return has_instruction_set(InstructionSet::kAvx2) ? call_with_avx2(function) : function();
}

}  // namespace rankscan::replay
