// Errors of system calls.
#pragma once

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>

#include "rankscan/status.hpp"

namespace rankscan {

// Throws Error(code) with the message "CONTEXT: DESCRIPTION OF error_number".
[[noreturn]] inline void throw_system_error(StatusCode code, int error_number, const std::string& context) {
  throw Error(code, context + ": " + std::generic_category().message(error_number));
}

// Returns `result` of a system call unless it is negative. Then throws Error(kResourceExhausted), "cannot OPERATION".
inline int check_system_call(int result, std::string_view operation) {
  if (result >= 0) return result;
  const int error_number = errno;
  throw_system_error(StatusCode::kResourceExhausted, error_number, std::string("cannot ").append(operation));
}

}  // namespace rankscan
