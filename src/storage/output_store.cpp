#include "storage/output_store.hpp"

#include <algorithm>
#include <cstdlib>
#include <stdexcept>
#include <utility>

#include "base/assert.hpp"
#include "base/loop_state.hpp"

namespace rankscan::storage {
namespace {

// A rank waits for its disk for this fraction of the timeout, between two calls.
constexpr int kBlockingTimeDivisor = 8;
constexpr std::chrono::nanoseconds kMaxBlockingTime = std::chrono::milliseconds(250);

// Each loop of a program has its own id, so that a recovery does not let it continue the run of an earlier loop.
Launch read_launch(Communicator& communicator, std::uint64_t directory_key) {
  const std::optional<std::uint64_t> id = read_launch_id();
  const char* const restart_count = std::getenv("RANKSCAN_RESTART_COUNT");
  return {.id = id ? *id + directory_key : generate_unique_id(),
          .is_restarted =
              communicator.get_recovery_count() > 0 || (restart_count != nullptr && std::atoi(restart_count) > 0),
          .job_id = id ? detail::get_loop_state(communicator).job_id + directory_key : 0};
}

}  // namespace

std::chrono::nanoseconds get_max_blocking_time(std::chrono::nanoseconds timeout) {
  return std::min(timeout / kBlockingTimeDivisor, kMaxBlockingTime);
}

std::optional<std::uint64_t> read_launch_id() {
  const char* const id = std::getenv("RANKSCAN_LAUNCH_ID");
  return id != nullptr ? std::optional<std::uint64_t>(std::strtoull(id, nullptr, 16)) : std::nullopt;
}

OutputStore::OutputStore(Communicator& communicator, const OutputOptions& options, std::uint64_t step_count,
                         bool can_log_states, std::uint64_t directory_key)
    : OutputStore({.group = make_rank_group(communicator),
                   .launch = read_launch(communicator, directory_key),
                   .max_blocking_time = get_max_blocking_time(communicator.get_timeout()),
                   .can_log_states = can_log_states,
                   .reporter = detail::get_loop_state(communicator).reporter,
                   .is_job_stopping = [&communicator] { return communicator.poll_job_request() == JobRequest::kStop; }},
                  options, step_count) {}

OutputStore::OutputStore(StoreEnvironment environment, const OutputOptions& options, std::uint64_t step_count)
    : OutputStore(environment, options,
                  make_manifest(options, step_count, static_cast<int>(environment.group->get_rank_count()))) {}

OutputStore::OutputStore(StoreEnvironment& environment, const OutputOptions& options, Manifest manifest)
    : group_(std::move(environment.group)),
      files_(std::make_shared<RankFiles>(*environment.file_system, *group_, options, manifest)),
      io_thread_(files_->watchdog, environment.reporter),
      appender_(io_thread_, files_, group_->get_rank(), environment.max_blocking_time),
      io_{*group_, io_thread_, environment.max_blocking_time, std::move(environment.is_job_stopping)},
      pause_controller_(io_, appender_),
      checkpointer_(io_, files_, options.checkpoint_interval),
      can_log_states_(environment.can_log_states),
      step_count_(manifest.step_count),
      survey_(io_, {files_, &files_->directory}, std::move(manifest), options.resume, environment.launch) {
  if (options.io_timeout < std::chrono::milliseconds(1)) throw std::invalid_argument("io_timeout is less than 1 ms");
}

StepRange OutputStore::open() {
  stage_ = Stage::kClosed;
  auditor_.reset();
  appender_.discard_unverified_steps();
  pause_controller_.begin_epoch();
  auditor_ = std::make_unique<OutputAuditor>(io_, files_, survey_.open_directories());
  const SurveyResult& survey = auditor_->get_survey();
  is_directory_shared_ = survey.is_shared;
  appender_.set_host_rank_count(survey.host_rank_count);
  checkpointer_.begin_epoch(survey.rank_ranges.front().first == group_->get_rank());
  const std::uint64_t first_step = step_count_ - group_->reduce_max(step_count_ - open_own_files(survey));
  stage_ = Stage::kRunning;
  return {first_step, step_count_};
}

// Returns OpenedFiles::max_first_step.
std::uint64_t OutputStore::open_own_files(const SurveyResult& survey) {
  const std::uint32_t rank = group_->get_rank();
  const auto range =
      std::ranges::upper_bound(survey.rank_ranges, rank, {}, [](const auto& ranks) { return ranks.second; });
  RANKSCAN_ASSERT(range != survey.rank_ranges.end() && range->first <= rank);
  const std::uint32_t disk_rank_count = range->second - range->first;
  const bool is_last_on_disk = range->second == rank + 1 && disk_rank_count < group_->get_rank_count();

  OpenedFiles opened = io_.run_task(
      [files = files_, survey, is_writer = writes_checkpoints(), needs_log = can_log_states_ && is_last_on_disk,
       step = first_begun_step_] { return files->open_files(survey, is_writer, needs_log, step); });
  RANKSCAN_ASSERT(opened.max_first_step <= step_count_);
  appender_.get_output().set_stored_steps(std::move(opened.output_steps));
  if (opened.has_log && can_log_states_ && !has_state_log()) {
    appender_.set_state_log(std::make_unique<StateLog>(make_queue(files_->logs), disk_rank_count));
  }
  if (has_state_log()) appender_.get_state_log()->get_queue().set_stored_steps(std::move(opened.log_steps));
  return opened.max_first_step;
}

std::optional<Checkpoint> OutputStore::load_checkpoint(std::uint64_t max_step) {
  RANKSCAN_ASSERT(stage_ != Stage::kClosed);
  return checkpointer_.load_checkpoint(max_step);
}

void OutputStore::begin_steps(std::uint64_t first_step) {
  RANKSCAN_ASSERT(stage_ != Stage::kClosed && first_step <= step_count_);
  first_begun_step_ = std::min(first_begun_step_, first_step);
  appender_.begin_steps(first_step);
}

[[gnu::hot]] std::uint64_t OutputStore::get_signals() {
  return checkpointer_.get_signals(stage_ == Stage::kRunning) + pause_controller_.get_signals();
}

[[gnu::hot]] SignalActions OutputStore::on_signals(std::uint64_t total) {
  SignalActions actions = checkpointer_.on_signals(total);
  actions.must_pause = pause_controller_.on_signals(total);
  return actions;
}

void OutputStore::start_checkpoint(Checkpoint checkpoint) {
  submit_output_before(checkpoint.step);
  checkpointer_.start_checkpoint(std::move(checkpoint));
}

MissingOutput OutputStore::save(Checkpoint checkpoint) {
  submit_output_before(checkpoint.step);
  checkpointer_.wait_for_durable_output(checkpoint);
  MissingOutput missing = auditor_->sync_output(checkpoint.step);
  checkpointer_.save_checkpoint(std::move(checkpoint),
                                missing.extent_count == 0 ? CheckpointKind::kSaved : CheckpointKind::kSnapshot);
  return missing;
}

void OutputStore::submit_output_before(std::uint64_t checkpoint_step) {
  // A checkpoint never covers a step that this rank has not ended.
  RANKSCAN_ASSERT(stage_ == Stage::kRepairing ||
                  (stage_ == Stage::kRunning && checkpoint_step <= appender_.get_output().get_next_step()));
  RANKSCAN_ASSERT(checkpoint_step <= appender_.get_output().get_verified_step_count());
  appender_.submit_steps();
}

StepRange OutputStore::finish(Checkpoint checkpoint) {
  if (stage_ != Stage::kRepairing) {
    if (checkpoint.step != step_count_) throw std::logic_error("finish() was called before the last step");
    final_checkpoint_ = writes_checkpoints() ? std::move(checkpoint) : Checkpoint{.step = step_count_};
  }
  const bool is_saved = save(final_checkpoint_).extent_count == 0;
  stage_ = Stage::kRepairing;
  missing_output_ = auditor_->audit_output(step_count_);
  if (missing_output_.extent_count == 0) {
    // A cancelled repair may have written the last missing output meanwhile.
    if (!is_saved) checkpointer_.save_checkpoint(final_checkpoint_, CheckpointKind::kSaved);
    return {};
  }
  appender_.get_output().set_stored_steps(missing_output_.gaps[group_->get_rank()].get_complement(step_count_));
  appender_.set_state_log(nullptr);
  return missing_output_.next_steps;
}

}  // namespace rankscan::storage
