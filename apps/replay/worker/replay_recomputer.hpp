// Recomputes the records of any rank, for the step loop's repair of a lost disk.
#pragma once

#include <memory>

#include "rankscan/output_recomputer.hpp"
#include "replay/config.hpp"

namespace rankscan::replay {

// The result opens the input only when it is first used.
[[nodiscard]] std::shared_ptr<OutputRecomputer> make_replay_recomputer(const ReplayConfig& config, int rank,
                                                                       int rank_count);

}  // namespace rankscan::replay
