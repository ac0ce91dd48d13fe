// How long a waiting rank spins or yields before it sleeps.
#pragma once

#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::runtime {

struct WaitPolicy {
  Nanoseconds core_step_ns = 0;  // The time that the ranks of one core take for a step, at most.
  Nanoseconds spin_ns = 0;       // For a leader whose lane waits for it.
  unsigned max_yield_count = 0;  // For any other rank, before it reads the clock.
  Nanoseconds yield_ns = 0;      // For all ranks, in a short step.
  // A longer yield shows that another process has work for the core, which further yields would take a share of.
  Nanoseconds max_single_yield_ns = 0;
};

WaitPolicy choose_wait_policy(const protocol::SharedRegion& region, int rank);

}  // namespace rankscan::runtime
