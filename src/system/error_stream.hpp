// Writes log lines to standard error, whose reader may have exited or stopped reading.
#pragma once

#include <string_view>

#include "base/time.hpp"

namespace rankscan {

// How long a process waits at its exit for a reader that accepts no further line.
inline constexpr Nanoseconds kLogFlushTimeoutNs = 5'000'000'000;

// It never raises SIGPIPE. A line that cannot be written is dropped. It blocks unless the backlog is enabled.
void write_log_line(std::string_view line);

// From now on, in this process and its forked children, lines wait in a bounded backlog while standard error is full.
// A child does not inherit the lines. The process must call flush_log_backlog periodically, and before it exits.
void enable_log_backlog();
// Returns once the backlog is empty, or standard error has accepted nothing for `timeout_ns`.
void flush_log_backlog(Nanoseconds timeout_ns);

}  // namespace rankscan
