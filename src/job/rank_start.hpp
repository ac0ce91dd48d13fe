// One process may connect for each start of a rank. Under another launcher no agent outlives that process, so the
// process records its claim itself.
//
// A start is the process that the launcher has created: the outermost ancestor whose initial environment has the rank's
// placement. The record is an empty shared-memory object, named by that process and by the job.
#pragma once

#include "job/foreign_job.hpp"

namespace rankscan::job {

// The calling process may claim a start any number of times. Throws Error(kInvalidArgument) if another process has
// claimed it, or if `job` has no launcher although one has started an ancestor as a rank. Throws Error(kUnavailable) if
// a wrapped process cannot record its claim.
void claim_rank_start(const ForeignJob& job);

}  // namespace rankscan::job
