// How a step loop makes its job's outcome depend on the copies of its output.
#pragma once

#include "context/committed_output.hpp"
#include "rankscan/communicator.hpp"
#include "storage/output_store.hpp"

namespace rankscan::loop {

// Collective, after a commit of `store` in `directory`. Returns once the job's membership has the copy sets. Throws
// Error, with kUnavailable if no majority of the job's hosts accepts them within --recover-timeout.
// `output_id` is 0 before the loop's first report, which sets it on all ranks.
void report_copy_sets(Communicator& communicator, const storage::OutputStore& store, const std::string& directory,
                      bool is_maintained, std::uint64_t& output_id);

}  // namespace rankscan::loop
