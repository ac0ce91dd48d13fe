// What a program has shown about whether its ranks may restart and move without a launch option.
#pragma once

#include <cstdint>

namespace rankscan {

// It only increases, and that of a host or a job is the greatest of its ranks'.
enum class Relocation : std::uint8_t {
  kUnknown,
  kAllowed,    // The program has stages or loops whose input belongs to the library, and has made no other call.
  kForbidden,  // It has made another call, whose input may be local to a host.
};

}  // namespace rankscan
