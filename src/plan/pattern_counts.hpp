// Closed-form counts of the patterns between endpoints. The planner uses them instead of generating programs.
#pragma once

#include "plan/planner.hpp"

namespace rankscan::plan {

struct PatternNeeds {
  bool prefix = false;
  bool total = false;
  bool synchronization = false;
  bool is_reduce = false;
};

// For one segment. A vector stands for all canonical nodes of a rank range.
struct PatternCounts {
  Algorithm algorithm = Algorithm::kAuto;
  int radix = 2;
  int endpoint_count = 1;

  // Upper bounds on any endpoint.
  int rounds = 0;
  int ports = 0;
  int received_messages = 0;
  int received_vectors = 0;
  int applications = 0;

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

constexpr bool is_window_schedule(Algorithm algorithm) {
  return algorithm >= Algorithm::kTwoPhase && algorithm <= Algorithm::kCirculant;
}

PatternCounts count_pattern(Algorithm algorithm, int endpoint_count, int radix, const PatternNeeds& needs);

}  // namespace rankscan::plan
