#include "loop/storage/output_store.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "system/diagnostic.hpp"

namespace rankscan::storage {
namespace {

// The signal word has three rank counts, and rank 0's request in its highest bit. Each phase has a count of its own, so
// a term that was added during an earlier phase cannot end a later one.
constexpr unsigned kCountBits = 21;
constexpr std::uint64_t kSyncedRank = 1;
constexpr std::uint64_t kCheckpointedRank = kSyncedRank << kCountBits;
constexpr std::uint64_t kCongestedRank = kCheckpointedRank << kCountBits;
constexpr std::uint64_t kCheckpointRequest = kCongestedRank << kCountBits;

// A rank waits for its disk for this fraction of the timeout, between two calls.
constexpr int kBlockingTimeDivisor = 8;
constexpr std::chrono::nanoseconds kMaxBlockingTime = std::chrono::milliseconds(250);

// Ends a job whose files are removed as fast as it writes them.
constexpr int kMaxStalledRepairCount = 5;

struct OpenedFiles {
  std::uint64_t max_first_step = 0;
  StepSet output_steps;
  bool has_log = false;
  StepSet log_steps;
};

std::uint64_t extract_count(std::uint64_t total, std::uint64_t unit) {
  return total / unit % (std::uint64_t{1} << kCountBits);
}

// Each loop of a program has its own id, so that a recovery does not let it continue the run of an earlier loop.
Launch read_launch(const Communicator& communicator, std::uint64_t loop_index) {
  const char* const id = std::getenv("RANKSCAN_LAUNCH_ID");
  const char* const restart_count = std::getenv("RANKSCAN_RESTART_COUNT");
  return {.id = id != nullptr ? std::strtoull(id, nullptr, 16) + loop_index : generate_unique_id(),
          .is_restarted =
              communicator.get_recovery_count() > 0 || (restart_count != nullptr && std::atoi(restart_count) > 0)};
}

// The latest step at which the job can start without leaving a new gap in this rank's output. A rank that has lost its
// disk has a gap anyway, and does not make the job repeat anything now.
std::uint64_t get_max_first_step(const PartSet& parts, std::uint64_t checkpoint_step, std::uint64_t step_count) {
  if (!parts.has_files()) return step_count;
  const StepSet steps = parts.get_own_steps();
  if (steps.get_ranges().empty()) return checkpoint_step;
  const std::uint64_t end_step = steps.get_ranges().back().end;
  return end_step < checkpoint_step ? step_count : end_step;
}

}  // namespace

// What the tasks of the I/O thread share.
struct OutputStore::Files {
  Files(const StoreEnvironment& environment, const RankGroup& group, const OutputOptions& options, const Manifest& run)
      : watchdog(std::make_shared<IoWatchdog>(options.io_timeout)),
        directory(*environment.file_system, options.directory, watchdog),
        manifest{.run_id = run.run_id,
                 .identity = run.identity,
                 .step_count = run.step_count,
                 .added_identity = run.added_identity},
        parts(directory, PartKind::kOutput, group.get_rank(), group.get_rank_count()),
        logs(directory, PartKind::kStateLog, group.get_rank(), group.get_rank_count()),
        checkpoint_writer(directory, run.run_id, run.step_count) {}

  OpenedFiles open_files(const SurveyResult& survey, bool needs_log) {
    manifest.version_1_parts = survey.version_1_parts;
    // The page cache lets a few ranks keep a disk busy, but takes up to ten times the processor time of direct I/O.
    const bool uses_direct_io = survey.host_rank_count > ::sysconf(_SC_NPROCESSORS_ONLN);
    parts.open(manifest, survey.generation_count, uses_direct_io);
    const bool is_new_process = logs.open(manifest, survey.generation_count, uses_direct_io);
    // A log continues after its rank has ceased to be the last on the disk, so that it covers all steps.
    OpenedFiles opened{get_max_first_step(parts, survey.checkpoint_step, manifest.step_count), parts.get_own_steps(),
                       needs_log || logs.has_files(), logs.get_own_steps()};
    if (is_new_process) {
      opened.max_first_step =
          std::min(opened.max_first_step, get_max_first_step(logs, survey.checkpoint_step, manifest.step_count));
    }
    // Even an empty file tells this rank's successor that the disk was not lost.
    if (survey.checkpoint_step < manifest.step_count) {
      parts.create_file();
      if (opened.has_log) logs.create_file();
    }
    return opened;
  }

