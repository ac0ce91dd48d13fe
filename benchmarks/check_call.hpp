// Errors of the system calls of the floors.
#pragma once

#include <cerrno>
#include <system_error>

namespace rankscan::benchmarks {

inline void check_call(bool has_succeeded, const char* name) {
  if (!has_succeeded) {
    throw std::system_error(errno, std::generic_category(), name);
  }
}

}  // namespace rankscan::benchmarks
