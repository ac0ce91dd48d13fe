// Proves a plan by executing the routines of all lanes together on symbolic values, and counts what it costs.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <vector>

#include "plan/partial.hpp"
#include "plan/planner.hpp"

namespace rankscan::plan {

class VerificationError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The routines of one variant, by endpoint and lane.
using RoutineSet = std::vector<std::vector<LaneRoutine>>;

struct MessageDescription {
  int round = 0;
  int sender = 0;
  int receiver = 0;
  bool is_confirm = false;
  bool is_summary = false;
  bool has_report = false;    // It has hardly any bytes, and is not among `values`.
  std::vector<Range> values;  // The ranks that each vector of the payload combines, or the slices of a summary.
  double share = 1;           // The fraction of each vector that it carries.

  [[nodiscard]] double count_vectors() const { return share * static_cast<double>(values.size()); }
};

// For one segment of one variant. The leader of a lane executes all of the lane's applications.
struct PlanCounts {
  int rounds = 0;  // Confirm barrier included.
  int confirm_rounds = 0;
  int hops = 0;   // The longest chain of dependent messages.
  int ports = 0;  // The most sends, or receives, of an endpoint in a round.
  int shared_memory_steps = 0;
  int max_applications = 0;
  // Beyond two for each rank of the lane. Here and in the vector counts, a slice counts as its fraction.
  double max_extra_applications = 0;
  int application_depth = 0;    // On the critical path, if each lane has a core.
  double max_sent_vectors = 0;  // By one endpoint.
  double max_received_vectors = 0;
  std::int64_t total_applications = 0;
};

struct Verification {
  PlanCounts counts;
  std::vector<MessageDescription> messages;
  // Hashes of the parenthesisation: of each rank's prefix (0 for the identity), and of each lane's total.
  std::vector<std::uint64_t> prefix_hashes;
  std::vector<std::uint64_t> total_hashes;
};

RoutineSet build_routines(const Topology& topology, const Plan& plan, int variant);

// Checks exactness, deadlock freedom, matched messages, the rules and limits of routine.hpp, the canonical
// parenthesisation, and the plan's claims about synchronization. Throws VerificationError at the first violation.
Verification verify_routines(const Topology& topology, const Plan& plan, const RoutineSet& routines,
                             const CallShape& shape);

// Verifies every variant, and returns the result of the one with the most rounds.
Verification verify_plan(const Topology& topology, const Plan& plan, const CallShape& shape);

}  // namespace rankscan::plan
