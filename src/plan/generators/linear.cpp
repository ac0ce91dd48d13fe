// Linear pipelines: the least bytes and applications, and a latency that is linear in the member count.
//
// Invariant: member i has received its prefix and passes on prefix·input, with one application.
#include "plan/generators/generators.hpp"

namespace rankscan::plan {

// 2(h - 1) one-ported rounds: the total, or a payload-free acknowledgement, returns along the same path.
ScanResult emit_linear(EndpointGroup& group, const ScanRequest& request) {
  const int index = group.get_index();
  const int last = group.get_size() - 1;
  const auto receives_total = [&](int endpoint) { return request.needs_total && request.root <= endpoint; };
  ScanResult result;
  group.advance_rounds(index);
  if (index > 0) {
    result.prefix = group.fetch(index - 1, group.get_ranks({0, index}));
  }
  result.inclusive = group.get_algebra().combine(result.prefix, request.input);
  result.total = result.inclusive;
  if (index < last) {
    group.advance_rounds(1);
    group.send(index + 1, {result.inclusive});
    group.advance_rounds(2 * (last - index) - 1);
    result.total = group.fetch(index + 1, receives_total(index) ? group.get_all_ranks() : Range{});
  }
  if (index > 0) {
    group.advance_rounds(1);
    group.send(index - 1, {receives_total(index - 1) ? result.total : Partial{}});
    group.advance_rounds(index - 1);
  }
  return result;
}

// One signal on each lane. All lanes read the total in place from the last one.
ScanResult emit_chain(LaneGroup& lanes, const ScanRequest& request) {
  const int index = lanes.get_index();
  const int last = lanes.get_size() - 1;
  const int key = lanes.reserve_keys(1);
  ScanResult result;
  if (index > 0) {
    lanes.await(index - 1, 1);
    result.prefix = lanes.import_partial(index - 1, lanes.get_ranks({0, index}), key);
  }
  result.inclusive = lanes.get_algebra().combine(result.prefix, request.input);
  result.total = result.inclusive;
  lanes.export_partial(index < last || request.needs_total ? result.inclusive : Partial{}, key);
  lanes.signal();
  if (index < last && awaits_all_members(lanes, request)) {
    lanes.await(last);
    result.total = lanes.import_partial(last, request.needs_total ? lanes.get_all_ranks() : Range{}, key);
  }
  return result;
}

}  // namespace rankscan::plan
