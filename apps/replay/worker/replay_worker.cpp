#include "replay/worker/replay_worker.hpp"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/loop_state.hpp"
#include "common/loop_report.hpp"
#include "loop/loop_entry.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "replay/output/output_options.hpp"
#include "replay/replay_rules.hpp"
#include "replay/worker/final_tasks.hpp"
#include "replay/worker/input_wait.hpp"
#include "replay/worker/replay_monitor.hpp"
#include "replay/worker/replay_progress_bar.hpp"
#include "replay/worker/replay_report.hpp"
#include "system/process_info.hpp"

namespace rankscan::replay {
namespace {

std::atomic<bool> is_stop_requested = false;

// Only the agent's SIGTERM stops the job. Any other is meant for the host, as when a scheduler signals all its
// processes.
void on_sigterm(int signal, siginfo_t* information, void* /*context*/) {
  if (information->si_pid == ::getppid()) {
    is_stop_requested = true;
  } else {
    ::kill(::getppid(), signal);
  }
}

constexpr std::uint64_t kOfferPriority = 2 * kMaxStepCount;

// Returns a step count plus a multiple of kOfferPriority, or 0. A count that is given, stored or in use precedes that
// of shards, which precedes any other default.
std::uint64_t make_step_count_offer(ReplayConfig config, bool has_recovered) {
  if (!config.may_adopt_step_count) return 2 * kOfferPriority + config.step_count;
  // The job may have created the directory after this host's launcher had read it.
  config.is_resumed = has_recovered && !config.output_directory.empty();
  if (const std::optional<std::uint64_t> count = read_resumed_step_count(config)) return 2 * kOfferPriority + *count;
  // With a surcharge the count affects the books, so the step loop must refuse unequal defaults.
  if (config.surcharge.is_enabled()) return 0;
  return (config.input.manifest_file.empty() ? 0 : kOfferPriority) + config.step_count;
}

class ReplayWorker {
 public:
  explicit ReplayWorker(ReplayWorkerOptions options)
      : options_(std::move(options)), timer_(options_.config.step_count) {}

  // The launcher prints a failure, once. The communicator is closed before the exit, so the rank is not restarted.
  int run() {
    try {
      StepLoopOptions loop_options;
      run_with_recovery(communicator_, [&] {
        agree_on_step_count();
        input_handler_.run_guarded(0, [&] {
          rules_.emplace(options_.config, communicator_.rank(), communicator_.size());
          loop_options = make_loop_options();
        });
      }).throw_if_failed();
      const loop::ScopedRecoveryCallback callback([this] { agree_on_step_count(); });
      rules_->run_loop(communicator_, std::move(loop_options), input_handler_);
    } catch (const Error& error) {
      get_monitor().write_error(error.status());
      return EXIT_FAILURE;
    }
    if (!is_complete_) return kSignalStatusOffset + SIGTERM;
    // The loop has returned, so every rank has completed on_finish in the same epoch, after the last repair.
    communicator_.declare_job_complete();
    return EXIT_SUCCESS;
  }

 private:
  // A host with an empty output directory takes the step count that another host has stored, or is running with. This
  // is the first call of every epoch, both on a rank that is starting and on one that is inside the loop.
  void agree_on_step_count() {
    ReplayConfig& config = options_.config;
    if (!options_.reports_on_each_host) return;
    const detail::ExchangeScope scope(detail::get_loop_state(communicator_).position);
    std::array offer{make_step_count_offer(config, communicator_.get_recovery_count() > 0)};
    communicator_.all_reduce(offer, offer, make_max_operator<std::uint64_t>()).throw_if_failed();
    if (!std::exchange(config.may_adopt_step_count, false) || offer[0] == 0) return;
    config.step_count = offer[0] % kOfferPriority;
    timer_ = apps::StepTimer(config.step_count);
  }

  StepLoopOptions make_loop_options() {
    const ReplayConfig& config = options_.config;
    OutputOptions output = make_output_options(config, rules_->get_source());
    return {.step_count = config.step_count,
            .window = config.window,
            .output = std::move(output),
            .commit = config.is_blocking ? Commit::kBlocking : Commit::kDeferred,
            .is_stop_requested = [] { return is_stop_requested.load(std::memory_order_relaxed); },
            .on_start = std::bind_front(&ReplayWorker::on_start, this),
            .on_progress = [this](const StepLoopProgress& progress) { on_progress(progress); },
            .on_finish = std::bind_front(&ReplayWorker::on_finish, this),
            .checks_output_after_finish = true};
  }

  ReplayMonitor& get_monitor() { return monitor_ ? *monitor_ : monitor_.emplace(options_.monitor_path); }
  [[nodiscard]] bool is_reporter() const noexcept { return progress_bar_.has_value(); }

  // Collective. A recovery can move ranks between hosts, so each attempt elects its own reporters.
  bool elect_reporter() {
    if (!options_.reports_on_each_host) {
      return communicator_.rank() == 0;
    }
    std::array attempt_id{apps::get_monotonic_seconds()};
    communicator_.broadcast(attempt_id, 0).throw_if_failed();
    // A reporter that has survived stays one, because it may be running --verify or --closing.
    const bool is_reelected = is_reporter() && get_monitor().claim_attempt(attempt_id[0]);
    communicator_.barrier().throw_if_failed();
    return is_reelected || get_monitor().claim_attempt(attempt_id[0]);
  }

