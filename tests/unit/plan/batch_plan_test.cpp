// The plans of fused steps between machines, with ranks in blocks and placed otherwise.
#include <gtest/gtest.h>

#include "base/rank_placement.hpp"
#include "plan/limits.hpp"
#include "plan/verifier.hpp"
#include "unit/plan/test_layouts.hpp"

namespace rankscan::plan {
namespace {

Verification verify_batch(const std::vector<EndpointLayout>& layouts, const CallShape& shape) {
  const Plan plan = choose_plan({{layouts}, {}, kMachineCosts}, shape);
  EXPECT_FALSE(plan.is_pipelined);
  EXPECT_EQ(plan.payload, shape.is_exact ? Payload::kCombined : Payload::kCanonical);
  Verification verification = verify_plan({layouts}, plan, shape);
  EXPECT_LE(verification.counts.rounds, compute_round_bound(shape.collective, Topology{layouts}.get_rank_count()));
  return verification;
}

TEST(BatchPlan, SendsAboutFourVectorsThroughAHost) {
  for (const int host_count : {56, 61, 64, 256, 1000}) {
    const PlanCounts counts = verify_batch(make_block_layouts(4096, host_count), make_batch_shape(256)).counts;
    EXPECT_LE(std::max(counts.max_sent_vectors, counts.max_received_vectors), host_count <= 256 ? 4 : 4.5)
        << host_count << " hosts";
  }
  EXPECT_LE(verify_batch(make_block_layouts(4096, 64), make_batch_shape(256, false)).counts.max_sent_vectors, 4);
}

TEST(BatchPlan, EverySizeUpToTheMaximumIsInPlaceAndWithinTheRoundBound) {
  for (const auto& layouts : {make_block_layouts(3000, 64), make_takeover_layouts(3000)}) {
    for (const bool is_exact : {true, false}) {
      const std::uint64_t max_count = find_max_batch_elements({{layouts}}, make_batch_shape(2, is_exact));
      EXPECT_GE(max_count, is_exact ? 200U : 50U);
      for (std::uint64_t count = max_count; count > 0; count /= 5) {
        const CallShape shape = make_batch_shape(count, is_exact);
        verify_batch(layouts, shape);
        EXPECT_TRUE(build_lane_routine({layouts}, choose_plan({{layouts}}, shape), 0, 1, 0).is_in_place);
      }
    }
  }
}

TEST(BatchPlan, TakeoverAddsNoMessagesToAStepAndAtMostDoublesTheBytesOfAHost) {
  const auto before = make_block_layouts(4096, 64);
  const auto after = make_takeover_layouts(4096);
  EXPECT_LE(verify_batch(after, make_batch_shape(1)).messages.size(),
            verify_batch(before, make_batch_shape(1)).messages.size());
  EXPECT_LE(verify_batch(after, make_batch_shape(256)).counts.max_sent_vectors,
            2 * verify_batch(before, make_batch_shape(256)).counts.max_sent_vectors);
}

TEST(BatchPlan, LossOf100ConsecutiveHostsAmong1000KeepsBatchesLong) {
  const auto layouts = make_placed_layouts(4096, [](int rank) {
    const int host = find_block(4096, 1000, rank);
    return host / 100 == 2 ? get_default_backup_host(4096, 1000, rank) : host;
  });
  EXPECT_GE(find_max_batch_elements({{layouts}}, make_batch_shape(2)), 200U);
}

TEST(BatchPlan, RoundRobinPlacementSendsOnlyBetweenGateways) {
  const auto layouts = make_placed_layouts(3000, [](int rank) { return rank % 64; });
  for (const bool is_exact : {true, false}) {
    const Verification verification = verify_batch(layouts, make_batch_shape(8, is_exact));
    EXPECT_LE(verification.counts.max_sent_vectors, 4 * 47);
    for (const MessageDescription& message : verification.messages)
      ASSERT_LT(std::max(message.sender, message.receiver), 64);
  }
}

}  // namespace
}  // namespace rankscan::plan
