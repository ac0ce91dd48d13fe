// The messages of an Algorithm::kAllGather plan, which implements Agreement::kSurvivors.
//
// Every message is a run of endpoint inputs, and a finished endpoint has all of them in slots of kNetworkLane. So any
// finished endpoint can rebuild any message.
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

// Where the finished endpoint `holder` has the input of endpoint `source`: one slot, none without payload, or several
// in a canonical plan.
std::vector<ValueRef> locate_endpoint_input(const Topology& topology, const Plan& plan, int holder, int source);

// Where the finished endpoint `holder` has the values of the message that `receiver` gets in `round`, in order.
std::vector<ValueRef> locate_gather_message(const Topology& topology, const Plan& plan, int holder, int receiver,
                                            int round);

// The slots that hold the inputs of all endpoints below `end_endpoint`.
int count_gathered_values(const Topology& topology, const Plan& plan, int end_endpoint);

}  // namespace rankscan::plan
