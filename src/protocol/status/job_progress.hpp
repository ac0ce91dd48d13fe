// How far a job has come.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>

namespace rankscan::protocol {

struct JobProgress {
  std::uint64_t call_count = 0;  // Committed, in all epochs.
  std::uint64_t completed_step_count = 0;
  std::uint64_t step_count = 0;  // 0 unless the program reports its progress.
  double calls_per_second = 0;
  double steps_per_second = 0;
  std::string stage{};             // Whose steps are counted.
  std::string wait_description{};  // Empty unless the job waits, as for a file or a host.

  static auto get_fields(auto& self) {
    return std::tie(self.call_count, self.completed_step_count, self.step_count, self.calls_per_second,
                    self.steps_per_second, self.stage, self.wait_description);
  }
};

}  // namespace rankscan::protocol
