// The step loop's output options for a replay.
#pragma once

#include "rankscan/output.hpp"
#include "replay/config.hpp"
#include "replay/event_source.hpp"

namespace rankscan::replay {

inline OutputOptions make_output_options(const ReplayConfig& config, const EventSource& /*source*/) {
  return {.directory = config.output_directory,
          .resume = config.is_resumed,
          .checkpoint_interval = std::chrono::nanoseconds(config.checkpoint_interval_ns)};
}

}  // namespace rankscan::replay
