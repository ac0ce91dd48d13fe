#include "replay/worker/replay_worker.hpp"

#include <malloc.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <functional>
#include <optional>
#include <utility>

#include "common/loop_report.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "replay/export/export_stage.hpp"
#include "replay/input/input_error.hpp"
#include "replay/job_size.hpp"
#include "replay/output/output_options.hpp"
#include "replay/replay_rules.hpp"
#include "replay/worker/closing_agreement.hpp"
#include "replay/worker/final_tasks.hpp"
#include "replay/worker/input_stages.hpp"
#include "replay/worker/job_plan.hpp"
#include "replay/worker/launcher_closing.hpp"
#include "replay/worker/launcher_export.hpp"
#include "replay/worker/notice_channel.hpp"
#include "replay/worker/replay_monitor.hpp"
#include "replay/worker/replay_progress_bar.hpp"
#include "replay/worker/replay_report.hpp"
#include "replay/worker/verification.hpp"
#include "system/diagnostic.hpp"
#include "system/host_error.hpp"
#include "system/process_info.hpp"

namespace rankscan::replay {
namespace {

std::atomic<bool> has_stop_signal = false;

bool is_stop_requested() { return has_stop_signal.load(std::memory_order_relaxed); }

// Only the agent's SIGTERM stops the job. Any other is meant for the host, as when a scheduler signals all its
// processes.
void on_sigterm(int signal, siginfo_t* information, void* /*context*/) {
  if (information->si_pid == ::getppid()) {
    has_stop_signal = true;
  } else {
    ::kill(::getppid(), signal);
  }
}

// The allocator would keep the freed tables and carries of one stage in every rank, beside those of the next.
void release_freed_memory() {
#if defined(__GLIBC__)
  ::malloc_trim(0);
#endif
}

class ReplayWorker {
 public:
  explicit ReplayWorker(ReplayWorkerOptions options) : options_(std::move(options)) {}

  // The launcher prints a failure, once. The communicator is closed before the exit, so the rank is not restarted.
  int run() {
    const Status status = run_stages();
    // After any other failure, the job may be continuing without this host, and in the same directory.
    const bool has_job_ended =
        status.ok() || status.code() == StatusCode::kInterrupted || status.code() == StatusCode::kInvalidArgument;
    if (input_stages_ && has_job_ended) input_stages_->remove_temporary_sets();
    if (status.code() == StatusCode::kInterrupted) {
      monitor_.on_stop();
    } else if (!status.ok()) {
      monitor_.write_error(status);
      return EXIT_FAILURE;
    }
    if (!status.ok() || !is_complete_) return kSignalStatusOffset + SIGTERM;
    // The loop has returned, so every rank has completed on_finish in the same epoch, after the last repair.
    communicator_.declare_job_complete();
    return EXIT_SUCCESS;
  }

 private:
  // A restarted rank runs all this again. The stages that the job has finished then return their results at once.
  Status run_stages() try {
    if (communicator_.get_recovery_count() == 0) monitor_.on_first_epoch();
    if (config_.input_form == InputForm::kDirect) open_input();
    const JobPlan plan = agree_on_plan(communicator_, config_, monitor_.get_progress());
    config_.input.fingerprint_alias = plan.fingerprint_alias;
    config_.has_given_step_count = config_.step_count != 0;
    if (!config_.has_given_step_count) config_.step_count = plan.step_count;
    if (config_.input_form != InputForm::kDirect) prepare_event_set(plan);
    if (!rules_ || plan.fingerprint_alias != FingerprintAlias()) open_input();
    fit_job_to_input();
    if (!plan.stored_identity.empty())
      options_.check_stored_identity(plan.stored_identity, config_, rules_->get_source());
    if (plan.is_verified != 0) begin_sampling();
    if (plan.is_verified != 0 && plan.step_count != 0) sample_saved_steps();
    prepare_early_export();
    rules_->run_loop(communicator_, make_loop_options(), input_handler_, samples_);
    return {};
  } catch (const Error& error) {
    return error.status();
  } catch (const InputError& error) {
    return {StatusCode::kInvalidArgument, error.what()};
  } catch (const std::exception& error) {
    if (!is_host_error(error)) throw;
    // It has occurred between two stages, where this rank cannot continue. The eviction ends the process.
    const auto raise_error = [exception = std::current_exception()] { std::rethrow_exception(exception); };
    return run_with_recovery(communicator_, [&] { input_handler_.run_guarded(0, raise_error); });
  }

