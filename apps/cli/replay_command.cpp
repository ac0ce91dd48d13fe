#include "cli/replay_command.hpp"

#include <fmt/core.h>

#include <csignal>
#include <cstdlib>
#include <memory>

#include "cli/export_options.hpp"
#include "cli/integer_range.hpp"
#include "cli/launch_options.hpp"
#include "cli/migration/stored_run.hpp"
#include "cli/prepared_input.hpp"
#include "cli/replay_worker_command.hpp"
#include "cli/worker_job.hpp"
#include "common/process_metrics.hpp"
#include "rankscan/data_set.hpp"
#include "rankscan/saved_output.hpp"
#include "replay/export/export_stage.hpp"
#include "replay/worker/background_task.hpp"
#include "replay/worker/launcher_closing.hpp"
#include "replay/worker/launcher_export.hpp"
#include "replay/worker/notice_channel.hpp"
#include "replay/worker/replay_monitor.hpp"
#include "replay/worker/replay_report.hpp"
#include "storage/catalog/directory_check.hpp"
#include "system/diagnostic.hpp"
#include "system/process_info.hpp"
#include "system/random_id.hpp"

namespace rankscan::cli {
namespace {

constexpr Nanoseconds kMinIoTimeoutNs = 1'000'000;  // That of OutputOptions::io_timeout.

struct ReplayOptions {
  LaunchOptions launch = job::apply_relocation_defaults({});
  replay::ReplayConfig config;
  ReplayInputOptions input;
  std::string commit = "deferred";
  bool is_json = false;
};

void print_result(const ReplayOptions& options, const replay::ReplayMonitor& monitor) {
  const replay::ReplayProgress& progress = monitor.get_progress();
  auto result = nlohmann::ordered_json::parse(monitor.read_result());
  result["wall_seconds"] = apps::get_seconds_since_launch() - progress.verify_seconds;
  const bool is_verified = options.config.is_verified || progress.is_verification_required;
  result["verified"] = is_verified && progress.verification != replay::Verification::kDifferent;
  if (is_verified) result["verify_seconds"] = progress.verify_seconds.load();
  for (const auto& [stage, seconds] : monitor.list_stage_seconds()) result["stage_seconds"][stage] = seconds;
  for (const auto& [stage, seconds] : monitor.list_idle_seconds()) result["stage_idle_seconds"][stage] = seconds;
  fmt::print("{}", options.is_json ? replay::dump_json(result, 2) + "\n" : replay::format_replay_summary(result));
}

bool has_committed_output(const std::filesystem::path& directory, std::uint64_t digest) try {
  const SavedOutput output(std::array{directory});
  return output.has_commit_record() && output.get_digest() == digest;
} catch (const Error& error) {
  print_diagnostic(fmt::format("warning: {}", error.what()));
  return false;
}

// The job counts on the files that an earlier launcher of this host has written, possibly to another disk.
void check_inherited_files(const replay::ReplayConfig& config, const replay::ResultSummary& summary,
                           const replay::LauncherExport& launcher_export) {
  if (config.output_directory.empty()) return;
  const bool has_output = has_committed_output(config.output_directory, summary.digest);
  if (has_output && launcher_export.has_receipt(summary.marker)) return;
  throw std::runtime_error(
      fmt::format("{} lacks the files that this host had at the job's end; run the job with --resume to restore them",
                  has_output ? config.export_directory : config.output_directory));
}

// A host that has lost its ranks may have the files of an earlier attempt or job, and may not have completed its tasks.
void complete_own_files(const ReplayOptions& options, const replay::ReplayMonitor& monitor,
                        const replay::LauncherClosing& closing, const replay::LauncherExport& launcher_export,
                        Bytes received_books, PreparedInput& input) try {
  const std::optional<replay::ResultSummary> summary = monitor.read_summary();
  if (!summary) throw std::runtime_error("its outcome is not that of a replay");
  const replay::ReplayProgress& progress = monitor.get_progress();
  replay::ReplayConfig remaining = options.config;
  if (progress.has_closing_file) remaining.closing_path.clear();
  try {
    if (!summary->run_identity.empty() && progress.start_seconds == 0) {
      replay::check_output_identity(options.config, summary->run_identity);
    }
    if (progress.has_begun_closing_stream && !progress.has_closing_file) {
      replay::throw_partial_stream(options.config.closing_path);
    }
    replay::run_final_tasks_locally(remaining, *summary, received_books, closing,
                                    [&] { return input.make_local_input(options.config); });
    if (progress.has_closing_error) replay::check_closing_file_exists(remaining);
    if (progress.has_inherited_ranks && !monitor.has_result()) {
      check_inherited_files(options.config, *summary, launcher_export);
    }
  } catch (const std::runtime_error& error) {
    launcher_export.retire_stale_files(summary->marker, progress);
    if (!replay::has_own_export_share(summary->marker, progress)) throw;
    throw std::runtime_error(fmt::format("{}; keep {}, because no other host has its share of the export", error.what(),
                                         options.config.export_directory));
  }
  launcher_export.complete_marker(summary->marker, progress);
} catch (const std::runtime_error& error) {
  throw std::runtime_error(fmt::format("the job is complete, but {}", error.what()));
}

// No result depends on the marker, so a failed or blocked disk neither fails this host nor delays its exit for long.
void record_output_use(const replay::ReplayConfig& config, bool has_ranks) try {
  constexpr Nanoseconds kMaxTimeoutNs = 2'000'000'000;
  if (config.output_directory.empty()) return;
  const storage::Directory directory =
      storage::make_directories(std::array{std::filesystem::path(config.output_directory)}).front();
  replay::run_with_timeout([directory, has_ranks] { storage::update_unused_marker(directory, has_ranks); },
                           std::min(config.io_timeout_ns, kMaxTimeoutNs));
} catch (const std::runtime_error& error) {
  print_diagnostic(fmt::format("warning: {}", error.what()));
}

void report_missing_result(const ReplayOptions& options) {
  print_diagnostic("the job ended while this launcher had no ranks; the hosts with ranks have its result");
  if (options.config.output_directory.empty()) return;
  print_diagnostic(
      fmt::format("an earlier launcher of this host may have saved output: keep {} until the other directories "
                  "pass 'rankscan records --check'",
                  options.config.output_directory));
}

// Steps are saved only if a checkpoint lets readers read them. A stop with missing output writes a snapshot instead.
const char* describe_stopped_output(const replay::ReplayProgress& progress) {
  if (progress.missing_output_count > 0) {
    return ", but wrote no checkpoint, because some of their output is lost; continue it with --resume, which "
           "recomputes that output";
  }
  // A recovery after the stop's checkpoint can run further steps.
  return progress.saved_step_count >= progress.step_count ? ", which are saved; continue it with --resume"
                                                          : "; continue it with --resume";
}

void report_failure(const ReplayOptions& options, const replay::ReplayMonitor& monitor, int job_status,
                    const std::string& last_line) {
  const replay::ReplayProgress& progress = monitor.get_progress();
  if (progress.verification == replay::Verification::kDifferent) print_result(options, monitor);
  const bool is_terminated = job_status == kSignalStatusOffset + SIGTERM;
  const std::string steps = fmt::format("{} of {} steps", progress.step_count.load(), progress.total_step_count.load());
  if (progress.is_stopped && progress.start_seconds == 0) {
    print_diagnostic(
        fmt::format("a stop request or SIGTERM stopped the replay in the stage '{}', before its first step{}",
                    replay::get_stage_name(progress),
                    options.config.output_directory.empty() ? "" : "; continue it with --resume"));
  } else if (progress.is_stopped) {
    print_diagnostic(fmt::format("a stop request or SIGTERM stopped the replay after {}{}", steps,
                                 options.config.output_directory.empty() ? "" : describe_stopped_output(progress)));
  } else if (is_terminated && progress.error_code == StatusCode::kUnavailable) {
    print_diagnostic("the replay was stopped while it waited for other ranks, so it has saved no further checkpoint");
  } else if (const std::string error = monitor.read_error(); !error.empty()) {
    // A rank that waits for the others gets the job's failure with this prefix.
    constexpr std::string_view kWaitPrefix = "cannot assemble all ranks: ";
    const std::size_t cause_offset = error.starts_with(kWaitPrefix) ? kWaitPrefix.size() : 0;
    if (last_line.find(error.substr(cause_offset)) == std::string::npos) print_diagnostic("error: " + error);
  } else if (!is_terminated) {
    // Until the ranks have agreed on a checkpoint, the step count is 0 whatever an earlier run has saved.
    print_diagnostic(progress.step_count == 0
                         ? "error: the replay ended before this host had run a step; no saved step is lost"
                         : "error: the replay stopped after " + steps);
  }
}

// With --nodes, only the ranks can tell whether the run is that of their own job, which this launcher rejoins.
void check_output_has_no_run(const ReplayOptions& options) {
  if (options.launch.node_count > 0 || options.config.is_resumed) return;
  if (replay::inspect_directory_content(options.config).has_run) {
    throw std::runtime_error(fmt::format("{} already holds a run; continue it with --resume, or use another directory",
                                         options.config.output_directory));
  }
}

int run_replay(ReplayOptions options) {
  apps::record_launch_time();
  // A write to a closed pipe then fails with EPIPE, here and in the ranks, which inherit this.
  std::signal(SIGPIPE, SIG_IGN);
  replay::ReplayConfig& config = options.config;
  config.is_blocking = options.commit == "blocking";
  config.closing_path = options.input.closing_path;
  config.launcher_id = generate_random_id();
  launcher::StallWatchdog watchdog(config.io_timeout_ns, "--io-timeout");
  std::vector<std::string> input_paths = options.input.files.paths;
  input_paths.push_back(options.input.opening_path);
  watch_preparation(watchdog, input_paths);
  replay::check_closing_directory_responds(config);
  replay::create_directory_for_closing_file(config);
  if (!config.export_directory.empty()) {
    config.encoder_version = replay::get_encoder_version(config.export_format);
    replay::check_export(config.export_directory, config.output_directory, config.is_resumed);
  }
  PreparedInput input(options.input, options.launch, config);
  check_output_has_no_run(options);

  const replay::LauncherClosing closing(config, options.launch.node_count > 0);
  const replay::LauncherExport launcher_export(config);
  const replay::ReplayMonitor monitor;
  std::optional<replay::NoticeChannel> notices;
  if (options.launch.node_count > 0) notices.emplace();
  const int job_status = watchdog.run_unwatched([&] {
    return launch_replay_workers(options.launch, {config, monitor.get_path(), notices ? notices->get_path() : ""},
                                 std::bind_front(report_failure, std::cref(options), std::cref(monitor)));
  });
  if (job_status != EXIT_SUCCESS) return job_status;
  if (!monitor.has_result()) report_missing_result(options);
  complete_own_files(options, monitor, closing, launcher_export,
                     notices ? notices->read_received_books() : std::vector<std::byte>(), input);
  // The reader of the standard output may take any time.
  return watchdog.run_unwatched([&] {
    record_output_use(config, monitor.has_result());
    if (monitor.has_result()) print_result(options, monitor);
    return EXIT_SUCCESS;
  });
}

void add_speculation_options(CLI::App& command, ReplayOptions& options) {
  const CLI::Validator window_validator(
      [](std::string& text) {
        if (text != "auto") return make_integer_range(std::uint64_t{1})(text);
        text = std::to_string(kAutoWindow);
        return std::string();
      },
      "");
  command.add_option("--window", options.config.window, "The most steps in flight; 1 is lockstep")
      ->transform(window_validator)
      ->type_name("auto|N")
      ->default_str("auto");
  CLI::Option* limit =
      command
          .add_option(
              "--position-limit", options.input.position_limit,
              "A book whose absolute position exceeds this at the start of a step pays the surcharge in that step")
          ->type_name("QUANTITY");
  limit->needs(command
                   .add_option("--surcharge-bps", options.input.surcharge_bps,
                               "The surcharge in basis points, added to --fee-bps")
                   ->type_name("F")
                   ->needs(limit));
}

}  // namespace

void add_replay_command(CLI::App& app, int& exit_status) {
  CLI::App* command = app.add_subcommand("replay", "Replay trades in dependent steps of one exclusive scan each");
  auto options = std::make_shared<ReplayOptions>();
  replay::ReplayConfig& config = options->config;
  add_launch_options(*command, options->launch);
  add_replay_input_options(*command, options->input, config.input);
  command->add_option("--steps", config.step_count, "The number of steps; by default one for up to 150,000 events")
      ->transform(make_integer_range(std::uint64_t{1}, replay::kMaxStepCount));
  command
      ->add_option("--partitions", config.partition_count,
                   "Into how many parts each step is divided; by default those of the shards, or one for each rank")
      ->transform(make_integer_range(std::uint64_t{1}, kMaxDataSetPartitionCount));
  add_speculation_options(*command, *options);
  CLI::Option* output = command->add_option("--output", config.output_directory, "Write records and checkpoints here")
                            ->type_name("DIRECTORY");
  command->add_flag("--resume", config.is_resumed, "Continue the run in the output directory")->needs(output);
  add_duration_option(*command, "--checkpoint-interval", config.checkpoint_interval_ns, "The time between checkpoints")
      ->needs(output);
  command
      ->add_option("--output-copies", config.output_copy_count,
                   "On how many machines local output is stored (default: 2; a job on one machine has 1)")
      ->transform(make_integer_range(1))
      ->needs(output);
  add_export_options(*command, config.export_directory, config.export_format)->needs(output);
  add_timeout_option(*command, "--io-timeout", config.io_timeout_ns,
                     "Time limit of an operation on the output or the closing file (default: 60s)", kMinIoTimeoutNs);
  command->add_flag("--verify", config.is_verified, "Compare the result with a sequential replay");
  command->add_option("--commit", options->commit, "When a step's outcome is agreed")
      ->check(CLI::IsMember({"deferred", "blocking"}))
      ->capture_default_str();
  command->add_flag("--json", options->is_json, "Print one JSON object");
  command->callback([options, &exit_status] { exit_status = run_replay(*options); });
}

}  // namespace rankscan::cli
