// Starts a thread that only watches others.
#pragma once

#include <pthread.h>

#include <optional>

namespace rankscan {

// The thread has a small stack, and blocks all signals. The caller joins or detaches it. Returns nullopt if a limit
// prevents its start.
[[nodiscard]] std::optional<pthread_t> start_small_thread(void* (*function)(void*), void* argument) noexcept;

}  // namespace rankscan