  // One rank's error fails the job on all ranks, or evicts its host.
  void open_input() {
    run_with_recovery(communicator_, [&] {
      input_handler_.run_guarded(0, [&] { rules_.emplace(config_.input, config_.surcharge); });
    }).throw_if_failed();
  }

  void prepare_event_set(const JobPlan& plan) {
    const auto print_notice = [this](std::string_view notice) {
      if (monitor_.claim_notices(communicator_.rank())) print_diagnostic(notice);
    };
    input_stages_.emplace(communicator_, config_, plan, options_.notice_path, make_stage_callbacks(), print_notice);
    config_.input.event_set = input_stages_->prepare_event_set(
        [this](std::uint64_t book_count) { monitor_.check_book_count(book_count, config_); });
    config_.step_count = config_.input.event_set->events.get_step_count();
    config_.partition_count = config_.input.event_set->events.get_partition_count();
  }

  void fit_job_to_input() {
    const EventSource& source = rules_->get_source();
    if (config_.partition_count == 0) config_.partition_count = communicator_.size();
    if (config_.step_count == 0) {
      config_.step_count = choose_default_step_count(config_.surcharge, source.get_event_count(),
                                                     source.get_book_count(), config_.partition_count);
    }
    monitor_.set_loop_size(config_.step_count, config_.partition_count);
    timer_ = apps::StepTimer(config_.step_count);
    if (config_.fits_timeout) {
      communicator_.extend_timeout(
          estimate_step_timeout({source.get_book_count(), config_.mean_machine_rank_count, config_.input.host_count}));
    }
  }

  [[nodiscard]] TaskOptions make_stage_callbacks() {
    TaskOptions callbacks;
    callbacks.is_stop_requested = is_stop_requested;
    callbacks.on_progress = std::bind_front(&ReplayWorker::on_stage_progress, this);
    callbacks.on_statistics = std::bind_front(&ReplayWorker::on_stage_end, this);
    return callbacks;
  }

  void on_stage_progress(const StageProgress& progress) {
    const bool is_reporting = is_timer_started_ ? is_reporter_ : monitor_.claim_stage_reports(communicator_.rank());
    if (is_reporting) monitor_.on_stage_progress(progress);
    if (!is_timer_started_) show_progress(is_reporting);
  }

  void on_stage_end(const StageStatistics& statistics) {
    monitor_.on_stage_end(statistics, static_cast<std::size_t>(communicator_.get_host_index()));
  }

  void show_progress(bool is_shown) {
    if (!is_shown) {
      progress_bar_.reset();
    } else if (!progress_bar_) {
      progress_bar_.emplace(monitor_);
    }
  }

  [[nodiscard]] StepLoopOptions make_basic_loop_options() const {
    StepLoopOptions options{.step_count = config_.step_count,
                            .partition_count = config_.partition_count,
                            .is_stop_requested = is_stop_requested};
    if (config_.input.event_set) options.input = config_.input.event_set->events;
    return options;
  }

  [[nodiscard]] StepLoopOptions make_loop_options() {
    StepLoopOptions options = make_basic_loop_options();
    options.window = config_.window;
    options.output = make_lazy_output_options(config_, rules_->get_source());
    if (options.output.make_metadata) {
      options.output.make_metadata = [this, make_metadata = options.output.make_metadata] {
        return input_handler_.run_guarded(0, make_metadata);
      };
    }
    options.commit = config_.is_blocking ? Commit::kBlocking : Commit::kDeferred;
    options.on_start = std::bind_front(&ReplayWorker::on_start, this);
    options.on_progress = [this](const StepLoopProgress& progress) { on_progress(progress); };
    options.on_finish = std::bind_front(&ReplayWorker::on_finish, this);
    options.checks_output_after_finish = true;
    return options;
  }

  void prepare_early_export() {
    if (config_.export_directory.empty() || !config_.input.event_set) return;
    const EventSource& source = rules_->get_source();
    early_export_.emplace(EarlyExportOptions{config_.output_directory,
                                             config_.export_directory,
                                             {config_.export_format},
                                             source.get_book_count(),
                                             source.get_event_count()},
                          config_.input.event_set->events);
  }

