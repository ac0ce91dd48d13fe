// The last call of run_with_recovery. A block is one call of that function, with all its attempts.
#pragma once

#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// Collective, after this rank's attempt has returned. Returns true once the attempts of all ranks have. Returns false,
// but only if `may_repeat`, if other ranks have begun the attempt again with restore_mark() or a loop, so that this
// rank must repeat it too. Throws Error.
[[nodiscard]] bool agree_on_block_end(Communicator& communicator, bool may_repeat);

}  // namespace rankscan::loop
