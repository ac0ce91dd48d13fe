// The step loop throws it inside an operator or between calls, and the engine or the loop reports it as
// FailureCause::kOverrun.
#pragma once

#include <stdexcept>

namespace rankscan {

class OverrunError : public std::runtime_error {
 public:
  OverrunError()
      : std::runtime_error("the operator or get_parameters exceeded the timeout in a batch of several steps") {}
};

}  // namespace rankscan