  void begin_sampling() {
    if (samples_) return;
    const EventSource& source = rules_->get_source();
    samples_.emplace(create_samples(communicator_, config_, source, monitor_.get_state_file_path()));
  }

  // The steps before a checkpoint do not run again. Without their states, one host would have to verify them all.
  void sample_saved_steps() {
    StepLoopOptions options = make_basic_loop_options();
    options.output.identity = {{"purpose", "the states of --verify"}};
    options.on_progress = [this](const StepLoopProgress& progress) {
      on_stage_progress({.stage = "sample", .finished_cost = progress.step_count, .total_cost = config_.step_count});
    };
    // After a stop request the next loop returns at once, too.
    rules_->run_loop(communicator_, std::move(options), input_handler_, samples_);
  }

  // A recovery can move ranks between hosts, so each epoch has its own reporters. A collective call separates the
  // claims of the reporters that have survived, which may be running --closing, from those of the other ranks.
  void claim_reporting() {
    const std::uint64_t attempt_id = communicator_.get_recovery_count() + 1;
    if (reported_attempt_id_ == attempt_id) return;
    is_reporter_ = has_other_launchers() ? monitor_.claim_attempt(attempt_id) : communicator_.rank() == 0;
    if (is_reporter_) reported_attempt_id_ = attempt_id;
  }

  // Collective. A host that joins later can add --verify, which then stays in force after that host has left.
  void agree_on_verification() {
    std::array<std::uint64_t, 1> is_required{
        samples_ || config_.is_verified || monitor_.get_progress().is_verification_required ? 1U : 0U};
    communicator_.all_reduce(is_required, is_required, make_max_operator<std::uint64_t>()).throw_if_failed();
    if (is_required[0] == 0) return;
    monitor_.require_verification();
    begin_sampling();
  }

  // A further call in one epoch precedes the recomputation of lost output, which is no new attempt.
  void on_start(std::uint64_t first_step) {
    const std::uint64_t recovery_count = communicator_.get_recovery_count();
    if (std::exchange(started_recovery_count_, recovery_count) == recovery_count) return;
    release_freed_memory();
    monitor_.check_book_count(rules_->get_source().get_book_count(), config_);
    if (is_reporter_) claim_reporting();
    agree_on_verification();
    claim_reporting();
    if (is_reporter_) monitor_.on_start(first_step);
    // The idle hosts then compare their copies during the steps.
    if (is_reporter_ && has_other_launchers()) NoticeChannel(options_.notice_path).publish_notice(make_notice());
    if (!std::exchange(is_timer_started_, true)) {
      progress_bar_.reset();  // That of an earlier stage lacks the partition count.
      timer_.start();
    } else {
      earlier_sent_bytes_ += communicator_.get_statistics().bytes;
    }
    show_progress(is_reporter_);
    timer_.set_next_step(first_step);
    step_calls_.reset();
    communicator_.reset_statistics();
    if (early_export_) early_export_->begin_steps(first_step);
  }

  [[gnu::hot]] void on_progress(const StepLoopProgress& progress) {
    timer_.record_steps(progress.step_count);
    if (early_export_) early_export_->record_progress(progress.step_count);
    if (progress.step_count == config_.step_count && !step_calls_) {
      timer_.stop();
      step_calls_.emplace(communicator_).earlier_sent_bytes = earlier_sent_bytes_;
    }
    if (is_reporter_) monitor_.on_progress(progress);
  }

  // These tasks run inside the loop, so that it restores any output that is lost meanwhile before they continue.
  void on_finish(const StepLoopSummary& summary, std::span<const std::byte> carry) {
    is_complete_ = false;
    release_freed_memory();
    try {
      if (!summary.is_stopped) finish_replay(summary, make_snapshot(summary.step_count, summary.digest, carry));
    } catch (const Error& error) {
      if (error.status().code() != StatusCode::kInterrupted) throw;
    }
    if (!is_complete_ && is_reporter_) monitor_.on_stop();
  }

