// Tests an operator's `is_exact` on the operands that a lane combines anyway. See journal/api-misuse.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/engine/pending_call.hpp"

namespace rankscan::protocol {

// When an application uses the result of the previous one, the lane has computed (a·b)·c or a·(b·c) for adjacent rank
// ranges. Once in each step, this computes the other parenthesisation of their first elements, and compares the two.
// Another plan could have computed it too, so a correct operator always passes.
class ExactnessCheck {
 public:
  struct Application {
    const std::byte* lower = nullptr;
    const std::byte* upper = nullptr;
    const std::byte* result = nullptr;
    std::uint64_t element_count = 0;
  };

  // Requires operation.is_equal. Returns the number of applications that it made. Throws Error(kInvalidArgument).
  std::uint32_t check_application(Step step, const OperatorView& operation, const Application& application);

 private:
  Step checked_step_ = 0;
  Step previous_step_ = 0;
  Application previous_;  // Its values have been copied to `copies_`.
  StagingBuffer copies_;
};

}  // namespace rankscan::protocol
