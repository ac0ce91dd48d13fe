// Repeats a collective job until it succeeds or fails permanently, with the same outcome on all ranks.
#pragma once

#include <functional>
#include <stdexcept>

#include "rankscan/communicator.hpp"
#include "rankscan/export.h"

namespace rankscan {

// One rank's transient problem, such as input that it cannot reach. If `attempt`, or a step loop's `fold`, `apply` or
// callback, throws it, all ranks treat that as a kTimeout: they recover and try again. `get_parameters` and the
// operator must behave alike on all ranks, so they must not throw it.
class RANKSCAN_EXPORT RecoveryRequest : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Calls `attempt`, and after a transient failure `on_failure`, recover() and `attempt` again. `attempt` reports a
// failed call by throwing its Error. Any other exception of either function fails the job on all ranks, with its
// message. `on_failure` returns false to give up without a recovery.
// Returns the agreed status, or the status of a recovery that failed.
RANKSCAN_EXPORT Status run_with_recovery(Communicator& communicator, const std::function<void()>& attempt,
                                         const std::function<bool(const Status&)>& on_failure = {});

}  // namespace rankscan
