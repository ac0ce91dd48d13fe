#pragma once

#include "base/instruction_set.hpp"

namespace rankscan::operators {

using rankscan::detect_instruction_set;

}  // namespace rankscan::operators
