#include "replay/worker/final_tasks.hpp"

#include <fmt/core.h>

#include <array>
#include <chrono>
#include <stdexcept>

#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "replay/worker/background_task.hpp"
#include "replay/worker/closing_file.hpp"
#include "system/clock.hpp"
#include "system/detached_task.hpp"

namespace rankscan::replay {
namespace {

// A task that ends within this time completes the job despite a request to drain or to stop.
constexpr Nanoseconds kRequestDelayNs = 1'000'000'000;
// Each late host of an earlier job can defeat one attempt.
constexpr int kMaxClosingAttemptCount = 100;

}  // namespace

FinalTasks::FinalTasks(Communicator& communicator, const ReplayConfig& config, std::string monitor_path,
                       std::function<bool()> is_stop_requested)
    : communicator_(communicator),
      config_(config),
      monitor_path_(std::move(monitor_path)),
      is_stop_requested_(std::move(is_stop_requested)) {}

// With many books, the formatting can exceed the timeout of the next call.
void FinalTasks::report_result(bool is_reporter, const std::function<void()>& write_result) {
  std::shared_future<void> task;
  if (is_reporter) task = std::async(std::launch::async, write_result).share();
  wait_for_all_hosts(task);
}

void FinalTasks::check_output(bool is_reporter, std::function<void()> check) {
  if (is_reporter && !output_check_.valid()) output_check_ = start_detached_task(std::move(check));
  try {
    wait_for_all_hosts(output_check_);
  } catch (const std::system_error&) {
    output_check_ = {};  // A read error may not recur after the recovery that InputFailureHandler requests.
    throw;
  }
}

void FinalTasks::run_task(std::function<void()> task) {
  std::shared_future<void> result;
  if (task) result = start_detached_task(std::move(task));
  wait_for_all_hosts(result);
}

// Collective. `phase` owns its data, because it outlives a recovery. Returns whether all writers' books are confirmed.
bool FinalTasks::run_closing_phase(bool is_writer, std::function<void()> phase, const bool& is_confirmed) {
  if (is_writer) {
    closing_write_ = start_detached_task([previous = closing_write_, phase = std::move(phase)] {
      if (previous.valid()) previous.get();
      phase();
    });
  }
  return wait_for_all_hosts(closing_write_, add_duration(get_monotonic_time(), config_.io_timeout_ns), is_confirmed);
}

// After a recovery all hosts write again, because a new reporting rank has staged a file that they must revoke.
void FinalTasks::write_closing_file(const std::string* text, const std::function<void()>& inform_idle_hosts) {
  const bool is_writer = text != nullptr && !config_.closing_path.empty();
  const auto write = std::make_shared<std::optional<ClosingWrite>>();
  const auto is_confirmed = std::make_shared<bool>(!is_writer);
  const auto stage_file = [write, config = config_] { write->emplace(config); };
  const auto publish_books = [write, text = is_writer ? *text : "", path = monitor_path_] {
    ReplayMonitor monitor(path);
    const bool is_regular_file = write->value().is_regular_file();
    // A pipe must get the books once.
    if (is_regular_file || !monitor.get_progress().has_closing_file) write->value().publish_books(text);
    if (!is_regular_file) monitor.on_closing_file_written();
  };
  const auto confirm_books = [write, is_confirmed, path = monitor_path_, job_id = communicator_.get_job_id()] {
    *is_confirmed = write->value().confirm_books(job_id);
    if (*is_confirmed) ReplayMonitor(path).on_closing_file_written();
  };
  inform_idle_hosts();
  for (int attempt = 0; attempt < kMaxClosingAttemptCount; ++attempt) {
    // The collective call that ends the first phase proves that the job was still running after each file was staged.
    if (run_closing_phase(is_writer, stage_file, *is_confirmed)) return;  // No host has --closing.
    run_closing_phase(is_writer, publish_books, *is_confirmed);
    inform_idle_hosts();
    if (run_closing_phase(is_writer, confirm_books, *is_confirmed)) return;
  }
  throw std::runtime_error(fmt::format("other writers have interfered with {} attempts to write the file of --closing",
                                       kMaxClosingAttemptCount));
}

// A rank with a task waits for it briefly before each call, so a short task costs one call of all ranks. Returns
// whether `task_result` is true on all ranks. It is read only after the task has ended.
bool FinalTasks::wait_for_all_hosts(const std::shared_future<void>& task, Nanoseconds closing_deadline,
                                    const bool& task_result) {
  const Nanoseconds request_time = get_monotonic_time() + kRequestDelayNs;
  const std::chrono::nanoseconds interval = std::min(kMaxPollInterval, communicator_.get_timeout() / 8);
  while (true) {
    const bool is_complete = !task.valid() || wait_for_task(task, interval);
    if (!is_complete && get_monotonic_time() >= closing_deadline) throw_closing_timeout(config_);
    const JobRequest request = is_stop_requested_() ? JobRequest::kStop : communicator_.poll_job_request();
    std::array<std::uint64_t, 3> values{
        is_complete ? 0U : 1U,
        static_cast<std::uint64_t>(get_monotonic_time() < request_time ? JobRequest::kNone : request),
        is_complete && task_result ? 0U : 1U};
    communicator_.all_reduce(values, values, make_max_operator<std::uint64_t>()).throw_if_failed();
    if (values[0] == 0) return values[2] == 0;
    if (static_cast<JobRequest>(values[1]) == JobRequest::kStop) {
      throw Error(StatusCode::kInterrupted, "the job was stopped after its last step");
    }
    if (static_cast<JobRequest>(values[1]) == JobRequest::kDrain) {
      throw RecoveryRequest("a host is leaving the job after the last step");
    }
  }
}

}  // namespace rankscan::replay
