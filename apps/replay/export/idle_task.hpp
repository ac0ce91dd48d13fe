// Computes only in the time that a core would otherwise spend idle.
#pragma once

#include <functional>

namespace rankscan::replay {

// Calls its argument, perhaps on another thread, and throws what that throws.
using IoRunner = std::function<void(const std::function<void()>&)>;

// Runs `task` on a thread with the policy SCHED_IDLE, and throws what it throws. That thread can lack a core for
// seconds, so it must hold no lock of a file system. It passes its file operations to the IoRunner, which runs them on
// the caller.
void run_idle_task(const std::function<void(const IoRunner&)>& task);

}  // namespace rankscan::replay
