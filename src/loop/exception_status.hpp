// Converts an exception of this rank to a status that can be sent to the others.
#pragma once

#include "rankscan/status.hpp"

namespace rankscan::loop {

// Call it in a catch block. The code is kResourceExhausted for a lack of memory, disk space or file descriptors, and
// otherwise `default_code`. The unwinding of a cancelled thread is rethrown.
Status convert_current_exception(StatusCode default_code);

}  // namespace rankscan::loop
