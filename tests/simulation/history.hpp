// What the callers of one epoch observed, and which faults occurred.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "rankscan/statistics.hpp"
#include "simulation/workload.hpp"

namespace rankscan::simulation {

struct Outputs {
  Vector prefix;
  Vector total;
};

struct CallRecord {
  std::optional<Outputs> provisional_value;
  std::optional<Status> provisional_status;
  std::optional<Status> status;  // Absent if the rank died first.
  Outputs outputs;               // The output buffers after the wait.
  bool is_input_unchanged = true;
  bool are_outputs_unchanged = true;
  Nanoseconds longest_wait_ns = 0;  // Without the time in which the rank was paused.
  Nanoseconds end_time = 0;
};

struct RankHistory {
  std::vector<CallRecord> calls;
  Statistics statistics;
  bool is_dead = false;
  bool is_finished = false;
};

struct FaultRecord {
  Fault fault;
  Nanoseconds time = 0;
  int rank = -1;           // The rank, if the fault affects one rank only.
  std::vector<int> hosts;  // The hosts whose agent or connectivity it affects.
};

struct History {
  std::vector<RankHistory> ranks;
  std::vector<FaultRecord> faults;
  std::vector<int> silent_hosts;  // Of the decision.
  int repair_host = -1;           // Of the decision.
  bool has_operator_failed = false;
  std::int64_t boundary_count = 0;
  std::int64_t recovery_boundary_count = 0;
};

}  // namespace rankscan::simulation
