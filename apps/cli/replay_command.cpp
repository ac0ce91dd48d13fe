#include "cli/replay_command.hpp"

#include <fmt/core.h>

#include <chrono>
#include <csignal>
#include <cstdlib>
#include <memory>

#include "cli/integer_range.hpp"
#include "cli/launch_options.hpp"
#include "cli/prepared_input.hpp"
#include "cli/replay_worker_command.hpp"
#include "common/process_metrics.hpp"
#include "replay/sequential_replay.hpp"
#include "replay/worker/replay_monitor.hpp"
#include "replay/worker/replay_report.hpp"
#include "system/diagnostic.hpp"
#include "system/process_info.hpp"

namespace rankscan::cli {
namespace {

constexpr Nanoseconds kDefaultKillAfterNs = 10'000'000'000;
constexpr Nanoseconds kDefaultTakeoverAfterNs = 2'000'000'000;
constexpr int kDefaultMaxRestarts = 100;

struct ReplayOptions {
  LaunchOptions launch{.max_restarts = kDefaultMaxRestarts,
                       .kill_after_ns = kDefaultKillAfterNs,
                       .takeover_after_ns = kDefaultTakeoverAfterNs,
                       .is_idempotent = true};
  replay::ReplayConfig config{.step_count = 0};  // A step count of 0 is chosen from the event count.
  ReplayInputOptions input;
  std::string commit = "deferred";
  bool is_verified = false;
  bool is_json = false;
};

// It runs after the ranks have exited, so it can neither slow them nor make one time out.
void verify_result(const replay::ReplayConfig& config, nlohmann::ordered_json& result) {
  const auto start_time = std::chrono::steady_clock::now();
  const replay::Snapshot snapshot = replay::replay_sequentially(config.input, config.surcharge, config.step_count);
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
  const auto expected = nlohmann::ordered_json::parse(
      replay::dump_json(replay::describe_snapshot(snapshot, replay::EventSource(config.input))));
  result["verified"] = true;
  result["verify_seconds"] = duration.count();
  for (const auto& [key, value] : expected.items()) {
    if (result.at(key) != value) {
      result["verified"] = false;
      print_diagnostic(fmt::format("error: the sequential replay has another {}: {}", key, replay::dump_json(value)));
    }
  }
}

int report_result(const ReplayOptions& options, nlohmann::ordered_json result) {
  result["wall_seconds"] = apps::get_seconds_since_launch();
  if (options.is_verified) {
    verify_result(options.config, result);
  }
  fmt::print("{}", options.is_json ? replay::dump_json(result, 2) + "\n" : replay::format_replay_summary(result));
  if (options.is_verified && result.at("verified") != true) {
    return EXIT_FAILURE;
  }
  write_closing_books(options.input, result.at("books"));
  return EXIT_SUCCESS;
}

int report_missing_result(const ReplayOptions& options, const replay::ReplayMonitor& monitor, int job_status) {
  if (job_status == EXIT_SUCCESS && options.launch.node_count > 0) {
    print_diagnostic("the job ended while this host was a spare; the hosts with ranks have its result");
    if (options.is_verified || !options.input.closing_path.empty()) {
      print_diagnostic(
          "warning: only the hosts that print the result apply --verify and --closing, and report failures");
    }
    return EXIT_SUCCESS;
  }
  const bool is_terminated = job_status == kSignalStatusOffset + SIGTERM;
  const std::string steps =
      fmt::format("{} of {} steps", monitor.get_progress().step_count.load(), options.config.step_count);
  if (monitor.get_progress().is_stopped) {
    const char* const advice =
        monitor.get_progress().missing_output_count > 0
            ? ", which are saved except for lost output; continue it with --resume, which recomputes that output"
            : ", which are saved; continue it with --resume";
    print_diagnostic(fmt::format("a stop request or SIGTERM stopped the replay after {}{}", steps,
                                 options.config.output_directory.empty() ? "" : advice));
    return kSignalStatusOffset + SIGTERM;
  }
  if (is_terminated && monitor.get_progress().error_code == StatusCode::kUnavailable) {
    print_diagnostic("the replay was stopped while it waited for other ranks, so it has saved no further checkpoint");
    return job_status;
  }
  if (const std::string error = monitor.read_error(); !error.empty()) {
    print_diagnostic("error: " + error);
    return is_terminated ? job_status : EXIT_FAILURE;
  }
  if (!is_terminated) {
    // Until the ranks have agreed on a checkpoint, the step count is 0 whatever an earlier run has saved.
    print_diagnostic(monitor.get_progress().step_count == 0
                         ? "error: the replay ended before this host had run a step; no saved step is lost"
                         : "error: the replay stopped after " + steps);
  }
  return job_status == EXIT_SUCCESS ? EXIT_FAILURE : job_status;
}

int run_replay(ReplayOptions options) {
  apps::record_launch_time();
  replay::ReplayConfig& config = options.config;
  config.is_blocking = options.commit == "blocking";
  const PreparedInput input(options.input, options.launch, options.is_verified, config);

  const replay::ReplayMonitor monitor;
  const int job_status =
      launch_replay_workers(options.launch, {config, monitor.get_path(), options.launch.node_count > 0});
  // A result is written only when the replay is complete and saved, so a later failure of a rank does not void it.
  if (monitor.has_result()) return report_result(options, nlohmann::ordered_json::parse(monitor.read_result()));
  return report_missing_result(options, monitor, job_status);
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
  add_speculation_options(*command, *options);
  CLI::Option* output = command->add_option("--output", config.output_directory, "Write records and checkpoints here")
                            ->type_name("DIRECTORY");
  command->add_flag("--resume", config.is_resumed, "Continue the run in the output directory")->needs(output);
  add_duration_option(*command, "--checkpoint-interval", config.checkpoint_interval_ns, "The time between checkpoints")
      ->needs(output);
  add_duration_option(*command, "--io-timeout", config.io_timeout_ns,
                      "Stop if an operation on the output blocks this long")
      ->needs(output);
  command->add_flag("--verify", options->is_verified, "Compare the result with a sequential replay");
  command->add_option("--commit", options->commit, "When a step's outcome is agreed")
      ->check(CLI::IsMember({"deferred", "blocking"}))
      ->capture_default_str();
  command->add_flag("--json", options->is_json, "Print one JSON object");
  command->callback([options, &exit_status] { exit_status = run_replay(*options); });
}

}  // namespace rankscan::cli
