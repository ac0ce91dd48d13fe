// How far a job has come.
#pragma once

#include <cstdint>

namespace rankscan::protocol {

struct JobProgress {
  std::uint64_t call_count = 0;  // Committed, in all epochs.
  std::uint64_t completed_step_count = 0;
  std::uint64_t step_count = 0;  // 0 unless the program reports its progress.
  double calls_per_second = 0;
  double steps_per_second = 0;
};

}  // namespace rankscan::protocol
