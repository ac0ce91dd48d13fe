// Lets a job start without a missing host, which is decided before the program has made any call.
#pragma once

namespace rankscan::job {

// True if the executable imports a function that runs a stage from the shared library. It only
// predicts the program's calls: after a move that no option has allowed, the library refuses all others.
[[nodiscard]] bool imports_stage_function();

}  // namespace rankscan::job
