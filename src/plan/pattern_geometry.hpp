// How many vectors the blocks of a butterfly or a tree exchange. A part sends one vector, unless the plan is canonical
// or the part holds several runs.
#pragma once

#include <map>
#include <vector>

#include "plan/planner.hpp"

namespace rankscan::plan {

// Maxima over the blocks of one level.
struct LevelGeometry {
  int radix = 2;
  int part_vectors = 0;   // That represent the runs of one part.
  int block_vectors = 0;  // The same, summed over the parts of a block.
  int part_prefixes = 0;  // The vectors from which one part derives its prefixes.
  int block_prefixes = 0;
  int fold_applications = 0;
};

class PatternGeometry {
 public:
  // `plan` has its collective, its payload and uses_gateways.
  PatternGeometry(const Topology& topology, const Plan& plan);

  [[nodiscard]] int get_member_count() const { return member_count_; }
  [[nodiscard]] int get_rank_count() const { return topology_.get_rank_count(); }
  [[nodiscard]] int get_max_endpoints_per_member() const { return max_endpoints_per_member_; }
  [[nodiscard]] int get_min_network_lane_ranks() const { return min_network_lane_ranks_; }
  [[nodiscard]] bool is_canonical() const { return plan_.payload == Payload::kCanonical; }
  // The vectors of a range of members that is no block: a sample, and an upper bound.
  [[nodiscard]] int estimate_range_vectors(Range members) const;
  [[nodiscard]] int get_max_range_vectors() const { return max_range_vectors_; }

  // Bottom level first. The result lives as long as this object.
  const std::vector<LevelGeometry>& get_levels(int radix);

 private:
  struct PartLoad {
    int vectors = 0;
    int prefixes = 0;
  };

  [[nodiscard]] Range get_ranks(Range endpoints) const;
  [[nodiscard]] std::vector<PartLoad> measure_parts(const std::vector<Range>& parts) const;
  [[nodiscard]] std::vector<LevelGeometry> measure_levels(const std::vector<int>& radices) const;

  Topology topology_;
  Plan plan_;
  int member_count_;
  int max_endpoints_per_member_ = 1;
  int min_network_lane_ranks_ = topology_.get_rank_count();
  int max_range_vectors_ = 1;
  std::vector<int> members_;                          // By endpoint; empty if each endpoint is a member.
  std::map<int, std::vector<LevelGeometry>> levels_;  // By radix.
};

}  // namespace rankscan::plan
