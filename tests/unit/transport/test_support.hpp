// Assertions on errors and on heap allocations.
#pragma once

#include <gmock/gmock.h>

#include <cstddef>
#include <string>

#include "error_matcher.hpp"

namespace rankscan::transport {

// The number of calls of operator new by this thread so far.
std::size_t get_allocation_count();

}  // namespace rankscan::transport
