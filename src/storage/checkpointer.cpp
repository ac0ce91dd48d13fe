#include "storage/checkpointer.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::storage {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Clock::duration kMinSnapshotDelay = std::chrono::seconds(1);
// A stop has a grace period, and the job that resumes completes the copies anyway.
constexpr Clock::duration kMaxCopyTimeInStop = std::chrono::seconds(10);

}  // namespace

void Checkpointer::begin_epoch(bool is_writer) noexcept {
  RANKSCAN_ASSERT(io_.group.get_rank_count() < kOddPhaseRank);
  is_writer_ = is_writer;
  phase_ = Phase::kIdle;
  completed_phase_count_ = 0;
}

std::optional<Checkpoint> Checkpointer::load_checkpoint(std::uint64_t max_step) {
  const Checkpoint found = io_.run_task([files = files_, is_reader = is_writer_, max_step] {
    return is_reader ? files->find_latest_checkpoint(max_step).value_or(Checkpoint()) : Checkpoint();
  });
  const std::uint64_t step = io_.group.reduce_max(found.step);
  if (step == 0) return std::nullopt;
  const bool is_sender = io_.group.reduce_max(found.step == step ? io_.group.get_rank() : 0) == io_.group.get_rank();
  return Checkpoint{step, io_.group.all_gather_bytes(is_sender ? found.state : std::span<const std::byte>(), {})};
}

OutputState Checkpointer::complete_output(const Checkpoint& checkpoint, bool is_host_leaving, bool is_commit,
                                          const std::function<std::optional<StorageHost>()>& wait_for_writes) {
  phase_ = Phase::kIdle;
  const Clock::time_point start_time = Clock::now();
  const IoThread::Ticket ticket = io_.io_thread.submit_task([files = files_] { files->parts.sync_files(); });
  std::optional<Clock::time_point> sync_time;
  bool needs_snapshot = is_writer_;
  const auto poll_sync = [&](std::chrono::nanoseconds timeout) {
    if (!sync_time && io_.io_thread.wait_for_task(ticket, timeout)) sync_time = Clock::now();
    // A snapshot takes about as long as this rank's synchronisation, and can delay the checkpoint by that time.
    if (sync_time && needs_snapshot && io_.is_job_stopping() &&
        Clock::now() >= *sync_time + std::max(*sync_time - start_time, kMinSnapshotDelay)) {
      needs_snapshot = false;
      io_.io_thread.submit_task(make_write_task(checkpoint, CheckpointKind::kSnapshot, true));
    }
    return sync_time.has_value();
  };
  const auto poll_writes = [&] {
    poll_sync({});
    return wait_for_writes();
  };
  const auto should_give_up = [&](Clock::duration copy_time) {
    poll_sync({});
    return !is_commit && copy_time >= kMaxCopyTimeInStop && io_.is_job_stopping();
  };
  return replicator_.complete_copies({.end_step = checkpoint.step,
                                      .is_host_leaving = is_host_leaving && !io_.is_job_stopping(),
                                      .returns_at_gap = is_commit,
                                      .wait_for_writes = poll_writes,
                                      .wait_for_sync = [&] { return poll_sync(io_.max_blocking_time); },
                                      .take_foreign_change = [this] { return files_->parts.take_foreign_change(); },
                                      .should_give_up = should_give_up});
}

CheckpointKind Checkpointer::write_final_checkpoint(const Checkpoint& checkpoint, bool is_output_saved) {
  const CheckpointKind kind = choose_kind(checkpoint.step, is_output_saved);
  io_.run_task(make_write_task(checkpoint, kind, true));
  return kind;
}

[[gnu::hot]] std::uint64_t Checkpointer::get_signals(bool may_request_checkpoint) {
  if (phase_ == Phase::kCheckingPlan) return get_phase_unit() | (is_plan_fulfilled_ ? 0 : kPausingRank);
  if (phase_ != Phase::kIdle) return is_own_work_complete() ? get_phase_unit() : 0;
  const bool is_due =
      io_.group.get_rank() == 0 && may_request_checkpoint && Clock::now() - completed_request_time_ >= interval_;
  return is_due ? kCheckpointRequest : 0;
}

bool Checkpointer::is_own_work_complete() {
  if (phase_ == Phase::kSendingCopies || phase_ == Phase::kSyncingCopies) {
    // A completed scan stays so, although the background work continues.
    return replicator_.is_scan_complete();
  }
  return (phase_ == Phase::kSyncingOutput || phase_ == Phase::kWritingCheckpoint) &&
         io_.io_thread.is_complete(phase_ticket_);
}

[[gnu::hot]] SignalActions Checkpointer::on_signals(std::uint64_t total) {
  if (phase_ == Phase::kIdle) {
    if ((total & kCheckpointRequest) == 0) return {};
    phase_ = Phase::kRequested;
    request_time_ = Clock::now();
    return {.must_checkpoint = true};
  }
  if (extract_count(total, get_phase_unit()) != io_.group.get_rank_count()) return {};
  ++completed_phase_count_;
  if (phase_ == Phase::kSyncingOutput && replicator_.can_send()) {
    phase_ = Phase::kSendingCopies;
    replicator_.start_scan(ScanDepth::kVerify, pending_checkpoint_.step);
  } else if (phase_ == Phase::kSyncingOutput || phase_ == Phase::kSendingCopies) {
    phase_ = Phase::kSyncingCopies;
    replicator_.start_scan(ScanDepth::kSync, pending_checkpoint_.step);
  } else if (phase_ == Phase::kSyncingCopies) {
    phase_ = Phase::kCheckingPlan;
    is_plan_fulfilled_ = replicator_.is_plan_fulfilled(pending_checkpoint_.step);
  } else if (phase_ == Phase::kCheckingPlan && extract_count(total, kPausingRank) == 0) {
    start_write(true);
  } else if (phase_ == Phase::kCheckingPlan) {
    phase_ = Phase::kAwaitingPause;
    return {.must_pause = true};
  } else {
    RANKSCAN_ASSERT(phase_ == Phase::kWritingCheckpoint);
    phase_ = Phase::kIdle;
    completed_request_time_ = request_time_;
    if (pending_kind_ == CheckpointKind::kSaved) return {.saved_step = pending_checkpoint_.step};
  }
  return {};
}

void Checkpointer::start_checkpoint(Checkpoint checkpoint) {
  RANKSCAN_ASSERT(phase_ == Phase::kRequested);
  pending_checkpoint_ = is_writer_ ? std::move(checkpoint) : Checkpoint{.step = checkpoint.step};
  phase_ = Phase::kSyncingOutput;
  phase_ticket_ = io_.io_thread.submit_task([files = files_] { files->parts.sync_files(); });
}

bool Checkpointer::evaluate_checkpoint() {
  if (phase_ != Phase::kAwaitingPause) return false;
  start_write(replicator_.evaluate_checkpoint(pending_checkpoint_.step));
  return true;
}

void Checkpointer::start_write(bool is_output_saved) {
  pending_kind_ = choose_kind(pending_checkpoint_.step, is_output_saved);
  phase_ = Phase::kWritingCheckpoint;
  if (is_writer_) phase_ticket_ = io_.io_thread.submit_task(make_write_task(pending_checkpoint_, pending_kind_, false));
}

std::function<void()> Checkpointer::make_write_task(const Checkpoint& checkpoint, CheckpointKind kind,
                                                    bool is_final) const {
  if (!is_writer_) return [] {};
  return [files = files_, checkpoint, kind, is_final] { files->write_checkpoint(checkpoint, kind, is_final); };
}

}  // namespace rankscan::storage
