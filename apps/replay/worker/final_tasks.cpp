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
#include "system/diagnostic.hpp"

namespace rankscan::replay {
namespace {

// A task that ends within this time completes the job despite a request to drain or to stop.
constexpr Nanoseconds kRequestDelayNs = 1'000'000'000;
// Each late host of an earlier job can defeat one attempt.
constexpr int kMaxClosingAttemptCount = 100;
// As for any file operation, a warning is due after this part of --io-timeout.
constexpr int kWarningDivisor = 6;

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

// A phase's thread uses `write` and `is_confirmed`, and the rank's thread the rest.
struct FinalTasks::ClosingTask {
  bool is_writer = false;
  std::optional<ClosingWrite> write{};
  bool is_confirmed = false;
  std::exception_ptr error{};
};

// Collective. `phase` owns its data, because it outlives a recovery and a timeout. It starts after any earlier phase.
FinalTasks::ClosingState FinalTasks::run_closing_phase(ClosingTask& task, std::function<void()> phase) {
  if (task.is_writer && !task.error) {
    closing_write_ = start_detached_task([previous = closing_write_, phase = std::move(phase)] {
      if (previous.valid()) previous.wait();
      phase();
    });
  }
  const Nanoseconds start_time = get_monotonic_time();
  bool has_warned = false;
  const auto poll_state = [&](std::chrono::nanoseconds interval) -> std::optional<ClosingState> {
    if (!task.is_writer) return ClosingState::kNoWriter;
    if (task.error) return ClosingState::kFailed;
    try {
      if (wait_for_task(closing_write_, interval))
        return task.is_confirmed ? ClosingState::kConfirmed : ClosingState::kPending;
      const Nanoseconds elapsed_ns = get_monotonic_time() - start_time;
      if (elapsed_ns >= config_.io_timeout_ns) throw_closing_timeout(config_);
      if (elapsed_ns >= config_.io_timeout_ns / kWarningDivisor && !std::exchange(has_warned, true))
        print_diagnostic(fmt::format("warning: still waiting to write --closing {}", config_.closing_path));
      return std::nullopt;
    } catch (const std::runtime_error&) {
      task.error = std::current_exception();
      ReplayMonitor(monitor_path_).on_closing_file_failed();  // The file of an earlier attempt may have been removed.
      return ClosingState::kFailed;
    }
  };
  return poll_all_hosts(poll_state);
}

// After a recovery all hosts write again, because a new reporting rank has staged a file that they must revoke.
std::optional<std::string> FinalTasks::write_closing_file(const std::string* text,
                                                          const std::function<void()>& inform_idle_hosts) {
  const bool is_writer = text != nullptr && !config_.closing_path.empty();
  const auto task = std::make_shared<ClosingTask>(ClosingTask{is_writer});
  const auto stage_file = [task, config = config_] {
    task->is_confirmed = false;
    task->write.emplace(config);
  };
  const auto publish_books = [task, text = is_writer ? *text : "", path = monitor_path_,
                              closing_path = config_.closing_path] {
    ClosingWrite& write = task->write.value();
    if (write.is_regular_file()) return write.publish_books(text);
    // A pipe must get the books once.
    ReplayMonitor monitor(path);
    if (monitor.get_progress().has_closing_file) return;
    if (monitor.get_progress().has_begun_closing_stream) throw_partial_stream(closing_path);
    write.publish_books(text, std::bind_front(&ReplayMonitor::set_closing_stream_begun, &monitor));
    monitor.on_closing_file_written();
  };
  const auto confirm_books = [task, path = monitor_path_, job_id = communicator_.get_job_id()] {
    if (!task->write.value().confirm_books(job_id)) return;
    task->is_confirmed = true;
    ReplayMonitor(path).on_closing_file_written();
  };
  inform_idle_hosts();
  for (int attempt = 0; attempt < kMaxClosingAttemptCount; ++attempt) {
    // The collective call that ends the first phase proves that the job was still running after each file was staged.
    if (run_closing_phase(*task, stage_file) == ClosingState::kNoWriter) return std::nullopt;
    run_closing_phase(*task, publish_books);
    inform_idle_hosts();
    const ClosingState state = run_closing_phase(*task, confirm_books);
    if (state == ClosingState::kPending) continue;
    try {
      if (task->error) std::rethrow_exception(task->error);
    } catch (const std::runtime_error& error) {
      if (state == ClosingState::kFailed) throw;
      print_diagnostic(fmt::format("warning: {}; writing --closing again after the job's end", error.what()));
      return error.what();
    }
    // If no host has the books, this fails with the error of a writer.
    if (state == ClosingState::kFailed) communicator_.barrier().throw_if_failed();
    return std::nullopt;
  }
  throw std::runtime_error(fmt::format("other writers have interfered with {} attempts to write the file of --closing",
                                       kMaxClosingAttemptCount));
}

void FinalTasks::wait_for_all_hosts(const std::shared_future<void>& task) {
  poll_all_hosts([&](std::chrono::nanoseconds interval) {
    return !task.valid() || wait_for_task(task, interval) ? std::optional(ClosingState::kNoWriter) : std::nullopt;
  });
}

// `poll_state` waits for this rank's task for up to its argument, so a short task costs one call of all ranks. It
// returns nullopt while the task runs. The result is the greatest state of any rank.
FinalTasks::ClosingState FinalTasks::poll_all_hosts(const StatePoll& poll_state) {
  const Nanoseconds request_time = get_monotonic_time() + kRequestDelayNs;
  const std::chrono::nanoseconds interval = std::min(kMaxPollInterval, communicator_.get_timeout() / 8);
  while (true) {
    const std::optional<ClosingState> state = poll_state(interval);
    const JobRequest request = is_stop_requested_() ? JobRequest::kStop : communicator_.poll_job_request();
    std::array<std::uint64_t, 3> values{
        state ? 0U : 1U, static_cast<std::uint64_t>(get_monotonic_time() < request_time ? JobRequest::kNone : request),
        static_cast<std::uint64_t>(state.value_or(ClosingState::kNoWriter))};
    communicator_.all_reduce(values, values, make_max_operator<std::uint64_t>()).throw_if_failed();
    if (values[0] == 0) return static_cast<ClosingState>(values[2]);
    if (static_cast<JobRequest>(values[1]) == JobRequest::kStop) {
      throw Error(StatusCode::kInterrupted, "the job was stopped after its last step");
    }
    if (static_cast<JobRequest>(values[1]) == JobRequest::kDrain) {
      throw RecoveryRequest("a host is leaving the job after the last step");
    }
  }
}

}  // namespace rankscan::replay
