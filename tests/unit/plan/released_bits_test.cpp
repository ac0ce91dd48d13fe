// An upgrade must not change the canonical tree, although the planner's model improves.
#include <gtest/gtest.h>

#include "plan/verifier.hpp"
#include "unit/plan/test_layouts.hpp"

namespace rankscan::plan {
namespace {

class Digest {
 public:
  void add(std::uint64_t value) { value_ = (value_ ^ value) * 0x9E3779B97F4A7C15U + 1; }
  [[nodiscard]] std::uint64_t get_value() const { return value_; }

 private:
  std::uint64_t value_ = 0;
};

// Of the parenthesisation of every prefix and of the total.
std::uint64_t compute_digest(const Topology& topology, const CallShape& shape, const Plan& plan, int variant) {
  const Verification verification = verify_routines(topology, plan, build_routines(topology, plan, variant), shape);
  Digest digest;
  for (const std::uint64_t hash : verification.prefix_hashes) digest.add(hash);
  for (const std::uint64_t hash : verification.total_hashes) digest.add(hash);
  return digest.get_value();
}

TEST(ReleasedBits, EveryLengthHasTheCanonicalTreeOfTheFirstRelease) {
  const std::vector<std::vector<std::pair<int, int>>> sizes{{{24, 24}},
                                                            {{96, 24}},
                                                            {{1000, 32}},
                                                            {{7, 3}, {20, 8}, {1, 1}},
                                                            std::vector<std::pair<int, int>>(12, {1, 1}),
                                                            std::vector<std::pair<int, int>>(32, {1, 1}),
                                                            std::vector<std::pair<int, int>>(64, {47, 2})};
  Digest digest;
  for (const auto& size : sizes) {
    const std::vector<EndpointLayout> layouts = make_layouts(size);
    for (const Collective collective : {Collective::kExclusiveScan, Collective::kExclusiveScanWithTotal,
                                        Collective::kInclusiveScan, Collective::kReduce, Collective::kAllReduce}) {
      CallShape shape{.collective = collective, .count = 64, .element_bytes = 8, .is_exact = false};
      const PlanningContext context{{layouts}, {}, kLoopbackCosts};
      const std::uint64_t expected = compute_digest({layouts}, shape, choose_plan(context, shape), 0);
      digest.add(expected);
      for (shape.count = 256; shape.count <= (1U << 24U); shape.count *= 4) {
        const Plan plan = choose_plan(context, shape);
        for (int variant = 0; variant < plan.variant_count; ++variant) {
          EXPECT_EQ(compute_digest({layouts}, shape, plan, variant), expected) << "count " << shape.count;
        }
      }
    }
  }
  EXPECT_EQ(digest.get_value(), 11417629714511765395U);  // Computed with the sources of version 0.1.0.
}

}  // namespace
}  // namespace rankscan::plan
