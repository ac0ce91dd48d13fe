// The patterns. Each emits one member's part of a scan over a group; docs/internals/algorithms.md has their proofs.
#pragma once

#include <vector>

#include "plan/group.hpp"

namespace rankscan::plan {

struct ScanRequest {
  Partial input;  // The ranks of this member.
  bool needs_prefix = false;
  bool needs_total = false;
  bool must_synchronize = false;  // Every member's end depends on every member's start.
  int root = -1;                  // If not negative, only this member needs the total.
  int radix = 2;
  int slice_count = 1;   // For the sliced tree.
  Runs attached_inputs;  // Of the endpoints that are attached to this gateway, for the butterfly and the trees.

  [[nodiscard]] Runs list_inputs() const;
};

// Ranges are relative to the group: `prefix` starts at its first rank. Fields that were not requested are unspecified.
// The builder removes the applications behind a field that is never used.
struct ScanResult {
  Partial prefix;
  Partial inclusive;  // Empty unless the pattern has it more cheaply than as prefix·input.
  Partial total;
  std::vector<Partial> attached_prefixes;
};

// Whether this member's result depends on every member.
inline bool awaits_all_members(const Group& group, const ScanRequest& request) {
  return request.must_synchronize || (request.needs_total && (request.root < 0 || request.root == group.get_index()));
}

// The runs that another member needs to be sent.
std::span<const Partial> select_needed_runs(const Group& group, const ScanRequest& request, const Runs& runs);
// Receives those of `members` from `source`, and appends all their runs to `runs`.
void fetch_needed_runs(Group& group, const ScanRequest& request, int source, Range members, Runs& runs);
ScanResult collect_results(const ScanRequest& request, RunFolder& folder, const Partial& total);

// For lanes and for endpoints.
ScanResult emit_butterfly(Group& group, const ScanRequest& request);

// For endpoints.
// The digit of each round of `algorithm`, which is one of kTwoPhase to kCirculant.
std::vector<int> build_interval_schedule(Algorithm algorithm, int endpoint_count, int radix);
struct IntervalPort {
  int skip = 0;               // The receiver's index minus the sender's.
  bool is_inclusive = false;  // The message includes the sender's input.
};
// The messages of a round that starts with `width`, nearest sender first.
std::vector<IntervalPort> list_interval_ports(int endpoint_count, int radix, int width, int digit);
ScanResult emit_interval_scan(EndpointGroup& group, const ScanRequest& request, Algorithm algorithm);
// `algorithm` is kTree, kSlicedTree or kStar.
ScanResult emit_tree(EndpointGroup& group, const ScanRequest& request, Algorithm algorithm);
// For the owner of `slice` in a chained tree, with that slice selected. `owners` has the member that owns each slice.
// Its messages take the rounds after the group's current one, which it does not advance.
RoutineBuilder::Resolution emit_carry_chain(EndpointGroup& group, std::span<const int> owners, int slice, Value totals);
Partial emit_tree_broadcast(EndpointGroup& group, Partial total, int root, int radix);
// Variant 0 has its leaves at the even endpoints, and variant 1 at the odd ones.
ScanResult emit_binary_tree(EndpointGroup& group, const ScanRequest& request, int variant);
ScanResult emit_linear(EndpointGroup& group, const ScanRequest& request);
// Stores the vectors of all endpoint inputs in consecutive slots from `first_slot`.
ScanResult emit_all_gather(EndpointGroup& group, const ScanRequest& request, int first_slot);

// For lanes. After emit_central, lanes other than kNetworkLane use the result only once that lane has signalled.
ScanResult emit_central(LaneGroup& lanes, const ScanRequest& request);
ScanResult emit_sklansky(LaneGroup& lanes, const ScanRequest& request);
ScanResult emit_chain(LaneGroup& lanes, const ScanRequest& request);
int count_fenwick_signals(const EndpointLayout& layout);
ScanResult emit_fenwick(LaneGroup& lanes, const ScanRequest& request);

}  // namespace rankscan::plan
