#pragma once

#include "replay/input/input_error.hpp"

namespace rankscan::replay {

// An option's value that is invalid for any input files. The command exits with the status of a usage error.
class OptionError : public InputError {
 public:
  using InputError::InputError;
};

}  // namespace rankscan::replay
