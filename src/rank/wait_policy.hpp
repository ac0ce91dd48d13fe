// How long a waiting rank spins or yields before it sleeps.
#pragma once

#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::runtime {

struct WaitPolicy {
  Nanoseconds core_execution_ns = 0;  // The time that the ranks of one core take for an execution, at most.
  Nanoseconds spin_ns = 0;            // For a leader whose lane waits for it.
  unsigned max_yield_count = 0;       // For any other rank, before it reads the clock.
  bool are_yields_timed = false;      // Those yields then end while another process competes for the core.
};

WaitPolicy choose_wait_policy(const protocol::SharedRegion& region);

}  // namespace rankscan::runtime
