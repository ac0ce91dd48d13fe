// A matcher for functions that throw Error.
#pragma once

#include <gmock/gmock.h>

#include <string>

#include "rankscan/status.hpp"

namespace rankscan {

inline auto throws_error(StatusCode code, const std::string& message_part) {
  return testing::Throws<Error>(
      testing::AllOf(testing::Property(&Error::status, testing::Property(&Status::code, code)),
                     testing::Property(&Error::what, testing::HasSubstr(message_part))));
}

}  // namespace rankscan
