// The log of one process. history.py documents the format.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <rankscan/rankscan.hpp>

#include "clock.hpp"

namespace rankscan::history {

// Orders agents by their start. A process identifier alone does not, because it wraps around.
inline std::uint64_t read_parent_identifier() {
  constexpr int kStartTimeField = 22;  // See proc(5). The agent's name has no space.
  constexpr unsigned kProcessIdBits = 22;
  const pid_t parent = ::getppid();
  std::ifstream fields(fmt::format("/proc/{}/stat", parent));
  fields.exceptions(std::ios::failbit | std::ios::badbit);
  std::string skipped_field;
  for (int field = 1; field < kStartTimeField; ++field) fields >> skipped_field;
  std::uint64_t start_ticks = 0;
  fields >> start_ticks;
  return start_ticks << kProcessIdBits | static_cast<std::uint64_t>(parent);
}

// Empty unless the variable HISTORY_MACHINE is set.
inline std::string get_machine_name() {
  const char* const machine = std::getenv("HISTORY_MACHINE");
  return machine == nullptr ? "" : machine;
}

class HistoryLog {
 public:
  // Creates a file in `directory`.
  HistoryLog(const std::filesystem::path& directory, const Communicator& communicator) {
    const std::int64_t unix_time_ns =
        std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
    const std::int64_t clock_offset_ns = unix_time_ns - get_time_ns();
    const std::string machine = get_machine_name();
    file_.exceptions(std::ios::failbit | std::ios::badbit);
    file_.open(directory / fmt::format("rank-{}-{}.jsonl", communicator.rank(), unix_time_ns));
    // The recovery count of a job without named machines starts again if its only agent restarts, so that agent is
    // part of an epoch's identity.
    write_record({{"event", "start"},
                  {"rank", communicator.rank()},
                  {"rank_count", communicator.size()},
                  {"lineage", machine.empty() && communicator.get_host_count() == 1 ? read_parent_identifier() : 0},
                  {"machine", machine},
                  {"clock_offset_ns", clock_offset_ns}});
  }

  // One write for each line, so that SIGKILL loses at most the line in progress.
  void write_record(const nlohmann::json& record) { file_ << record.dump() + "\n" << std::flush; }

 private:
  std::ofstream file_;
};

}  // namespace rankscan::history
