// The top of a chained tree, where the slices meet.
//
// Invariant: the owner of slice j resolves it with the combination of the summaries of slices 0 to j - 1. That is an
// exclusive scan of single elements among the S owners, for which the two-phase schedule of radix k takes
// ceil(log_k S) rounds. The carry before the batch enters last, so the scan need not wait for the previous batch.
#include <utility>

#include "plan/generators/generators.hpp"

namespace rankscan::plan {

RoutineBuilder::Resolution emit_carry_chain(EndpointGroup& group, std::span<const int> owners, int slice,
                                            Value totals) {
  RoutineBuilder& builder = group.get_algebra().get_builder();
  const auto slice_count = static_cast<int>(owners.size());
  if (slice_count == 1) return builder.resolve_slice(kNoValue, totals);

  // The slices take the place of ranks.
  std::vector<EndpointLayout> layouts(slice_count);
  std::vector<int> endpoints(slice_count);
  for (int index = 0; index < slice_count; ++index) {
    layouts[index].first_rank = index;
    endpoints[index] = group.get_endpoint(owners[index]);
  }
  PartialAlgebra algebra(builder, {.collective = Collective::kExclusiveScan, .payload = Payload::kCombined},
                         slice_count);
  EndpointGroup owner_group(algebra, {layouts}, slice, group.get_round() + 1);
  owner_group.redirect_messages(std::move(endpoints));

  const ScanRequest request{.input = {{slice, slice + 1}, builder.summarize_slice(totals)},
                            .needs_prefix = true,
                            .radix = group.get_algebra().get_plan().summary_radix};
  builder.select_slices(kSummarySlices);
  const Value preceding = emit_interval_scan(owner_group, request, kSummaryAlgorithm).prefix.value;
  builder.select_slices({slice, slice + 1});
  return builder.resolve_slice(preceding, totals);
}

}  // namespace rankscan::plan
