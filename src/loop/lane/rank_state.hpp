// What the parts of one rank's pipeline share.
#pragma once

#include "loop/block/block_operator.hpp"
#include "loop/lane/call_poller.hpp"
#include "loop/lane/lane_memory.hpp"
#include "loop/step/parameter_function.hpp"
#include "loop/step/partition_runner.hpp"
#include "loop/step/work_budget.hpp"
#include "loop/verification/step_verifier.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

struct RankState {
  StepProgram& program;
  BlockOperator& operation;
  PartitionRunner& partitions;
  WorkBudget& budget;
  int rank = 0;
  int rank_index = 0;        // In the lane, whose leader has 0.
  bool is_in_place = false;  // See PartitionRunner.
  ParameterFunction parameters;
  LaneMemory memory;
  StepVerifier verifier;
  CallPoller poller{};

  // Call it between two steps. A leader with several partitions works for as long as a lane of ranks does, during which
  // their leader would advance the calls.
  void poll_between_steps() {
    if (rank_index == 0 && partitions.get_range_length() > 1) poller.poll();
  }

  [[nodiscard]] int get_lane_rank_count() const noexcept { return memory.get_shape().rank_count; }
};

}  // namespace rankscan::loop
