// Loads and writes a job's checkpoints. A checkpoint is written only after the output before its step is saved, and is
// reported once every directory has it. If some of that output is not saved, a snapshot is written instead.
#pragma once

#include "storage/rank_files.hpp"
#include "storage/replication/replicator.hpp"
#include "storage/storage_signals.hpp"

namespace rankscan::storage {

// OutputStore documents the methods that it forwards. The output before a checkpoint must have been submitted.
class Checkpointer {
 public:
  Checkpointer(const CollectiveIo& io, std::shared_ptr<RankFiles> files, Replicator& replicator,
               std::chrono::nanoseconds interval, std::uint64_t step_count)
      : io_(io), files_(std::move(files)), replicator_(replicator), interval_(interval), step_count_(step_count) {}

  // Abandons the checkpoint in progress. One rank of each directory is its writer.
  void begin_epoch(bool is_writer) noexcept;
  [[nodiscard]] bool is_writer() const noexcept { return is_writer_; }

  std::optional<Checkpoint> load_checkpoint(std::uint64_t max_step);
  // Collective: synchronises the output of all ranks, and completes its copies. It supersedes the checkpoint in
  // progress. If that takes long during a stop, each writer stores `checkpoint` as a snapshot, which claims no output,
  // so that a resume need not repeat the steps.
  // `wait_for_writes` is that of Replicator::Completion, for the tasks that were submitted before this call.
  OutputState complete_output(const Checkpoint& checkpoint, bool is_host_leaving, bool is_commit,
                              const std::function<std::optional<StorageHost>()>& wait_for_writes);
  // Collective: returns once every directory has the file, and whether that is a checkpoint or a snapshot.
  CheckpointKind write_final_checkpoint(const Checkpoint& checkpoint, bool is_output_saved);

  // A periodic checkpoint advances with the signals of the batches. It needs a pause, for evaluate_checkpoint(), only
  // if some node lacks what the latest plan has assigned to it.
  [[nodiscard]] std::uint64_t get_signals(bool may_request_checkpoint);
  SignalActions on_signals(std::uint64_t total);
  void start_checkpoint(Checkpoint checkpoint);
  // Collective. Returns false if no checkpoint was waiting for it.
  bool evaluate_checkpoint();

 private:
  // Each phase with work ends when all ranks have signalled that their part of it is complete.
  enum class Phase : std::uint8_t {
    kIdle,
    kRequested,
    kSyncingOutput,
    kSendingCopies,
    kSyncingCopies,
    kCheckingPlan,
    kAwaitingPause,
    kWritingCheckpoint
  };

  [[nodiscard]] std::uint64_t get_phase_unit() const noexcept {
    return completed_phase_count_ % 2 == 0 ? kEvenPhaseRank : kOddPhaseRank;
  }
  [[nodiscard]] bool is_own_work_complete();
  void start_write(bool is_output_saved);
  // Only the commit writes the checkpoint of the last step.
  [[nodiscard]] CheckpointKind choose_kind(std::uint64_t step, bool is_output_saved) const noexcept {
    return is_output_saved && step < step_count_ ? CheckpointKind::kSaved : CheckpointKind::kSnapshot;
  }
  [[nodiscard]] std::function<void()> make_write_task(const Checkpoint& checkpoint, CheckpointKind kind,
                                                      bool is_final) const;

  CollectiveIo io_;
  std::shared_ptr<RankFiles> files_;
  Replicator& replicator_;
  std::chrono::nanoseconds interval_;
  std::uint64_t step_count_;
  // Of the latest checkpoint, and of the latest that was completed. The interval includes the time that one takes, so
  // a power loss repeats at most the steps of one interval and one checkpoint, or of two checkpoints.
  std::chrono::steady_clock::time_point request_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point completed_request_time_ = request_time_;
  bool is_writer_ = false;

  Phase phase_ = Phase::kIdle;
  std::uint64_t completed_phase_count_ = 0;
  IoThread::Ticket phase_ticket_ = 0;
  bool is_plan_fulfilled_ = false;  // In kCheckingPlan.
  Checkpoint pending_checkpoint_;
  CheckpointKind pending_kind_ = CheckpointKind::kSaved;
};

}  // namespace rankscan::storage
