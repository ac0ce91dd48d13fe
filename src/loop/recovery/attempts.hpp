// The loop of run_with_recovery.
#pragma once

#include <functional>

#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// Like run_with_recovery, but returns a permanent Error for which `is_agreed` is true without informing the other
// ranks.
Status run_attempts(Communicator& communicator, const std::function<void()>& attempt,
                    const std::function<bool(const Status&)>& on_failure,
                    const std::function<bool(const Status&)>& is_agreed);

}  // namespace rankscan::loop
