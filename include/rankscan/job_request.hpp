// What the launchers of a job ask of its ranks.
#pragma once

#include <cstdint>

namespace rankscan {

// Within an epoch the request only increases.
enum class JobRequest : std::uint32_t {
  kNone = 0,
  kDrain = 1,  // A host is leaving. Save the state, and call recover() on all ranks.
  kStop = 2,   // The job is stopping. Save the state, and exit.
};

}  // namespace rankscan