  // Collective.
  void finish_replay(const StepLoopSummary& summary, const Snapshot& result) {
    const EventSource& source = rules_->get_source();
    const apps::LoopReport report =
        apps::gather_loop_report(communicator_, step_calls_.value(), timer_, sizeof(AffineMap), 0);
    std::optional<ClosingBooks> books;  // On a reporting rank.
    final_tasks_.report_result(is_reporter_, [&] {
      books.emplace(source.list_closing_books(result.books));
      nlohmann::ordered_json object = apps::convert_to_json(report);
      object.update(describe_result(summary, result));
      monitor_.write_result(dump_json(object));
    });
    if (has_other_launchers()) agree_on_closing_books(communicator_, books);
    if (has_ambiguous_identity(source)) {
      input_handler_.run_guarded(summary.step_count, [&] {
        final_tasks_.check_output(is_reporter_, std::bind_front(options_.check_finished_output, config_));
      });
    }
    if (input_stages_) input_stages_->compare_late_copies();
    if (samples_) verify_result(result);
    const auto write_closing_file = [&] {
      enter_stage("closing");
      return final_tasks_.write_closing_file(books ? &books->text : nullptr, [&] { inform_idle_hosts(books); });
    };
    std::optional<ExportSummary> exported;
    if (config_.export_directory.empty()) {
      write_closing_file();
    } else {
      exported = export_result([&] { evict_host_without_books(write_closing_file()); });
    }
    if (books) write_summary(result, *books, exported);
    is_complete_ = true;
  }

  // Collective. A host with a `closing_error` may exit with 1, so the others take its share of the export. It asks
  // once, and only if its loss cannot fail the job: it is the only such host, and enough others remain for the copies.
  void evict_host_without_books(const std::optional<std::string>& closing_error) {
    std::array<std::uint64_t, 1> error_count{closing_error ? 1U : 0U};
    communicator_.all_reduce(error_count, error_count, make_sum_operator<std::uint64_t>()).throw_if_failed();
    const bool is_dispensable = error_count[0] == 1 && config_.output_copy_count > 1 &&
                                communicator_.get_host_count() > config_.output_copy_count;
    input_handler_.run_guarded(config_.step_count, [&] {
      if (closing_error && is_dispensable && !std::exchange(has_requested_eviction_, true))
        throw HostError(EIO, "this host cannot write --closing, so it leaves its export files to the other hosts");
    });
  }

  [[nodiscard]] bool has_other_launchers() const { return !options_.notice_path.empty(); }

  [[nodiscard]] IdleHostNotice make_notice() const {
    return {input_stages_ ? input_stages_->get_file_versions() : std::vector<std::byte>(),
            {},
            rules_->get_source().get_book_count()};
  }

  // Collective. Throws InputError on a reporting rank if an idle host has a differing copy of a trade file.
  void inform_idle_hosts(const std::optional<ClosingBooks>& books) {
    if (!has_other_launchers()) return;
    if (!books) return final_tasks_.run_task({});
    IdleHostNotice notice = make_notice();
    if (!books->fits_summary) {
      notice.compressed_books = books->compressed_text;
      // This host's launcher needs them if the ranks cannot write the file.
      NoticeChannel(options_.notice_path).write_received_books(books->compressed_text);
    }
    if (notice.file_versions.empty() && notice.compressed_books.empty()) return final_tasks_.run_task({});
    const auto channel = std::make_shared<NoticeChannel>(options_.notice_path);
    final_tasks_.run_task([channel, id = channel->publish_notice(notice)] { channel->wait_for_verdict(id); });
  }

  void write_summary(const Snapshot& result, const ClosingBooks& books, const std::optional<ExportSummary>& exported) {
    const EventSource& source = rules_->get_source();
    ResultSummary summary = summarize_result(result, books, samples_.has_value(), communicator_.get_job_id());
    summary.event_count = source.get_event_count();
    if (!config_.output_directory.empty()) summary.run_identity = options_.encode_run_identity(config_, source);
    if (exported) summary.marker = summarize_marker(*exported);
    monitor_.on_export_audited(summary.marker);
    monitor_.write_summary(summary);
  }

  void enter_stage(std::string_view name) {
    if (is_reporter_) monitor_.enter_stage(name);
  }

  void verify_result(const Snapshot& result) {
    enter_stage("verify");
    const double start_seconds = monitor_.get_elapsed_seconds();
    const auto on_read_error = [&](const std::exception_ptr& error) {
      input_handler_.run_guarded(result.step, [&] { std::rethrow_exception(error); });
    };
    const std::optional<std::string> difference =
        find_wrong_result(communicator_, config_, samples_.value(), result, make_stage_callbacks(), on_read_error);
    if (is_reporter_) monitor_.on_verification(!difference, monitor_.get_elapsed_seconds() - start_seconds);
    if (!difference) return;
    // The reporter of every host has then recorded the failure.
    communicator_.barrier().throw_if_failed();
    throw std::runtime_error("--verify: the result differs from that of the sequential replay: " + *difference);
  }

