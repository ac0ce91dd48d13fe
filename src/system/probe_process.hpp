// A process cannot exit while one of its threads is blocked on a disk, so a child process tries such operations first.
#pragma once

#include <functional>

#include "base/time.hpp"

namespace rankscan {

// Runs `probe` in a child process, and ignores its exception: the caller's own attempt reports such errors. Returns
// false if it has not ended after `timeout_ns`, or when `is_cancelled`, which is called every second, returns true.
[[nodiscard]] bool run_probe_process(const std::function<void()>& probe, Nanoseconds timeout_ns,
                                     const std::function<bool()>& is_cancelled = nullptr);

}  // namespace rankscan
