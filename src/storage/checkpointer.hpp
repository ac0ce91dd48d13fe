// Loads and saves a job's checkpoints. A checkpoint is written only after every rank has synchronised the output before
// its step, and is saved once every directory has it. If some of that output is missing, a snapshot is written instead.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "storage/collective_io.hpp"
#include "storage/rank_files.hpp"
#include "storage/storage_signals.hpp"

namespace rankscan::storage {

// OutputStore documents the methods that it forwards. The output before a checkpoint must have been submitted.
class Checkpointer {
 public:
  Checkpointer(const CollectiveIo& io, std::shared_ptr<RankFiles> files, std::chrono::nanoseconds interval)
      : io_(io), files_(std::move(files)), interval_(interval) {}

  // Abandons the checkpoint in progress. One rank of each directory is its writer.
  void begin_epoch(bool is_writer) noexcept;
  [[nodiscard]] bool is_writer() const noexcept { return is_writer_; }

  std::optional<Checkpoint> load_checkpoint(std::uint64_t max_step);
  // Collective: synchronises the output of all ranks. If other ranks delay that during a stop, each writer that has
  // finished stores `checkpoint` as a snapshot, which claims no output, so that a resume need not repeat the steps.
  void wait_for_durable_output(const Checkpoint& checkpoint);
  // Collective: returns once every directory has the file. It supersedes the checkpoint in progress. The output before
  // it must be durable.
  void save_checkpoint(Checkpoint checkpoint, CheckpointKind kind);

  // A periodic checkpoint advances with the signals of the batches, and delays no step.
  [[nodiscard]] std::uint64_t get_signals(bool may_request_checkpoint);
  SignalActions on_signals(std::uint64_t total);
  void start_checkpoint(Checkpoint checkpoint);

 private:
  // Each phase ends when all ranks have signalled that their part of it is complete.
  enum class Phase : std::uint8_t { kIdle, kRequested, kSyncingOutput, kWritingCheckpoint };

  [[nodiscard]] std::function<void()> make_write_task(Checkpoint checkpoint, CheckpointKind kind, bool may_exist) const;

  CollectiveIo io_;
  std::shared_ptr<RankFiles> files_;
  std::chrono::nanoseconds interval_;
  std::chrono::steady_clock::time_point saved_time_ = std::chrono::steady_clock::now();
  bool is_writer_ = false;
  Phase phase_ = Phase::kIdle;
  IoThread::Ticket phase_ticket_ = 0;
  Checkpoint pending_checkpoint_;
  std::shared_ptr<bool> is_output_complete_;  // The result of the task of kSyncingOutput.
  CheckpointKind pending_kind_ = CheckpointKind::kSaved;
};

}  // namespace rankscan::storage
