// The first calls of every attempt of a loop. They establish that all ranks are in the same loop of their program,
// before any rank uses a snapshot or opens a file.
#pragma once

#include <cstdint>
#include <functional>

#include "loop/configuration_check.hpp"
#include "loop/result_log.hpp"

namespace rankscan::loop {

[[nodiscard]] ResultLog& get_result_log(Communicator& communicator);

// While it exists, the loops of this thread call `callback` before their first call after each recovery. It repeats the
// collective calls that a restarted rank makes before it reaches the loop.
class ScopedRecoveryCallback {
 public:
  explicit ScopedRecoveryCallback(std::function<void()> callback);
  ScopedRecoveryCallback(const ScopedRecoveryCallback&) = delete;
  ScopedRecoveryCallback& operator=(const ScopedRecoveryCallback&) = delete;
  ~ScopedRecoveryCallback();
};

// Returns the loop's record if it has already ended on other ranks. Otherwise it passes records to the ranks that are
// in earlier loops, and returns null once all ranks have reached this loop with the same configuration.
// It then has set `key`, which the caller keeps for the loop's later attempts.
// `recovery_count` is that of the communicator when the program called the loop. Throws Error on all ranks.
[[nodiscard]] const LoopRecord* enter_loop(Communicator& communicator, const LoopConfiguration& configuration,
                                           LoopCall& call, LoopKey& key, std::uint64_t recovery_count);

}  // namespace rankscan::loop
