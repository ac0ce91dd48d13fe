// Errors of system calls.
#pragma once

#include <cerrno>
#include <string>
#include <system_error>

#include "rankscan/status.hpp"

namespace rankscan::transport {

// Throws Error(code) with the message "CONTEXT: DESCRIPTION OF error_number".
[[noreturn]] inline void throw_system_error(StatusCode code, int error_number, const std::string& context) {
  throw Error(code, context + ": " + std::generic_category().message(error_number));
}

}  // namespace rankscan::transport