  void on_start(std::uint64_t first_step) {
    if (!elect_reporter()) {
      progress_bar_.reset();
    } else if (!progress_bar_) {
      progress_bar_.emplace(get_monitor(), options_.config.step_count, communicator_.size());
    }
    final_tasks_.agree_on_verification(is_reporter() ? &get_monitor() : nullptr);
    if (const std::chrono::nanoseconds timeout(options_.config.input_timeout_ns); timeout.count() != 0) {
      wait_for_input(communicator_, rules_->get_source(), first_step,
                     {timeout, is_reporter(), [] { return is_stop_requested.load(); }});
    }
    if (is_reporter()) {
      monitor_->on_start(first_step);
    }
    if (!std::exchange(is_timer_started_, true)) {
      timer_.start();
    } else {
      earlier_sent_bytes_ += communicator_.get_statistics().bytes;
    }
    timer_.set_next_step(first_step);
    step_calls_.reset();
    communicator_.reset_statistics();
  }

  [[gnu::hot]] void on_progress(const StepLoopProgress& progress) {
    timer_.record_steps(progress.step_count);
    if (progress.step_count == options_.config.step_count && !step_calls_) {
      timer_.stop();
      step_calls_.emplace(communicator_).earlier_sent_bytes = earlier_sent_bytes_;
    }
    if (is_reporter()) {
      monitor_->on_progress(progress);
    }
  }

  void on_finish(const StepLoopSummary& summary, std::span<const std::byte> carry) {
    is_complete_ = !summary.is_stopped && finish_replay(summary, carry);
    if (!is_complete_ && is_reporter()) monitor_->on_stop();
  }

  // Collective. Returns false if the job stops first.
  bool finish_replay(const StepLoopSummary& summary, std::span<const std::byte> carry) {
    std::optional<Snapshot> snapshot;
    if (is_reporter()) snapshot.emplace(make_snapshot(summary.step_count, summary.digest, carry));
    const apps::LoopReport report =
        apps::gather_loop_report(communicator_, step_calls_.value(), timer_, sizeof(AffineMap), 0);
    const Snapshot* const reported = snapshot ? &*snapshot : nullptr;
    const auto write_result = [&] {
      nlohmann::ordered_json object = apps::convert_to_json(report);
      object.update(describe_result(summary, *reported));
      get_monitor().write_result(dump_json(object));
    };
    if (!final_tasks_.report_result(reported != nullptr, write_result)) return false;
    const EventSource& source = rules_->get_source();
    const auto check_result = [&] {
      return final_tasks_.check_output(reported, source) && final_tasks_.verify_result(reported);
    };
    if (!input_handler_.run_guarded(summary.step_count, check_result) ||
        !final_tasks_.write_closing_file(reported, source))
      return false;
    if (snapshot) {
      monitor_->write_summary(
          summarize_result(*snapshot, source, final_tasks_.is_verified_on_any_host(), final_tasks_.get_job_id()));
    }
    return true;
  }

  [[nodiscard]] nlohmann::ordered_json describe_result(const StepLoopSummary& summary, const Snapshot& snapshot) const {
    const ReplayProgress& progress = monitor_->get_progress();
    const SpeculationStatistics& statistics = summary.statistics;
    nlohmann::ordered_json object{{"startup_seconds", progress.start_seconds.load()},
                                  {"replay_seconds", monitor_->get_elapsed_seconds() - progress.start_seconds},
                                  {"trade_count", rules_->get_source().get_event_count()},
                                  {"step_count", summary.step_count},
                                  {"first_step", progress.first_step.load()},
                                  {"batch_count", statistics.batch_count},
                                  {"mean_window", statistics.get_mean_window()},
                                  {"parameter_change_count", statistics.parameter_change_count},
                                  {"rollback_count", statistics.rollback_count},
                                  {"discarded_step_count", statistics.discarded_step_count},
                                  {"chained_step_count", statistics.chained_step_count},
                                  {"recovery_count", communicator_.get_recovery_count()},
                                  {"eviction_count", communicator_.get_eviction_count()},
                                  {"recovery_seconds", monitor_->get_recovery_seconds()},
                                  {"verified", false}};
    object.update(describe_snapshot(snapshot, rules_->get_source()));
    return object;
  }

  ReplayWorkerOptions options_;
  Communicator communicator_ = Communicator::connect();
  FinalTasks final_tasks_{communicator_, options_.config, options_.monitor_path,
                          [] { return is_stop_requested.load(); }};
  InputFailureHandler input_handler_{communicator_};
  std::optional<ReplayRules> rules_;
  apps::StepTimer timer_;
  bool is_timer_started_ = false;
  bool is_complete_ = false;
  std::uint64_t earlier_sent_bytes_ = 0;         // Before the latest recovery.
  std::optional<apps::CallSummary> step_calls_;  // Of the steps since the latest recovery; set after the last step.
  std::optional<ReplayMonitor> monitor_;
  std::optional<ReplayProgressBar> progress_bar_;  // Only a reporting rank has one.
};

}  // namespace

int run_replay_worker(const ReplayWorkerOptions& options) {
  // A write past the file size limit then fails with an error, instead of killing the rank in every attempt.
  std::signal(SIGXFSZ, SIG_IGN);
  struct sigaction action {};
  action.sa_sigaction = on_sigterm;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  ::sigaction(SIGTERM, &action, nullptr);
  try {
    return ReplayWorker(options).run();
  } catch (const Error& error) {
    // connect() also fails in this way if the job is stopping, which only the launcher knows.
    if (error.status().code() != StatusCode::kUnavailable) throw;
    ReplayMonitor(options.monitor_path).write_error(error.status());
    return EXIT_FAILURE;
  }
}

}  // namespace rankscan::replay
