#include <gtest/gtest.h>

#include "plan/planner.hpp"

namespace rankscan::plan {
namespace {

// Eleven rounds with 1 MiB in flight were three times slower on such machines; see journal/decisions/long-calls.md.
TEST(PipelineWindow, BetweenMachinesHasFewRoundsAndFillsTheSocketBuffer) {
  std::vector<EndpointLayout> endpoints(64);
  for (int index = 0; index < 64; ++index) endpoints[index] = {index, 1, 1, index};
  const CostParameters costs{
      .latency_ns = 1e6, .message_overhead_ns = 1.5e5, .byte_ns = 6, .load_factor = 2, .receive_buffer_bytes = 8 << 20};
  const Candidate best = rank_candidates({{endpoints}, {}, costs},
                                         {.collective = Collective::kAllReduce, .count = 2 << 20, .element_bytes = 8})
                             .front();
  EXPECT_LE(best.rounds, 4);
  const std::uint64_t window_bytes = best.plan.pipeline_depth * best.plan.segment_elements * 8;
  EXPECT_GT(window_bytes, costs.receive_buffer_bytes / 2);
  EXPECT_LE(window_bytes, costs.receive_buffer_bytes);
}

}  // namespace
}  // namespace rankscan::plan
