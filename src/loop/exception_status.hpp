// Converts an exception of this rank to a status that can be sent to the others.
#pragma once

#include <stdexcept>

#include "rankscan/status.hpp"

namespace rankscan::loop {

// Call it in a catch block. The code is kResourceExhausted for a lack of memory, disk space or file descriptors, and
// otherwise `default_code`. The unwinding of a cancelled thread is rethrown.
Status convert_current_exception(StatusCode default_code);

// Returns `failure` as a kTimeout if a RecoveryRequest on some rank has caused it, and otherwise unchanged.
Status resolve_recovery_request(const Status& failure);

// A lack of resources in get_parameters or the operator. The other ranks may not have it, so it cannot be discarded
// like another exception of a predicted step.
class ResourceError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Like convert_current_exception, for a function that several ranks evaluate alike, and whose exception they all act on
// without a message. Throws ResourceError for a lack of resources.
Status convert_repeatable_exception();

// Returns the exception of one of the program's functions, or an ok status.
template <typename Function>
Status catch_exception(Function&& function) {
  try {
    function();
    return {};
  } catch (...) {
    return convert_current_exception(StatusCode::kOperatorFailed);
  }
}

// Returns false if `function` has thrown an exception that a later attempt will meet again, or avoid.
template <typename Function>
bool try_speculatively(Function&& function) {
  try {
    function();
    return true;
  } catch (...) {
    return convert_repeatable_exception().ok();
  }
}

}  // namespace rankscan::loop
