// Checks the histories of one job's epochs against the promises in docs/reference/fault-tolerance.md.
#pragma once

#include <map>
#include <stdexcept>
#include <utility>
#include <vector>

#include "simulation/history.hpp"

namespace rankscan::simulation {

// The message begins with the name of the violated property and a colon.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Promises 1 and 3. It remembers the bits of every output across epochs.
class ValueChecker {
 public:
  explicit ValueChecker(const Job& job);
  void check_values(const EpochScript& script, const History& history);

 private:
  void check_outputs(int call, int rank, const Outputs& outputs);
  void check_vector(int call, int owner, const Vector& actual, const Vector& expected);

  const Job& job_;
  std::vector<ExpectedOutputs> expected_;  // By call.
  // By call and owner: the rank for a prefix, and -1 for the total, which has the same bits on all ranks.
  std::map<std::pair<int, int>, Vector> first_values_;
  std::map<int, std::uint64_t> batch_trees_;  // By owner.
};

inline bool is_unknown_outcome(StatusCode code) {
  return code == StatusCode::kNoQuorum || code == StatusCode::kEvicted;
}

// Whether the faults of `history` guarantee that the host of `rank` reaches a quorum in time.
bool is_live(const Job& job, const EpochScript& script, const History& history, int rank);

// Promises 2 and 4, and progress.
void check_outcomes(const Job& job, const EpochScript& script, const History& history);

}  // namespace rankscan::simulation
