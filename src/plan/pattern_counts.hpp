// Closed-form counts of the patterns between endpoints. The planner uses them instead of generating routines.
#pragma once

#include "plan/pattern_geometry.hpp"

namespace rankscan::plan {

struct PatternNeeds {
  bool prefix = false;
  bool total = false;
  bool synchronization = false;
  bool is_reduce = false;
  bool is_chained = false;  // The total is a report, which takes a slot but hardly any bytes.
};

// For one segment. A slice counts as its fraction of a vector, or of an application.
struct PatternCounts {
  Algorithm algorithm = Algorithm::kAuto;
  int radix = 2;
  int endpoint_count = 1;  // The members of the pattern.
  int endpoints_per_member = 1;
  int slice_count = 1;
  int summary_radix = 2;

  // Upper bounds on any endpoint. For a canonical plan that is no block pattern, the vector counts are estimates.
  int rounds = 0;
  int ports = 0;
  int received_messages = 0;
  double received_vectors = 0;
  double scattered_vectors = 0;  // The part of received_vectors that comes down a tree.
  double round_vectors = 0;      // Received in one round.
  double applications = 0;
  int slots = 0;

  // Estimates. One send and one receive together count as one message, or as one vector.
  struct Load {
    double messages = 0;
    double vectors = 0;
    double applications = 0;
  };
  int hops = 0;
  Load critical_path;
  Load busiest_endpoint;
  Load mean_endpoint;
};

constexpr bool is_interval_schedule(Algorithm algorithm) {
  return algorithm >= Algorithm::kTwoPhase && algorithm <= Algorithm::kCirculant;
}

// The patterns that cut the members into blocks. Only these can run between gateways.
constexpr bool is_block_pattern(Algorithm algorithm) {
  return algorithm >= Algorithm::kButterfly && algorithm <= Algorithm::kStar;
}

// `max_slice_count` applies to Algorithm::kSlicedTree.
PatternCounts count_pattern(Algorithm algorithm, PatternGeometry& geometry, int radix, const PatternNeeds& needs,
                            int max_slice_count = 1);

// Completes the counts of a chained tree for vectors of `element_count` elements. In a message, a summary or a carry
// is `carry_weight` times as long as the mean element.
PatternCounts add_carry_chain(PatternCounts counts, int summary_radix, std::uint64_t element_count,
                              double carry_weight = 1);

}  // namespace rankscan::plan
