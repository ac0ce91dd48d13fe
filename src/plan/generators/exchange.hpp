// The plans of the exchanges: all-gather, gather, scatter and all-to-all.
#pragma once

#include "plan/planner.hpp"

namespace rankscan::plan {

// The ranks that send blocks, and those that receive them. Each source has one block for each destination.
struct ExchangeRoles {
  Range sources;
  Range destinations;
  bool is_block_shared = false;  // A source has one block, which all destinations receive.

  ExchangeRoles(Collective collective, int root, int rank_count);
};

// A pipelined plan. The ranks agree on the number and the size of its segments during the call.
Plan choose_exchange_plan(const Topology& topology, Collective collective, int root);

LaneRoutine build_exchange_routine(const Topology& topology, const Plan& plan, int endpoint, int lane);

}  // namespace rankscan::plan
