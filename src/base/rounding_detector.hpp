// Tells whether a function rounded a floating-point result, from the processor's sticky "inexact" flag.
#pragma once

#include <cfenv>

namespace rankscan {

// The flag belongs to the application, so the destructor restores it. Changing it is slow and reading it is not, so one
// detector should span many functions.
class RoundingDetector {
 public:
  RoundingDetector() = default;
  RoundingDetector(const RoundingDetector&) = delete;
  RoundingDetector& operator=(const RoundingDetector&) = delete;
  ~RoundingDetector() {
    if (is_flag_cleared_) std::feraiseexcept(FE_INEXACT);
  }

  void clear_flag() {
    if (!has_rounded()) return;
    std::feclearexcept(FE_INEXACT);
    is_flag_cleared_ = true;
  }

  // Since clear_flag().
  [[nodiscard]] static bool has_rounded() { return std::fetestexcept(FE_INEXACT) != 0; }

 private:
  bool is_flag_cleared_ = false;
};

}  // namespace rankscan
