// The loop of run_with_recovery, for a caller whose Errors are known to be equal on all ranks.
#pragma once

#include <functional>

#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// Like run_with_recovery, but returns a permanent Error of `attempt` without informing the other ranks.
Status run_attempts(Communicator& communicator, const std::function<void()>& attempt,
                    const std::function<bool(const Status&)>& on_failure);

}  // namespace rankscan::loop