  void sync_files() {
    logs.sync_files();
    parts.sync_files();
  }

  std::shared_ptr<IoWatchdog> watchdog;
  Directory directory;
  Manifest manifest;
  PartSet parts;
  PartSet logs;
  CheckpointWriter checkpoint_writer;
};

OutputStore::OutputStore(Communicator& communicator, const OutputOptions& options, std::uint64_t step_count,
                         bool is_operator_exact, std::uint64_t loop_index)
    : OutputStore({.group = make_rank_group(communicator),
                   .launch = read_launch(communicator, loop_index),
                   .max_blocking_time = std::min(communicator.get_timeout() / kBlockingTimeDivisor, kMaxBlockingTime),
                   .is_operator_exact = is_operator_exact},
                  options, step_count) {}

OutputStore::OutputStore(StoreEnvironment environment, const OutputOptions& options, std::uint64_t step_count)
    : OutputStore(environment, options,
                  make_manifest(options, step_count, static_cast<int>(environment.group->get_rank_count()))) {}

OutputStore::OutputStore(StoreEnvironment& environment, const OutputOptions& options, Manifest manifest)
    : group_(std::move(environment.group)),
      files_(std::make_shared<Files>(environment, *group_, options, manifest)),
      io_thread_(files_->watchdog),
      queue_(io_thread_, {files_, &files_->parts}, environment.max_blocking_time),
      is_operator_exact_(environment.is_operator_exact),
      collective_io_{*group_, io_thread_, environment.max_blocking_time},
      step_count_(manifest.step_count),
      survey_(collective_io_, {files_, &files_->directory}, std::move(manifest), options, environment.launch),
      checkpoint_interval_(options.checkpoint_interval) {
  if (options.io_timeout < std::chrono::milliseconds(1)) throw std::invalid_argument("io_timeout is less than 1 ms");
}

template <typename Visitor>
void OutputStore::visit_queues(Visitor&& visit) {
  visit(queue_);
  if (state_log_) visit(state_log_->get_queue());
}

StepRange OutputStore::open() {
  submit_steps();
  phase_ = Phase::kIdle;
  final_checkpoint_.reset();
  min_missing_extent_count_ = UINT64_MAX;
  stalled_repair_count_ = 0;
  survey_result_ = survey_.open_directories();
  writes_checkpoints_ = survey_result_.rank_ranges.front().first == group_->get_rank();
  const auto [first_rank, end_rank] = *std::ranges::upper_bound(survey_result_.rank_ranges, group_->get_rank(), {},
                                                                [](const auto& range) { return range.second; });
  const bool is_last_on_disk = end_rank == group_->get_rank() + 1 && end_rank - first_rank < group_->get_rank_count();

  OpenedFiles opened = collective_io_.run_task(
      [files = files_, survey = survey_result_, needs_log = is_operator_exact_ && is_last_on_disk] {
        return files->open_files(survey, needs_log);
      });
  queue_.set_stored_steps(std::move(opened.output_steps));
  if (opened.has_log && is_operator_exact_ && !state_log_) {
    state_log_ =
        std::make_unique<StateLog>(OutputQueue(io_thread_, {files_, &files_->logs}, collective_io_.max_blocking_time),
                                   end_rank - first_rank, group_->get_rank() + 1 == group_->get_rank_count());
  }
  if (state_log_) state_log_->get_queue().set_stored_steps(std::move(opened.log_steps));
  return {step_count_ - group_->reduce_max(step_count_ - opened.max_first_step), step_count_};
}

void OutputStore::begin_steps(std::uint64_t first_step) {
  visit_queues([&](OutputQueue& queue) { queue.begin_steps(first_step); });
}

void OutputStore::submit_steps() {
  visit_queues([](OutputQueue& queue) { queue.submit_steps(); });
}

std::optional<Checkpoint> OutputStore::load_checkpoint(std::uint64_t max_step) {
  const Checkpoint found = collective_io_.run_task([files = files_, is_reader = writes_checkpoints_, max_step] {
    if (!is_reader) return Checkpoint();
    return find_checkpoint(files->directory, files->manifest.run_id, max_step).checkpoint.value_or(Checkpoint());
  });
  const std::uint64_t step = group_->reduce_max(found.step);
  if (step == 0) return std::nullopt;
  const bool is_sender = group_->reduce_max(found.step == step ? group_->get_rank() : 0) == group_->get_rank();
  return Checkpoint{step, group_->all_gather_bytes(is_sender ? found.state : std::span<const std::byte>())};
}

[[gnu::hot]] std::uint64_t OutputStore::get_signals() {
  std::uint64_t congestion = 0;
  visit_queues([&](OutputQueue& queue) { congestion |= queue.poll_congestion() ? kCongestedRank : 0; });
  if (phase_ == Phase::kIdle) {
    const bool is_due = writes_checkpoints_ && group_->get_rank() == 0 && !final_checkpoint_ &&
                        std::chrono::steady_clock::now() - checkpoint_time_ >= checkpoint_interval_;
    return congestion + (is_due ? kCheckpointRequest : 0);
  }
  if (phase_ == Phase::kRequested || !io_thread_.is_complete(phase_ticket_)) return congestion;
  return congestion + (phase_ == Phase::kSyncingOutput ? kSyncedRank : kCheckpointedRank);
}

[[gnu::hot]] SignalActions OutputStore::on_signals(std::uint64_t total) {
  SignalActions actions{.must_pause = extract_count(total, kCongestedRank) > 0};
  if (phase_ == Phase::kIdle && total >= kCheckpointRequest) {
    phase_ = Phase::kRequested;
    actions.must_checkpoint = true;
  } else if (phase_ == Phase::kSyncingOutput && extract_count(total, kSyncedRank) == group_->get_rank_count()) {
    phase_ = Phase::kWritingCheckpoint;
    if (writes_checkpoints_) phase_ticket_ = io_thread_.submit_task(make_checkpoint_task(pending_checkpoint_, false));
  } else if (phase_ == Phase::kWritingCheckpoint &&
             extract_count(total, kCheckpointedRank) == group_->get_rank_count()) {
    phase_ = Phase::kIdle;
    checkpoint_time_ = std::chrono::steady_clock::now();
    actions.saved_step = pending_checkpoint_.step;
  }
  return actions;
}

void OutputStore::start_checkpoint(Checkpoint checkpoint) {
  submit_steps();
  pending_checkpoint_ = writes_checkpoints_ ? std::move(checkpoint) : Checkpoint{.step = checkpoint.step};
  phase_ = Phase::kSyncingOutput;
  phase_ticket_ = io_thread_.submit_task([files = files_] { files->sync_files(); });
}

std::function<void()> OutputStore::make_checkpoint_task(Checkpoint checkpoint, bool may_exist) const {
  if (!writes_checkpoints_) return [] {};
  return [files = files_, checkpoint = std::move(checkpoint), may_exist] {
    const std::optional<Manifest> manifest = read_manifest(files->directory);
    if (!manifest)
      throw std::runtime_error(files->directory.get_path(kManifestName) + " was removed while the job ran");
    check_same_run(*manifest, files->manifest, files->directory.get_path());
    may_exist ? files->checkpoint_writer.ensure_checkpoint(checkpoint)
              : files->checkpoint_writer.write_checkpoint(checkpoint);
  };
}

void OutputStore::wait_for_disks() {
  std::uint64_t full_queue_count = 0;
  do {
    visit_queues([&](OutputQueue& queue) {
      full_queue_count += queue.wait_for_writes(collective_io_.max_blocking_time) ? 0 : 1;
      std::ignore = queue.poll_congestion();
    });
  } while (group_->reduce_max(std::exchange(full_queue_count, 0)) != 0);
}

void OutputStore::save(Checkpoint checkpoint) {
  submit_steps();
  phase_ = Phase::kIdle;
  collective_io_.run_task([files = files_] { files->sync_files(); });
  collective_io_.run_task(make_checkpoint_task(std::move(checkpoint), true));
}

StepRange OutputStore::finish(Checkpoint checkpoint) {
  if (!final_checkpoint_) {
    if (checkpoint.step != step_count_) throw std::logic_error("finish() was called before the last step");
    final_checkpoint_ = writes_checkpoints_ ? std::move(checkpoint) : Checkpoint{.step = step_count_};
  }
  save(*final_checkpoint_);
  const bool is_complete = collective_io_.run_task([files = files_] {
    files->parts.verify_files();
    files->parts.sync_files();
    return files->parts.get_own_steps().contains({0, files->manifest.step_count});
  });
  return group_->reduce_max(is_complete ? 0 : 1) == 0 ? StepRange() : find_missing_steps();
}

StepRange OutputStore::find_missing_steps() {
  const auto [own_parts, own_logs] =
      collective_io_.run_task([files = files_, ranks = assign_orphaned_ranks(survey_result_, group_->get_rank())] {
        for (const std::uint32_t rank : ranks) {
          files->parts.inherit_orphaned_files(rank);
          files->logs.inherit_orphaned_files(rank);
        }
        files->logs.verify_files();
        return std::pair(files->parts.list_stored_steps(), files->logs.list_stored_steps());
      });
  std::vector<StoredSteps> parts = group_->all_gather<StoredSteps>(own_parts);
  MissingOutput missing = find_missing_output(std::move(parts), group_->all_gather<StoredSteps>(own_logs), step_count_,
                                              group_->get_rank_count(), group_->get_rank());
  report_missing_output(missing);
  queue_.set_stored_steps(std::move(missing.stored_steps));
  repair_groups_ = std::move(missing.groups);
  log_entries_.reset();
  state_log_.reset();
  return missing.next_steps;
}

void OutputStore::report_missing_output(const MissingOutput& missing) {
  stalled_repair_count_ = missing.missing_extent_count < min_missing_extent_count_ ? 0 : stalled_repair_count_ + 1;
  min_missing_extent_count_ = std::min(min_missing_extent_count_, missing.missing_extent_count);
  if (missing.incomplete_ranks.empty() || missing.incomplete_ranks.front() != group_->get_rank()) return;
  const std::string description =
      fmt::format("output of {} of {} ranks is missing or corrupt from step {} on; the lowest is rank {}, in {}",
                  missing.incomplete_ranks.size(), group_->get_rank_count(), missing.next_steps.begin,
                  group_->get_rank(), files_->directory.get_path());
  if (stalled_repair_count_ >= kMaxStalledRepairCount) {
    throw std::runtime_error(
        fmt::format("{}, although it was recomputed {} times", description, stalled_repair_count_));
  }
  print_diagnostic(fmt::format("{}; recomputing it", description));
}

std::optional<LogEntries> OutputStore::read_state_log(std::uint32_t log_rank, StepRange steps) {
  if (!log_entries_) {
    log_entries_ = std::make_shared<LogEntries>();
    log_ticket_ = io_thread_.submit_task([files = files_, entries = log_entries_, log_rank, steps] {
      *entries = files->logs.read_extents(log_rank, steps);
    });
  }
  if (!io_thread_.wait_for_task(log_ticket_, collective_io_.max_blocking_time)) return std::nullopt;
  return std::move(*std::exchange(log_entries_, nullptr));
}

}  // namespace rankscan::storage
