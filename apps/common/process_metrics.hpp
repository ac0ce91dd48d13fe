// Start-up time and memory of the calling process.
#pragma once

#include <cstdint>

namespace rankscan::apps {

double get_monotonic_seconds();

// Stores the current time in the environment, which launched ranks inherit. Call it before any thread starts.
void record_launch_time();

// Returns the time since record_launch_time() in an ancestor on this machine, or 0 if no ancestor called it.
double get_seconds_since_launch();

// Returns the resident anonymous memory: heap, stacks and written pages of libraries, but no shared memory.
std::uint64_t get_private_memory_bytes();

}  // namespace rankscan::apps
