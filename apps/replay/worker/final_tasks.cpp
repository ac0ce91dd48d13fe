#include "replay/worker/final_tasks.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <array>
#include <chrono>
#include <stdexcept>
#include <thread>

#include "base/duration.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/csv/books_file.hpp"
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

std::vector<NamedBook> list_named_books(const Snapshot& result, const EventSource& source) {
  std::vector<NamedBook> books(source.get_book_count());
  for (std::size_t book = 0; book < books.size(); ++book) {
    join_book_name({source.get_account(book), source.get_symbol(book)}, books[book].name);
    books[book].state = result.books[book];
  }
  return books;
}

std::uint64_t hash_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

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

// On a shared file system, a host with ranks has written the file.
bool has_closing_file(const std::filesystem::path& path, std::uint64_t books_hash) {
  if (!std::filesystem::is_regular_file(path)) return false;
  const File file = File::open_for_reading(path);
  std::string text(file.get_size(), '\0');
  text.resize(file.read_at(0, std::as_writable_bytes(std::span(text))));
  if (hash_text(text) != books_hash) return false;
  file.sync();
  return true;
}

ClosingVersion read_closing_version(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::file_time_type time = std::filesystem::last_write_time(path, error);
  return !error && std::filesystem::is_regular_file(path, error) ? ClosingVersion(time) : std::nullopt;
}

// Throws instead of replacing a file that has other books, and has changed since `known_version`.
void replace_closing_file(const std::string& path, const std::vector<NamedBook>& books, ClosingVersion known_version) {
  const auto check_version = [&] {
    const ClosingVersion version = read_closing_version(path);
    if (!version || version == known_version) return;
    try {
      if (has_closing_file(path, hash_text(format_books_file(books)))) return;
    } catch (const std::system_error& error) {
      if (error.code().value() == ESTALE) return;  // On NFS, another host is replacing the file now.
      throw;
    }
    throw std::runtime_error(
        fmt::format("--closing {} has changed while this host ran, and has other books; it is kept, because a later "
                    "job may have written it",
                    path));
  };
  write_books_file(path, books, check_version);
}

[[noreturn]] void throw_closing_timeout(const ReplayConfig& config) {
  throw std::runtime_error(fmt::format("writing --closing {} has blocked for {} (--io-timeout)", config.closing_path,
                                       format_duration(config.io_timeout_ns)));
}

void check_closing_directory_responds(const ReplayConfig& config) {
  if (!run_probe_process([&] { check_books_file_destination(config.closing_path); }, config.io_timeout_ns)) {
    throw_closing_timeout(config);
  }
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

bool FinalTasks::check_output(const Snapshot* result, const EventSource& source) {
  if (!has_ambiguous_identity(source)) return true;
  if (result != nullptr && !config_.output_directory.empty() && !output_check_.valid()) {
    output_check_ = start_task([config = config_] { check_finished_output(config); });
  }
  return wait_for_input_task(output_check_);
}

bool FinalTasks::verify_result(const Snapshot* result) {
  std::array<std::uint64_t, 1> has_option{config_.is_verified ? 1U : 0U};
  communicator_.all_reduce(has_option, has_option, make_max_operator<std::uint64_t>()).throw_if_failed();
  is_verified_on_any_host_ = has_option[0] != 0;
  if (!is_verified_on_any_host_) return true;
  if (result != nullptr && config_.is_verified && !verification_.valid()) {
    verification_ = start_task([config = config_, result = *result, path = monitor_path_] {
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
    } catch (const RecoveryRequest&) {
      task = {};  // No host with a copy of a shard has answered, so the next attempt starts again.
      throw;
    } catch (const std::system_error&) {
      task = {};  // A read error may not recur after the recovery that InputFailureHandler requests.
      throw;
    }
  });
}

bool FinalTasks::write_closing_file(const Snapshot* result, const EventSource& source) {
  const std::string& closing_path = config_.closing_path;
  const auto wait_for_task = [this](const std::shared_future<void>& task) {
    const Nanoseconds deadline = add_duration(get_monotonic_time(), config_.io_timeout_ns);
    return wait_for_all_hosts([&] {
      if (!task.valid() || is_task_complete(task)) return true;
      if (get_monotonic_time() < deadline) return false;
      throw_closing_timeout(config_);
    });
  };
  const bool should_write = result != nullptr && !closing_path.empty() && !closing_write_.valid();
  const auto version = std::make_shared<ClosingVersion>();
  std::shared_future<void> version_read;
  if (should_write)
    version_read = start_task([closing_path, version] { *version = read_closing_version(closing_path); });
  // This collective call proves that the job was still running after the read, so `version` is not a later job's.
  if (!wait_for_task(version_read)) return false;
  if (should_write) {
    closing_write_ =
        start_task([closing_path, version, books = list_named_books(*result, source), path = monitor_path_] {
          ReplayMonitor monitor(path);
          if (monitor.get_progress().has_closing_file) return;  // A pipe must get the books once.
          replace_closing_file(closing_path, books, *version);
          monitor.on_closing_file_written();
        });
  }
  return wait_for_task(closing_write_);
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

ResultSummary summarize_result(const Snapshot& result, const EventSource& source, bool is_verified) {
  return {result.digest, hash_text(format_books_file(list_named_books(result, source))), is_verified, result.step};
}

ClosingVersion inspect_closing_file(const ReplayConfig& config) {
  if (config.closing_path.empty()) return std::nullopt;
  check_closing_directory_responds(config);
  return read_closing_version(config.closing_path);
}

void run_final_tasks_locally(const ReplayConfig& config, const ResultSummary& agreed, ClosingVersion initial_version) {
  const auto is_file_missing = std::make_shared<bool>(false);
  if (!config.closing_path.empty()) {
    access_closing_file(config, [is_file_missing, path = config.closing_path, hash = agreed.books_hash] {
      *is_file_missing = !has_closing_file(path, hash);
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
  if (summarize_result(result, source, agreed.is_verified) != agreed) {
    throw std::runtime_error(fmt::format(
        "{}: the sequential replay on this host has the digest {:016x} or other books than the job, whose digest is "
        "{:016x}",
        option, result.digest, agreed.digest));
  }
  if (!needs_closing_file) return;
  access_closing_file(config, std::bind_front(replace_closing_file, config.closing_path,
                                              list_named_books(result, source), initial_version));
}

}  // namespace rankscan::replay
