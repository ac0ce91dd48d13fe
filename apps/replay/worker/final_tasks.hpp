// --verify, --closing and check_finished_output. The ranks run them before they declare the job complete, so a failure
// of any is the outcome of the job on all hosts.
#pragma once

#include <exception>
#include <functional>
#include <future>
#include <optional>
#include <string>

#include "rankscan/communicator.hpp"
#include "replay/config.hpp"
#include "replay/event_source.hpp"
#include "replay/snapshot.hpp"
#include "replay/worker/closing_file.hpp"
#include "replay/worker/replay_monitor.hpp"

namespace rankscan::replay {

// Runs each task on a thread of the host's reporting rank, so that the ranks keep answering faults, drains and stops.
class FinalTasks {
 public:
  // `communicator` and `config` outlive this object.
  FinalTasks(Communicator& communicator, const ReplayConfig& config, std::string monitor_path,
             std::function<bool()> is_stop_requested);

  // Collective, at the start of each attempt. It keeps a host's --verify in force after that host has left the job.
  // `monitor` is null except on a reporting rank.
  void agree_on_verification(ReplayMonitor* monitor);

  // These are collective, and return false if the job stops first. `result` is null except on a reporting rank.
  // After a recovery they continue the tasks of the earlier attempt. They throw the exception of a task.
  [[nodiscard]] bool check_output(const Snapshot* result, const EventSource& source);
  [[nodiscard]] bool verify_result(const Snapshot* result);
  [[nodiscard]] bool write_closing_file(const Snapshot* result, const EventSource& source);

  // Collective, and false if the job stops first. `write_result` runs only on a reporting rank, and ends before this
  // returns or throws.
  [[nodiscard]] bool report_result(bool is_reporter, const std::function<void()>& write_result);

  // Whether any host that has had ranks has --verify.
  [[nodiscard]] bool is_verified_on_any_host() const { return is_verified_on_any_host_; }
  [[nodiscard]] std::uint64_t get_job_id() const;

 private:
  [[nodiscard]] bool wait_for_input_task(std::shared_future<void>& task);
  [[nodiscard]] bool run_closing_phase(bool is_writer, std::function<void()> phase);
  [[nodiscard]] bool wait_for_all_hosts(const std::function<bool()>& is_local_task_complete);

  Communicator& communicator_;
  const ReplayConfig& config_;
  std::string monitor_path_;
  std::function<bool()> is_stop_requested_;
  std::shared_future<void> output_check_;
  std::shared_future<void> verification_;
  std::shared_future<void> closing_write_;
  bool is_verified_on_any_host_ = config_.is_verified;
};

[[nodiscard]] ResultSummary summarize_result(const Snapshot& result, const EventSource& source, bool is_verified,
                                             std::uint64_t job_id);

// Throws if the directory of the closing file blocks for --io-timeout.
void check_closing_directory_responds(const ReplayConfig& config);

// A launcher's part of --closing. It is constructed before the host joins the job, and outlives the host's ranks.
class LauncherClosing {
 public:
  LauncherClosing(ReplayConfig config, bool can_end_without_ranks);
  LauncherClosing(const LauncherClosing&) = delete;
  LauncherClosing& operator=(const LauncherClosing&) = delete;
  ~LauncherClosing();  // Removes the staged files of the launcher and its ranks.

  // Throws the error for which the construction could not stage the file.
  [[nodiscard]] const LateClosingWrite& get_write() const;

 private:
  ReplayConfig config_;
  std::optional<LateClosingWrite> write_;
  std::exception_ptr staging_error_;
};

// For the launcher of a host that had no ranks when the job completed with the result `agreed`. It recomputes the books
// unless the job has already done what `config` asks for. Throws if it cannot, or if it gets another result.
void run_final_tasks_locally(const ReplayConfig& config, const ResultSummary& agreed, const LauncherClosing& closing);

}  // namespace rankscan::replay
