// A program of turns and lane batches, in the order in which the step loop uses them. It checks every value.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "context/lane.hpp"
#include "simulation/scenario.hpp"

namespace rankscan::simulation {

struct LaneBatchSpec {
  detail::BatchScope scope = detail::BatchScope::kLane;
  detail::TurnOrder order = detail::TurnOrder::kSequential;  // Of the turn in which the batch starts.
  std::uint64_t count = 1;
  int concurrency = 1;
  detail::Chaining chaining = detail::Chaining::kNone;  // It applies if Lane::should_chain() is true.
};

struct LaneProgramSpec {
  std::vector<LaneBatchSpec> batches;
  int failing_rank = -1;  // It calls fail_call in the last turn.
};

struct LaneProgramOutcome {
  std::size_t committed_call_count = 0;  // The batches, and then a barrier.
  Status status;                         // The first failure.
  std::string violation;
  int chained_batch_count = 0;
};

LaneProgramSpec draw_lane_program(Random& random);

// `on_work` is called wherever a user's function would run.
LaneProgramOutcome run_lane_program(Communicator& communicator, const LaneProgramSpec& spec,
                                    const std::function<void()>& on_work);

}  // namespace rankscan::simulation
