// Central lane: kNetworkLane folds the lane totals, and the intermediate results are the lanes' prefixes.
// It takes L - 1 applications on that lane and two dependent signals, and each other lane blocks once.
#include "plan/generators/generators.hpp"

namespace rankscan::plan {

ScanResult emit_central(LaneGroup& lanes, const ScanRequest& request) {
  const int last = lanes.get_size() - 1;
  const int total_key = lanes.reserve_keys(1);
  const int first_prefix_key = request.needs_prefix ? lanes.reserve_keys(last) : 0;
  const auto is_needed = [&](int lane) { return request.needs_total || lane < last; };
  if (const int lane = lanes.get_index(); lane != kNetworkLane) {
    lanes.export_partial(is_needed(lane) ? request.input : Partial{}, total_key);
    lanes.signal();
    const Range prefix_ranks = request.needs_prefix ? lanes.get_ranks({0, lane}) : Range{};
    return {.prefix = lanes.import_partial(kNetworkLane, prefix_ranks, first_prefix_key + lane - 1)};
  }
  Partial folded = request.input;
  for (int lane = 1; lane <= last; ++lane) {
    lanes.export_partial(request.needs_prefix ? folded : Partial{}, first_prefix_key + lane - 1);
    lanes.await(lane, 1);
    const Range ranks = is_needed(lane) ? lanes.get_ranks({lane, lane + 1}) : Range{};
    folded = lanes.get_algebra().combine(folded, lanes.import_partial(lane, ranks, total_key));
  }
  return {.total = folded};
}

}  // namespace rankscan::plan
