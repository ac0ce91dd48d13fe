// Waiting for descriptors.
#pragma once

#include "base/time.hpp"

namespace rankscan {

// Returns true once `descriptor` is readable, or false at `deadline` (monotonic, or kNever) or after a signal.
bool wait_until_readable(int descriptor, Nanoseconds deadline);
// The same for any event of poll().
bool wait_for_event(int descriptor, short event, Nanoseconds deadline);
// Adds `descriptor` to an epoll instance, with itself as the event's data.
void watch_descriptor(int poller, int descriptor);

}  // namespace rankscan
