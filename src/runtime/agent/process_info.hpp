// Queries and limits of operating-system processes.
#pragma once

#include <sys/types.h>

#include <set>
#include <string_view>
#include <vector>

namespace rankscan::runtime {

bool is_process_stopped(pid_t process);
// A process counts as its own descendant.
bool is_descendant(pid_t process, pid_t ancestor);

// The cores of the affinity mask, ascending. `process` 0 is the calling thread. Empty if the process is gone.
std::vector<int> get_allowed_cores(pid_t process = 0);
// `process` 0 is the calling thread. It has no effect if the kernel permits none of `cores`.
void set_allowed_cores(const std::vector<int>& cores, pid_t process = 0);

// Raises the soft limit to the hard limit. Throws Error(kResourceExhausted) if that is below `required_count`.
void raise_descriptor_limit(std::size_t required_count, std::string_view purpose);

// Async-signal-safe.
void close_other_descriptors(const std::set<int>& kept_descriptors);

// Writes "rankscan: MESSAGE" as one line to standard error, without the C library's locks or buffers.
void print_diagnostic(std::string_view message);

}  // namespace rankscan::runtime
