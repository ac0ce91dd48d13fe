// Scans over sets of rank ranges. A run is a maximal range of consecutive ranks that some members hold together. If
// ranks are placed in blocks, consecutive members hold one run; otherwise they hold several.
#pragma once

#include <map>
#include <vector>

#include "plan/partial.hpp"

namespace rankscan::plan {

// Disjoint, and in rank order.
using Runs = std::vector<Partial>;

enum class PrefixDemand : std::uint8_t {
  kFew,  // Keeps the intermediate results of a fold, so that any one prefix takes one application.
  kAll,  // Extends each prefix from the previous one, which needs no further slots.
};

// Joins adjacent runs on the way up a hierarchy, and remembers what precedes each run for the way down.
class RunFolder {
 public:
  // Prefixes start at `origin`, the first rank of the group or kCarryRank.
  explicit RunFolder(PartialAlgebra& algebra, int origin = 0) : algebra_(algebra), origin_(origin) {}

  // `runs` can be in any order. Adjacent ones are combined from left to right.
  Runs fold_runs(Runs runs, PrefixDemand demand);
  void set_prefix(const Partial& prefix) { predecessors_[prefix.ranks.end] = prefix; }
  // The ranks below `first_rank`, where a run began. The run that now contains it is the first, or has its prefix.
  Partial get_prefix(int first_rank);

 private:
  PartialAlgebra& algebra_;
  int origin_;
  std::map<int, Partial> predecessors_;  // By the rank at which they end.
};

}  // namespace rankscan::plan
