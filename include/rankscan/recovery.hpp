// Repeats a collective job until it succeeds or fails permanently, with the same outcome on all ranks.
#pragma once

#include <functional>

#include "rankscan/communicator.hpp"
#include "rankscan/export.h"

namespace rankscan {

// Calls `attempt`, and after a transient failure `on_failure`, recover() and `attempt` again. `attempt` reports a
// failed call by throwing its Error. Any other exception of either function fails the job on all ranks, with its
// message. `on_failure` returns false to give up without a recovery.
// Returns the agreed status, or the status of a recovery that failed.
RANKSCAN_EXPORT Status run_with_recovery(Communicator& communicator, const std::function<void()>& attempt,
                                         const std::function<bool(const Status&)>& on_failure = {});

}  // namespace rankscan
