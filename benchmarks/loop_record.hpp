// The JSON record that night.py reads from a step loop's benchmark.
#pragma once

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "rankscan/step_program.hpp"

namespace rankscan::benchmarks {

inline nlohmann::ordered_json make_loop_record(const Communicator& communicator, const StepLoopSummary& summary,
                                               double seconds) {
  return {{"step_count", summary.step_count},
          {"replay_seconds", seconds},
          {"batch_count", summary.statistics.batch_count},
          {"mean_window", summary.statistics.get_mean_window()},
          {"parameter_change_count", summary.statistics.parameter_change_count},
          {"discarded_step_count", summary.statistics.discarded_step_count},
          {"chained_step_count", summary.statistics.chained_step_count},
          {"recovery_count", communicator.get_recovery_count()},
          {"digest", fmt::format("{:016x}", summary.digest)}};
}

}  // namespace rankscan::benchmarks