  // The loop's next attempt restores or recomputes what is missing, but does not notice every unreadable file.
  void request_restoration(const std::string& error) {
    constexpr int kMaxRestorationCount = 3;
    if (++restoration_count_ <= kMaxRestorationCount) throw RecoveryRequest(error);
  }

  // The marker follows the closing file, so that it shows a complete night.
  ExportSummary export_result(std::function<void()> write_closing_file) {
    const std::array<std::filesystem::path, 1> directories{config_.output_directory};
    return export_records(
        communicator_, {.open_output = [&] { return SavedOutput(directories); },
                        .directory = config_.export_directory,
                        .content = {config_.export_format},
                        .encoder_version = config_.encoder_version,
                        .is_stop_requested = is_stop_requested,
                        .on_progress = std::bind_front(&ReplayWorker::on_stage_progress, this),
                        .on_statistics = std::bind_front(&ReplayWorker::on_stage_end, this),
                        .attempt_number = communicator_.get_recovery_count(),
                        .on_lost_output = std::bind_front(&ReplayWorker::request_restoration, this),
                        .before_marker = std::move(write_closing_file),
                        .on_marker = [this](const std::string& marker) { monitor_.on_marker(hash_marker(marker)); },
                        .on_directory_probed = std::bind_front(&ReplayMonitor::on_export_directory_probed, &monitor_),
                        .early_export = early_export_ ? &*early_export_ : nullptr});
  }

  [[nodiscard]] nlohmann::ordered_json describe_result(const StepLoopSummary& summary, const Snapshot& snapshot) const {
    const ReplayProgress& progress = monitor_.get_progress();
    const SpeculationStatistics& statistics = summary.statistics;
    nlohmann::ordered_json object{{"startup_seconds", progress.start_seconds.load()},
                                  {"replay_seconds", monitor_.get_elapsed_seconds() - progress.start_seconds},
                                  {"trade_count", rules_->get_source().get_event_count()},
                                  {"step_count", summary.step_count},
                                  {"partition_count", config_.partition_count},
                                  {"first_step", progress.first_step.load()},
                                  {"batch_count", statistics.batch_count},
                                  {"mean_window", statistics.get_mean_window()},
                                  {"parameter_change_count", statistics.parameter_change_count},
                                  {"rollback_count", statistics.rollback_count},
                                  {"discarded_step_count", statistics.discarded_step_count},
                                  {"chained_step_count", statistics.chained_step_count},
                                  {"recovery_count", communicator_.get_recovery_count()},
                                  {"eviction_count", communicator_.get_eviction_count()},
                                  {"recovery_seconds", monitor_.get_recovery_seconds()},
                                  {"verified", false}};
    object.update(describe_snapshot(snapshot, rules_->get_source()));
    return object;
  }

  ReplayWorkerOptions options_;
  Communicator communicator_ = Communicator::connect({.has_stages = true});
  ReplayConfig config_ = options_.config;  // The stages complete it. It holds a data set of communicator_.
  ReplayMonitor monitor_{options_.monitor_path};
  FinalTasks final_tasks_{communicator_, config_, options_.monitor_path, is_stop_requested};
  InputFailureHandler input_handler_{communicator_};
  std::optional<InputStages> input_stages_;
  std::optional<ReplayRules> rules_;
  std::optional<StateSamples> samples_;  // Set if any host that has had ranks has --verify.
  std::optional<EarlyExport> early_export_;
  apps::StepTimer timer_{0};
  bool is_timer_started_ = false;
  bool is_reporter_ = false;
  bool is_complete_ = false;
  bool has_requested_eviction_ = false;  // Because of its closing file.
  int restoration_count_ = 0;
  std::uint64_t reported_attempt_id_ = 0;
  std::optional<std::uint64_t> started_recovery_count_;
  std::uint64_t earlier_sent_bytes_ = 0;         // Before the latest recovery.
  std::optional<apps::CallSummary> step_calls_;  // Of the steps since the latest recovery; set after the last step.
  std::optional<ReplayProgressBar> progress_bar_;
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
