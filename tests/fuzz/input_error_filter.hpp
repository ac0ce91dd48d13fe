// For the fuzzers of file parsers, which may refuse any input but must not fail in another way.
#pragma once

#include "replay/input/input_error.hpp"

namespace rankscan::fuzz {

// Returns false if `parse` throws InputError.
template <typename Parse>
bool try_parse(const Parse& parse) {
  try {
    parse();
    return true;
  } catch (const replay::InputError&) {
    return false;
  }
}

}  // namespace rankscan::fuzz
