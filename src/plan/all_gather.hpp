// The messages of an Algorithm::kAllGather plan, which implements Agreement::kSurvivors.
//
// Every message is a run of endpoint inputs, and a finished endpoint has all of them in slots of kNetworkLane. So any
// finished endpoint can repair any other.
#pragma once

#include <vector>

#include "plan/planner.hpp"

namespace rankscan::plan {

// The inputs of `input_count` consecutive endpoints from `first_endpoint`, wrapping around after the last endpoint.
struct GatherMessage {
  int sender = 0;
  int first_endpoint = 0;
  int input_count = 0;
};

// The one message that `receiver` gets in `round`, which is below ceil(log2 h).
GatherMessage describe_gather_message(int endpoint_count, int receiver, int round);

// Where the finished `endpoint` has the inputs of all endpoints, in order. Each input is one slot, none
// without payload, or several in a canonical plan.
std::vector<ValueRef> locate_gathered_values(const Topology& topology, const Plan& plan, int endpoint);

// The slots that hold the inputs of all endpoints below `end_endpoint`.
int count_gathered_values(const Topology& topology, const Plan& plan, int end_endpoint);

}  // namespace rankscan::plan
