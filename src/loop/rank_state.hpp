// What the parts of one rank's pipeline share.
#pragma once

#include "loop/block_operator.hpp"
#include "loop/lane_memory.hpp"
#include "loop/parameter_function.hpp"
#include "loop/partition_runner.hpp"
#include "loop/verification/step_verifier.hpp"
#include "loop/work_budget.hpp"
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

  [[nodiscard]] int get_lane_rank_count() const noexcept { return memory.get_shape().rank_count; }
};

}  // namespace rankscan::loop
