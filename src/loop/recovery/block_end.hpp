// The last call of run_with_recovery. A block is one call of that function, with all its attempts.
#pragma once

#include <cstdint>
#include <optional>

#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// Collective, after this rank's attempt has ended: with the error of loop `failed_loop_number`, counted from 1, or by a
// return if that is 0. Returns the block's status once the attempts of all ranks have ended. Returns nullopt, but only
// if `may_repeat`, if other ranks have begun the attempt again with restore_mark() or a loop, so that this rank must
// repeat it too. Throws Error.
[[nodiscard]] std::optional<Status> agree_on_block_end(Communicator& communicator, bool may_repeat,
                                                       std::uint64_t failed_loop_number);

}  // namespace rankscan::loop
