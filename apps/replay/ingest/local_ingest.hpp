// The stages of an ingest as a job of one rank, in the calling process and on all its cores. It also defines
// read_trade_input.
#pragma once

#include "rankscan/communicator.hpp"

namespace rankscan::replay {

// It is independent of any job that the environment describes.
[[nodiscard]] Communicator connect_local_job();

}  // namespace rankscan::replay
