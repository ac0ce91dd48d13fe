// Repeats a collective job until it succeeds or fails permanently, with the same outcome on all ranks.
#pragma once

#include <functional>

#include "rankscan/communicator.hpp"

namespace rankscan::replay {

// Calls `attempt`, and after a transient failure `on_failure`, recover() and `attempt` again. An exception of either
// function that is not a rankscan::Error fails the job on all ranks, with its message.
// Returns the agreed status, or the status of a recovery that failed.
Status run_with_recovery(Communicator& communicator, const std::function<void()>& attempt,
                         const std::function<void(const Status&)>& on_failure);

}  // namespace rankscan::replay
