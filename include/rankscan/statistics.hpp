// What one rank executed. One rank can execute for its neighbours, so take maxima and sums over all ranks.
#pragma once

#include <cstdint>

namespace rankscan {

struct Statistics {
  std::uint64_t calls = 0;
  std::uint64_t rounds = 0;        // Message rounds, agreement included, summed over calls.
  std::uint64_t applications = 0;  // Operator applications; one for each segment of a pipelined vector.
  std::uint64_t bytes = 0;         // Payload bytes sent through sockets.
  std::uint64_t messages = 0;
  std::uint64_t retransmission_requests = 0;
  std::uint64_t barriers = 0;  // Barriers that the library inserted: flow control and commits of deferred calls.
  // Maxima over single calls (over single segments of a pipelined vector).
  std::uint64_t max_rounds = 0;
  std::uint64_t max_hops = 0;   // Longest chain of dependent messages.
  std::uint64_t max_ports = 0;  // Most sends, or most receives, in one round.
  std::uint64_t max_applications = 0;
  std::uint64_t max_shared_memory_steps = 0;  // Signals that one core published to the others of its host.
};

}  // namespace rankscan
