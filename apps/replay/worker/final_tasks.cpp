#include "replay/worker/final_tasks.hpp"

#include <fmt/core.h>

#include <array>
#include <chrono>
#include <stdexcept>
#include <thread>

#include "base/duration.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "replay/input/books_file.hpp"
#include "replay/input/closing_destination.hpp"
#include "replay/input/file.hpp"
#include "replay/input/input_error.hpp"
#include "replay/output/output_options.hpp"
#include "replay/sequential_replay.hpp"
#include "replay/worker/replay_report.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"
#include "system/probe_process.hpp"

namespace rankscan::replay {
namespace {

constexpr std::chrono::nanoseconds kMinPollInterval = std::chrono::milliseconds(1);
constexpr std::chrono::nanoseconds kMaxPollInterval = std::chrono::milliseconds(50);
// A task that ends within this time completes the job despite a request to drain or to stop.
constexpr Nanoseconds kRequestDelayNs = 1'000'000'000;
// Each late host of an earlier job can defeat one attempt.
constexpr int kMaxClosingAttemptCount = 100;
// Staged files that remain are harmless, so a blocked disk delays the launcher's exit by no more than this.
constexpr Nanoseconds kRemovalTimeoutNs = 5'000'000'000;

// The thread is detached, because a rank must be able to exit before the task ends.
std::shared_future<void> start_task(std::function<void()> function) {
  std::packaged_task<void()> task(std::move(function));
  std::shared_future<void> future = task.get_future().share();
  std::thread(std::move(task)).detach();
  return future;
}

// Throws the exception of the task.
bool is_task_complete(const std::shared_future<void>& task) {
  if (task.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
  task.get();
  return true;
}

// A recovery waits only for the shards of remaining steps. A task blocks no call, so it waits for its shards itself.
ReplayConfig make_task_config(ReplayConfig config) {
  config.input.shard_timeout_ns = config.input_timeout_ns;
  return config;
}

// Returns true if they are equal, and otherwise prints the differences.
bool compare_with_sequential_replay(const ReplayConfig& config, const Snapshot& result) {
  const EventSource source(config.input);
  const nlohmann::ordered_json actual = describe_snapshot(result, source);
  const nlohmann::ordered_json expected =
      describe_snapshot(replay_sequentially(config.input, config.surcharge, config.step_count), source);
  for (const auto& [key, value] : expected.items()) {
    if (actual.at(key) == value) continue;
    print_diagnostic(fmt::format("error: the sequential replay has another {}: {}", key, dump_json(value)));
  }
  return actual == expected;
}

[[noreturn]] void throw_closing_timeout(const ReplayConfig& config) {
  throw std::runtime_error(fmt::format("writing --closing {} has blocked for {} (--io-timeout)", config.closing_path,
                                       format_duration(config.io_timeout_ns)));
}

// `access` owns its data, because it outlives a timeout.
void access_closing_file(const ReplayConfig& config, std::function<void()> access) {
  check_closing_directory_responds(config);
  const Nanoseconds deadline = add_duration(get_monotonic_time(), config.io_timeout_ns);
  const std::shared_future<void> task = start_task(std::move(access));
  while (task.wait_for(kMaxPollInterval) != std::future_status::ready) {
    if (get_monotonic_time() >= deadline) throw_closing_timeout(config);
  }
  task.get();
}

}  // namespace

FinalTasks::FinalTasks(Communicator& communicator, const ReplayConfig& config, std::string monitor_path,
                       std::function<bool()> is_stop_requested)
    : communicator_(communicator),
      config_(config),
      monitor_path_(std::move(monitor_path)),
      is_stop_requested_(std::move(is_stop_requested)) {}

std::uint64_t FinalTasks::get_job_id() const { return communicator_.get_job_id(); }

// With many books, the formatting can exceed the timeout of the next call.
bool FinalTasks::report_result(bool is_reporter, const std::function<void()>& write_result) {
  std::shared_future<void> task;
  if (is_reporter) task = std::async(std::launch::async, write_result).share();
  return wait_for_all_hosts([&] { return !task.valid() || is_task_complete(task); });
}

bool FinalTasks::check_output(const Snapshot* result, const EventSource& source) {
  if (!has_ambiguous_identity(source)) return true;
  if (result != nullptr && !config_.output_directory.empty() && !output_check_.valid()) {
    output_check_ = start_task([config = make_task_config(config_)] { check_finished_output(config); });
  }
  return wait_for_input_task(output_check_);
}

void FinalTasks::agree_on_verification(ReplayMonitor* monitor) {
  const bool is_known =
      is_verified_on_any_host_ || (monitor != nullptr && monitor->get_progress().is_verification_required);
  std::array<std::uint64_t, 1> is_required{is_known ? 1U : 0U};
  communicator_.all_reduce(is_required, is_required, make_max_operator<std::uint64_t>()).throw_if_failed();
  is_verified_on_any_host_ = is_required[0] != 0;
  if (is_verified_on_any_host_ && monitor != nullptr) monitor->require_verification();
}

bool FinalTasks::verify_result(const Snapshot* result) {
  if (!is_verified_on_any_host_) return true;
  // If no host with --verify has ranks any more, the highest reporting rank verifies instead.
  const std::uint64_t offer = result != nullptr ? static_cast<std::uint64_t>(communicator_.rank()) + 1 : 0;
  std::array best_offer{config_.is_verified ? UINT64_MAX : offer};
  communicator_.all_reduce(best_offer, best_offer, make_max_operator<std::uint64_t>()).throw_if_failed();
  if (result != nullptr && (config_.is_verified || best_offer[0] == offer) && !verification_.valid()) {
    if (!config_.is_verified)
      print_diagnostic("no host with --verify has ranks any more, so this host verifies the result");
    verification_ = start_task([config = make_task_config(config_), result = *result, path = monitor_path_] {
      ReplayMonitor monitor(path);
      if (monitor.get_progress().verification == Verification::kEqual) return;
      const double start_seconds = monitor.get_elapsed_seconds();
      const bool is_equal = compare_with_sequential_replay(config, result);
      monitor.on_verification(is_equal, monitor.get_elapsed_seconds() - start_seconds);
      if (!is_equal) throw std::runtime_error("--verify: the result differs from that of the sequential replay");
    });
  }
  return wait_for_input_task(verification_);
}

bool FinalTasks::wait_for_input_task(std::shared_future<void>& task) {
  return wait_for_all_hosts([&] {
    try {
      return !task.valid() || is_task_complete(task);
    } catch (const std::system_error&) {
      task = {};  // A read error may not recur after the recovery that InputFailureHandler requests.
      throw;
    }
  });
}

// Collective. `phase` owns its data, because it outlives a recovery.
bool FinalTasks::run_closing_phase(bool is_writer, std::function<void()> phase) {
  if (is_writer) {
    closing_write_ = start_task([previous = closing_write_, phase = std::move(phase)] {
      if (previous.valid()) previous.get();
      phase();
    });
  }
  const Nanoseconds deadline = add_duration(get_monotonic_time(), config_.io_timeout_ns);
  return wait_for_all_hosts([&] {
    if (!closing_write_.valid() || is_task_complete(closing_write_)) return true;
    if (get_monotonic_time() < deadline) return false;
    throw_closing_timeout(config_);
  });
}

// After a recovery all hosts write again, because a new reporting rank has staged a file that they must revoke.
bool FinalTasks::write_closing_file(const Snapshot* result, const EventSource& source) {
  const bool is_writer = result != nullptr && !config_.closing_path.empty();
  const std::string text = is_writer ? format_books_file(source.list_closing_books(result->books)) : "";
  const auto write = std::make_shared<std::optional<ClosingWrite>>();
  const auto is_confirmed = std::make_shared<bool>(!is_writer);
  const auto stage_file = [write, config = config_] { write->emplace(config); };
  const auto publish_books = [write, text, path = monitor_path_] {
    ReplayMonitor monitor(path);
    const bool is_regular_file = write->value().is_regular_file();
    // A pipe must get the books once.
    if (is_regular_file || !monitor.get_progress().has_closing_file) write->value().publish_books(text);
    if (!is_regular_file) monitor.on_closing_file_written();
  };
  const auto confirm_books = [write, is_confirmed, path = monitor_path_, job_id = get_job_id()] {
    *is_confirmed = write->value().confirm_books(job_id);
    if (*is_confirmed) ReplayMonitor(path).on_closing_file_written();
  };
  for (int attempt = 0;; ++attempt) {
    std::array<std::uint64_t, 1> is_missing{*is_confirmed ? 0U : 1U};
    communicator_.all_reduce(is_missing, is_missing, make_max_operator<std::uint64_t>()).throw_if_failed();
    if (is_missing[0] == 0) return true;
    if (attempt == kMaxClosingAttemptCount) {
      throw std::runtime_error(
          fmt::format("other writers have interfered with {} attempts to write the file of --closing", attempt));
    }
    // The collective call that ends the first phase proves that the job was still running after each file was staged.
    if (!run_closing_phase(is_writer, stage_file) || !run_closing_phase(is_writer, publish_books) ||
        !run_closing_phase(is_writer, confirm_books)) {
      return false;
    }
  }
}

bool FinalTasks::wait_for_all_hosts(const std::function<bool()>& is_local_task_complete) {
  const Nanoseconds request_time = get_monotonic_time() + kRequestDelayNs;
  const std::chrono::nanoseconds max_interval = std::min(kMaxPollInterval, communicator_.get_timeout() / 8);
  for (std::chrono::nanoseconds interval = kMinPollInterval;; interval = std::min(2 * interval, max_interval)) {
    const JobRequest request = is_stop_requested_() ? JobRequest::kStop : communicator_.poll_job_request();
    std::array<std::uint64_t, 2> values{
        is_local_task_complete() ? 0U : 1U,
        static_cast<std::uint64_t>(get_monotonic_time() < request_time ? JobRequest::kNone : request)};
    communicator_.all_reduce(values, values, make_max_operator<std::uint64_t>()).throw_if_failed();
    if (values[0] == 0) return true;
    if (static_cast<JobRequest>(values[1]) == JobRequest::kStop) return false;
    if (static_cast<JobRequest>(values[1]) == JobRequest::kDrain) {
      throw RecoveryRequest("a host is leaving the job during --verify or --closing");
    }
    std::this_thread::sleep_for(interval);
  }
}

ResultSummary summarize_result(const Snapshot& result, const EventSource& source, bool is_verified,
                               std::uint64_t job_id) {
  return {result.digest, hash_closing_text(format_books_file(source.list_closing_books(result.books))), is_verified,
          result.step, job_id};
}

void check_closing_directory_responds(const ReplayConfig& config) {
  if (config.closing_path.empty()) return;
  if (!run_probe_process([&] { check_books_file_destination(config.closing_path); }, config.io_timeout_ns)) {
    throw_closing_timeout(config);
  }
}

LauncherClosing::LauncherClosing(ReplayConfig config, bool can_end_without_ranks) : config_(std::move(config)) {
  if (config_.closing_path.empty()) return;
  check_closing_directory_responds(config_);
  try {
    write_.emplace(config_);
  } catch (const std::system_error& error) {
    // A resume can free space before the ranks stage their files.
    if (error.code().value() != ENOSPC && error.code().value() != EDQUOT) throw;
    staging_error_ = std::current_exception();
  }
  // The staged file has then only checked the directory.
  if (!can_end_without_ranks && !is_stream(config_.closing_path)) {
    remove_staged_files(config_.closing_path, config_.launcher_id);
  }
}

LauncherClosing::~LauncherClosing() {
  if (config_.closing_path.empty()) return;
  try {
    std::ignore = run_probe_process([&] { remove_staged_files(config_.closing_path, config_.launcher_id); },
                                    std::min(config_.io_timeout_ns, kRemovalTimeoutNs));
  } catch (const std::exception& error) {
    print_diagnostic(fmt::format("warning: cannot remove the temporary files of --closing: {}", error.what()));
  }
}

const LateClosingWrite& LauncherClosing::get_write() const {
  if (staging_error_) std::rethrow_exception(staging_error_);
  return write_.value();
}

void run_final_tasks_locally(const ReplayConfig& config, const ResultSummary& agreed, const LauncherClosing& closing) {
  const auto is_file_missing = std::make_shared<bool>(false);
  if (!config.closing_path.empty()) {
    access_closing_file(config, [is_file_missing, write = closing.get_write(), agreed] {
      *is_file_missing = !write.is_delivered(agreed.books_hash, agreed.job_id);
    });
  }
  const bool needs_closing_file = *is_file_missing;
  if (!needs_closing_file && (!config.is_verified || agreed.is_verified)) return;
  const char* const option = needs_closing_file ? "--closing" : "--verify";
  EventSource source(config.input);
  try {
    source.select_rank(agreed.step_count, 1, 0);
  } catch (const InputError& error) {
    throw InputError(
        fmt::format("the job is complete, but this host had no ranks at its end and lacks the events to recompute the "
                    "books for {}; copy the closing file from a host that had ranks: {}",
                    option, error.what()));
  }
  print_diagnostic(fmt::format("recomputing the books with a sequential replay, for {}", option));
  Snapshot result = replay_sequentially(config.input, config.surcharge, agreed.step_count);
  result.step = agreed.step_count;
  if (summarize_result(result, source, agreed.is_verified, agreed.job_id) != agreed) {
    throw std::runtime_error(fmt::format(
        "{}: the sequential replay on this host has the digest {:016x} or other books than the job, whose digest is "
        "{:016x}",
        option, result.digest, agreed.digest));
  }
  if (!needs_closing_file) return;
  access_closing_file(config,
                      std::bind_front(&LateClosingWrite::write_books, closing.get_write(),
                                      format_books_file(source.list_closing_books(result.books)), agreed.job_id));
}

}  // namespace rankscan::replay
