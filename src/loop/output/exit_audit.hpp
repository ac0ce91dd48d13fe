// Under another launcher the hosts agree on no outcome, so each rank audits its own disk: a process exits with 1
// instead of 0 if the file system with a finished loop's output has been unmounted or replaced. That fails the
// launcher's job.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace rankscan::loop {

// After a commit. It replaces an earlier call with the same `output_id`, and blocks for at most `max_blocking_time`.
void audit_disk_at_exit(std::uint64_t output_id, const std::string& directory,
                        std::chrono::nanoseconds max_blocking_time);

}  // namespace rankscan::loop
