// Each rank chooses plans and windows in floating point, and all must choose alike. The build forbids fused operations,
// such code calls no approximate function of libm, and this class covers the application's rounding mode.
#pragma once

#include <cfenv>

namespace rankscan {

// Selects the default rounding mode for its lifetime. The compiler may move arithmetic across the constructor, so the
// arithmetic belongs in a function of another file.
class ScopedRoundToNearest {
 public:
  ScopedRoundToNearest() {
    if (previous_mode_ != FE_TONEAREST) std::fesetround(FE_TONEAREST);
  }
  ScopedRoundToNearest(const ScopedRoundToNearest&) = delete;
  ScopedRoundToNearest& operator=(const ScopedRoundToNearest&) = delete;
  ~ScopedRoundToNearest() {
    if (previous_mode_ != FE_TONEAREST) std::fesetround(previous_mode_);
  }

 private:
  int previous_mode_ = std::fegetround();
};

}  // namespace rankscan
