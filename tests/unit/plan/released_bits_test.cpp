// An upgrade must not change the bits of an inexact operator, although the planner's model improves.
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

// Adds the parenthesisation of each output of each element.
void add_default_plan(const Topology& topology, const CallShape& shape, Digest& digest) {
  const Plan plan = choose_plan({topology, {}, kLoopbackCosts}, shape);
  if (plan.variant_count > 1) digest.add(plan.segment_elements);
  for (int variant = 0; variant < plan.variant_count; ++variant) {
    const Verification verification = verify_programs(topology, plan, build_programs(topology, plan, variant), shape);
    for (const std::uint64_t hash : verification.prefix_hashes) digest.add(hash);
    for (const std::uint64_t hash : verification.total_hashes) digest.add(hash);
  }
}

TEST(ReleasedBits, DefaultParenthesisationsEqualThoseOfTheFirstRelease) {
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
      for (std::uint64_t count = 64; count <= (1U << 24U); count *= 4) {
        add_default_plan({layouts}, {.collective = collective, .count = count, .element_bytes = 8, .is_exact = false},
                         digest);
      }
    }
  }
  EXPECT_EQ(digest.get_value(), 6278337579517453998U);  // Computed with the sources of version 0.1.0.
}

}  // namespace
}  // namespace rankscan::plan
