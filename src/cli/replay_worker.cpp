#include "cli/replay_worker.hpp"

#include <fmt/core.h>

#include <csignal>
#include <cstdlib>
#include <memory>
#include <optional>
#include <vector>

#include "cli/replay_monitor.hpp"
#include "cli/replay_progress_bar.hpp"
#include "cli/replay_report.hpp"
#include "cli/worker_job.hpp"
#include "replay/collectives.hpp"
#include "replay/rank_replay.hpp"
#include "replay/recovery_loop.hpp"

namespace rankscan::cli {
namespace {

constexpr const char* kCommandName = "replay-worker";
// A step that is longer than the timeout fails in every attempt.
constexpr int kMaxTimeoutsWithoutProgress = 10;

// What only the reporting rank has.
struct Reporter {
  explicit Reporter(const ReplayWorkerOptions& options)
      : monitor(options.monitor_path), progress_bar(monitor, options.config.step_count) {}

  ReplayMonitor monitor;
  ReplayProgressBar progress_bar;
};

class ReplayWorker {
 public:
  explicit ReplayWorker(const ReplayWorkerOptions& options) : options_(options) {}

  // The launcher reports a failure, once. Exiting with an error status as well would only get this rank restarted.
  void run() {
    const Status status = replay::run_with_recovery(
        communicator_, [this] { run_attempt(); }, [this](const Status& failure) { check_progress(failure); });
    if (!status.ok() && reporter_ && reporter_->monitor.read_result().empty()) {
      reporter_->monitor.write_result(dump_json({{"error", status.message()}}));
    }
  }

 private:
  void run_attempt() {
    const bool is_host_leader = replay::elect_host_leader(communicator_);
    if (!reporter_ && (options_.reports_on_each_host ? is_host_leader : communicator_.rank() == 0)) {
      reporter_ = std::make_unique<Reporter>(options_);
    }
    if (!replay_) {
      replay_.emplace(communicator_, options_.config);
    }
    const replay::ReplayResult result = replay_->run_attempt(is_host_leader, reporter_ ? &reporter_->monitor : nullptr);
    if (reporter_) {
      reporter_->monitor.write_result(dump_json(describe_result(result, reporter_->monitor)));
    }
    // No rank leaves while a reporting rank could still die without having delivered the result.
    communicator_.barrier().throw_if_failed();
  }

  void check_progress(const Status& failure) {
    const std::uint64_t first_step = replay_ ? replay_->get_first_step() : 0;
    timeout_count_ =
        failure.code() == StatusCode::kTimeout && first_step == failed_first_step_ ? timeout_count_ + 1 : 0;
    failed_first_step_ = first_step;
    if (timeout_count_ >= kMaxTimeoutsWithoutProgress) {
      throw std::runtime_error(fmt::format("{} consecutive attempts from step {} timed out; raise --timeout or --steps",
                                           timeout_count_, first_step));
    }
  }

  [[nodiscard]] nlohmann::ordered_json describe_result(const replay::ReplayResult& result,
                                                       const ReplayMonitor& monitor) const {
    const ReplayProgress& progress = monitor.get_progress();
    nlohmann::ordered_json object = apps::convert_to_json(result.report);
    object.update({{"startup_seconds", progress.start_seconds.load()},
                   {"replay_seconds", monitor.get_elapsed_seconds() - progress.start_seconds},
                   {"trade_count", replay_->get_source().get_event_count()},
                   {"step_count", result.snapshot.step},
                   {"first_step", progress.first_step.load()},
                   {"recovery_count", communicator_.get_recovery_count()},
                   {"recovery_seconds", monitor.get_recovery_seconds()},
                   {"verified", false}});
    object.update(describe_snapshot(result.snapshot, replay_->get_source()));
    return object;
  }

  const ReplayWorkerOptions& options_;
  Communicator communicator_ = Communicator::connect();
  std::optional<replay::RankReplay> replay_;
  std::unique_ptr<Reporter> reporter_;
  std::uint64_t failed_first_step_ = 0;
  int timeout_count_ = 0;
};

// Calls visit(name, field) for each field, so that one list defines both the command line and its parser.
template <typename Options, typename Visitor>
void visit_fields(Options& options, Visitor&& visit) {
  auto& config = options.config;
  visit("--trades", config.input.trade_file);
  visit("--events", config.input.event_count);
  visit("--seed", config.input.seed);
  visit("--books", config.input.book_count);
  visit("--fee-rate", config.input.fee_rate.numerator);
  visit("--opening", config.input.opening_file);
  visit("--hosts", config.input.host_count);
  visit("--steps", config.step_count);
  visit("--blocking", config.is_blocking);
  visit("--output", config.output_directory);
  visit("--resume", config.is_resumed);
  visit("--checkpoint-interval-ns", config.checkpoint_interval_ns);
  visit("--monitor", options.monitor_path);
  visit("--report-on-each-host", options.reports_on_each_host);
}

}  // namespace

int launch_replay_workers(const runtime::LaunchOptions& launch, const ReplayWorkerOptions& options) {
  std::vector<std::string> arguments;
  visit_fields(options, [&](const char* name, const auto& field) {
    if (const std::string value = fmt::format("{}", field); !value.empty()) {
      arguments.push_back(fmt::format("{}={}", name, value));
    }
  });
  return launch_workers(launch, kCommandName, std::move(arguments));
}

void add_replay_worker_command(CLI::App& app, int& exit_status) {
  auto options = std::make_shared<ReplayWorkerOptions>();
  CLI::App* const command = add_worker_command(app, kCommandName, exit_status, [options] {
    // A write past the file size limit then fails with an error, instead of killing the rank in every attempt.
    std::signal(SIGXFSZ, SIG_IGN);
    ReplayWorker(*options).run();
    return EXIT_SUCCESS;
  });
  visit_fields(*options, [&](const char* name, auto& field) { command->add_option(name, field); });
}

}  // namespace rankscan::cli
