// One rank of `rankscan bench`.
#pragma once

#include <chrono>
#include <cstdint>

#include "bench/element_model.hpp"
#include "common/loop_report.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::bench {

struct BenchSettings {
  Collective collective = Collective::kExclusiveScan;
  Commit commit = Commit::kBlocking;
  OperatorKind operator_kind = OperatorKind::kAffine;
  int root = 0;
  std::uint64_t count = 0;
  std::chrono::nanoseconds operator_cost{};
  std::uint64_t iteration_count = 1;  // At least 1.
  std::uint64_t warmup_count = 0;
};

struct BenchResult {
  apps::LoopReport report;
  bool is_verified = false;  // Every checked result of the timed loop equals the sequential fold.
};

// Collective; every rank gets the same result. Throws Error if a call fails.
BenchResult run_benchmark(Communicator& communicator, const BenchSettings& settings);

}  // namespace rankscan::bench
