#pragma once

#include <stdexcept>

namespace rankscan::replay {

// Invalid input, which a rerun cannot cure. Failures of the operating system are std::system_error instead.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace rankscan::replay
