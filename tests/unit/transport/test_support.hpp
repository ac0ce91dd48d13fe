// Assertions on errors and on heap allocations.
#pragma once

#include <gmock/gmock.h>

#include <cstddef>
#include <string>

#include "rankscan/status.hpp"

namespace rankscan::transport {

inline auto throws_error(StatusCode code, const std::string& message_part) {
  return testing::Throws<Error>(
      testing::AllOf(testing::Property(&Error::status, testing::Property(&Status::code, code)),
                     testing::Property(&Error::what, testing::HasSubstr(message_part))));
}

// The number of calls of operator new by this thread so far.
std::size_t get_allocation_count();

}  // namespace rankscan::transport
