// What the ranks do after the last step. They do it before they declare the job complete, so a failure of any task is
// the outcome of the job on all hosts. Only a closing file that another host has written is left to the launcher.
#pragma once

#include <functional>
#include <future>
#include <optional>
#include <string>

#include "base/time.hpp"
#include "rankscan/communicator.hpp"
#include "replay/config.hpp"
#include "replay/worker/replay_monitor.hpp"

namespace rankscan::replay {

// Runs what each host does for itself on a thread of its reporting rank, so that the ranks keep answering faults,
// drains and stops. The methods are collective, and throw Error(kInterrupted) if the job stops first. After a recovery
// they continue the tasks of the earlier attempt. They throw the exception of a task.
class FinalTasks {
 public:
  // `communicator` and `config` outlive this object.
  FinalTasks(Communicator& communicator, const ReplayConfig& config, std::string monitor_path,
             std::function<bool()> is_stop_requested);

  // `write_result` runs only on a reporting rank, and ends before this returns or throws.
  void report_result(bool is_reporter, const std::function<void()>& write_result);
  // `check` runs once on a reporting rank, and owns its data.
  void check_output(bool is_reporter, std::function<void()> check);
  // `text` is null except on a reporting rank. `inform_idle_hosts` is collective. It precedes the write, and is
  // repeated afterwards for the hosts that have joined meanwhile. If some hosts write their files, the others only
  // warn, and their reporting ranks return the error.
  std::optional<std::string> write_closing_file(const std::string* text,
                                                const std::function<void()>& inform_idle_hosts);
  // `task` owns its data, and is empty except on a reporting rank.
  void run_task(std::function<void()> task);

 private:
  // Of a rank's closing file, once its task has ended. The greatest of all ranks counts.
  enum class ClosingState : std::uint8_t { kNoWriter, kFailed, kConfirmed, kPending };
  using StatePoll = std::function<std::optional<ClosingState>(std::chrono::nanoseconds)>;
  struct ClosingTask;

  ClosingState run_closing_phase(ClosingTask& task, std::function<void()> phase);
  void wait_for_all_hosts(const std::shared_future<void>& task);
  ClosingState poll_all_hosts(const StatePoll& poll_state);

  Communicator& communicator_;
  const ReplayConfig& config_;
  std::string monitor_path_;
  std::function<bool()> is_stop_requested_;
  std::shared_future<void> output_check_;
  std::shared_future<void> closing_write_;
};

}  // namespace rankscan::replay
