// Sklansky's prefix circuit, for costly operators: ceil(log2 L) levels of at most one application on each lane.
//
// Invariant: after level i, a lane has the inclusive prefix within its aligned block of 2^(i + 1) lanes. The exclusive
// prefix and the total are then the results of the previous lane and of the last, so they cost no application.
#include "plan/generators/generators.hpp"

namespace rankscan::plan {

ScanResult emit_sklansky(LaneGroup& lanes, const ScanRequest& request) {
  const int index = lanes.get_index();
  const int last = lanes.get_size() - 1;
  ScanResult result{.inclusive = request.input};
  for (int half = 1; half <= last; half *= 2) {
    const int first = index - index % (2 * half);
    const int source = first + half - 1;
    lanes.publish(index == source && index < last ? result.inclusive : Partial{}, {});
    if (index > source) {
      const Partial lower_half = lanes.fetch(source, lanes.get_ranks({first, first + half}));
      result.inclusive = lanes.get_algebra().combine(lower_half, result.inclusive);
    }
  }
  const bool is_read = index < last ? request.needs_prefix : request.needs_total;
  lanes.publish(is_read ? result.inclusive : Partial{}, {});
  if (index > 0 && request.needs_prefix) {
    result.prefix = lanes.fetch(index - 1, lanes.get_ranks({0, index}));
  }
  result.total = result.inclusive;
  if (index < last && awaits_all_members(lanes, request)) {
    result.total = lanes.fetch(last, request.needs_total ? lanes.get_all_ranks() : Range{});
  }
  return result;
}

}  // namespace rankscan::plan
