// A loop audits only its own output, and the functions of an earlier loop are gone. So the job can only notice that a
// host has left with the output of an earlier loop, and must then fail. See journal/loop-earlier-output.md.
#pragma once

#include <cstdint>
#include <vector>

#include "loop/result_log.hpp"
#include "loop/storage/directory_survey.hpp"

namespace rankscan::loop {

// Collective, once the output in each rank's directory is complete. The result is empty if all ranks share one.
// Each launcher gets a copy.
[[nodiscard]] std::vector<OutputHolder> record_output_holders(Communicator& communicator,
                                                              const storage::SurveyResult& survey,
                                                              const OutputOptions& output);

// For a restarted process that has got `record` from the log. Notes whether its directory is one of that loop's.
void inspect_replayed_output(ResultLog& log, const LoopRecord& record, const OutputOptions& output);

// Collective, after the running loop has opened its directories. A host on which that loop's directory has disappeared
// no longer counts for the directories of earlier loops.
void revoke_lost_disks(Communicator& communicator, ResultLog& log, const storage::SurveyResult& survey);

// Collective. Throws Error on all ranks if no rank has access to some directory of an earlier loop. `survey` is
// that of the running loop, or null if it has no output.
void check_earlier_output(Communicator& communicator, const ResultLog& log, const storage::SurveyResult* survey);

}  // namespace rankscan::loop
