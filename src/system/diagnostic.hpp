// The log lines of the launcher, its agents and the library.
#pragma once

#include <string_view>

namespace rankscan {

// "text" or "json". --log-format sets it, and so reaches every process of the host.
inline constexpr const char* kLogFormatVariable = "RANKSCAN_LOG_FORMAT";

// Writes "rankscan: MESSAGE" as one line to standard error, or a timestamped line if a log format is set. A message
// that begins with "error: " or "warning: " has that level.
void print_diagnostic(std::string_view message);

}  // namespace rankscan
