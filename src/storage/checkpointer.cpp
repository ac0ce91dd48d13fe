#include "storage/checkpointer.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::storage {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Clock::duration kMinSnapshotDelay = std::chrono::seconds(1);

}  // namespace

void Checkpointer::begin_epoch(bool is_writer) noexcept {
  RANKSCAN_ASSERT(io_.group.get_rank_count() < kCheckpointedRank);
  is_writer_ = is_writer;
  phase_ = Phase::kIdle;
}

std::optional<Checkpoint> Checkpointer::load_checkpoint(std::uint64_t max_step) {
  const Checkpoint found = io_.run_task([files = files_, is_reader = is_writer_, max_step] {
    if (!is_reader) return Checkpoint();
    return find_checkpoint(files->directory, files->manifest.run_id, max_step, CheckpointKind::kSnapshot)
        .checkpoint.value_or(Checkpoint());
  });
  const std::uint64_t step = io_.group.reduce_max(found.step);
  if (step == 0) return std::nullopt;
  const bool is_sender = io_.group.reduce_max(found.step == step ? io_.group.get_rank() : 0) == io_.group.get_rank();
  return Checkpoint{step, io_.group.all_gather_bytes(is_sender ? found.state : std::span<const std::byte>())};
}

void Checkpointer::wait_for_durable_output(const Checkpoint& checkpoint) {
  const Clock::time_point start_time = Clock::now();
  const IoThread::Ticket ticket = io_.io_thread.submit_task([files = files_] { files->sync_files(); });
  Clock::time_point snapshot_time = Clock::time_point::max();
  bool needs_snapshot = is_writer_;
  bool is_durable = false;
  do {
    is_durable = io_.io_thread.wait_for_task(ticket, io_.max_blocking_time);
    const Clock::time_point now = Clock::now();
    // A snapshot takes about as long as this rank's synchronisation, and can delay the checkpoint by that time.
    if (is_durable) snapshot_time = std::min(snapshot_time, now + std::max(now - start_time, kMinSnapshotDelay));
    if (needs_snapshot && now >= snapshot_time && io_.is_job_stopping()) {
      needs_snapshot = false;
      io_.io_thread.submit_task(make_write_task(checkpoint, CheckpointKind::kSnapshot, true));
    }
  } while (io_.group.reduce_max(is_durable ? 0 : 1) != 0);
}

void Checkpointer::save_checkpoint(Checkpoint checkpoint, CheckpointKind kind) {
  phase_ = Phase::kIdle;
  io_.run_task(make_write_task(std::move(checkpoint), kind, true));
}

[[gnu::hot]] std::uint64_t Checkpointer::get_signals(bool may_request_checkpoint) {
  if (phase_ == Phase::kIdle) {
    const bool is_due = is_writer_ && io_.group.get_rank() == 0 && may_request_checkpoint &&
                        std::chrono::steady_clock::now() - saved_time_ >= interval_;
    return is_due ? kCheckpointRequest : 0;
  }
  if (phase_ == Phase::kRequested || !io_.io_thread.is_complete(phase_ticket_)) return 0;
  if (phase_ == Phase::kWritingCheckpoint) return kCheckpointedRank;
  return *is_output_complete_ ? kSyncedRank : kSyncedRank + kCheckpointedRank;
}

[[gnu::hot]] SignalActions Checkpointer::on_signals(std::uint64_t total) {
  SignalActions actions;
  if (phase_ == Phase::kIdle && (total & kCheckpointRequest) != 0) {
    phase_ = Phase::kRequested;
    actions.must_checkpoint = true;
  } else if (phase_ == Phase::kSyncingOutput && extract_count(total, kSyncedRank) == io_.group.get_rank_count()) {
    phase_ = Phase::kWritingCheckpoint;
    pending_kind_ = extract_count(total, kCheckpointedRank) == 0 ? CheckpointKind::kSaved : CheckpointKind::kSnapshot;
    if (is_writer_)
      phase_ticket_ = io_.io_thread.submit_task(make_write_task(pending_checkpoint_, pending_kind_, false));
  } else if (phase_ == Phase::kWritingCheckpoint && extract_count(total, kSyncedRank) == 0 &&
             extract_count(total, kCheckpointedRank) == io_.group.get_rank_count()) {
    phase_ = Phase::kIdle;
    saved_time_ = std::chrono::steady_clock::now();
    if (pending_kind_ == CheckpointKind::kSaved) actions.saved_step = pending_checkpoint_.step;
  }
  return actions;
}

void Checkpointer::start_checkpoint(Checkpoint checkpoint) {
  RANKSCAN_ASSERT(phase_ == Phase::kRequested);
  pending_checkpoint_ = is_writer_ ? std::move(checkpoint) : Checkpoint{.step = checkpoint.step};
  phase_ = Phase::kSyncingOutput;
  is_output_complete_ = std::make_shared<bool>();
  phase_ticket_ = io_.io_thread.submit_task([files = files_, is_complete = is_output_complete_] {
    files->sync_files();
    *is_complete = files->is_output_complete();
  });
}

std::function<void()> Checkpointer::make_write_task(Checkpoint checkpoint, CheckpointKind kind, bool may_exist) const {
  if (!is_writer_) return [] {};
  return [files = files_, checkpoint = std::move(checkpoint), kind, may_exist] {
    // The job may end after this checkpoint, so it checks what the device holds.
    if (may_exist) files->directory.flush_file(kManifestName);
    files->check_manifest();
    std::optional<CheckpointWriter>& writer =
        kind == CheckpointKind::kSaved ? files->checkpoint_writer : files->snapshot_writer;
    RANKSCAN_ASSERT(writer.has_value());
    may_exist ? writer->ensure_checkpoint(checkpoint) : writer->write_checkpoint(checkpoint);
  };
}

}  // namespace rankscan::storage
