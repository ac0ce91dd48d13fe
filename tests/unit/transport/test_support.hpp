// Assertions on errors and on heap allocations.
#pragma once

#include <gmock/gmock.h>

#include <cstddef>
#include <string>

#include "error_matcher.hpp"

namespace rankscan::transport {

// The number of calls of operator new by this thread so far.
std::size_t get_allocation_count();

// Lets the call of operator new with this index fail, counted over all other threads from now on. -1 disables that.
// Returns true if the previously selected call has failed.
bool select_failing_allocation(int index);

}  // namespace rankscan::transport
