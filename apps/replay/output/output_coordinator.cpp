#include "replay/output/output_coordinator.hpp"

#include "replay/collectives.hpp"

namespace rankscan::replay {
namespace {

// Bit fields of the signal counter. Only rank 0 requests a checkpoint; the other two count ranks.
constexpr std::int64_t kCheckpointRequest = 1;
constexpr std::int64_t kBusyRank = 2;
constexpr std::int64_t kCongestedRank = std::int64_t{1} << 32U;

}  // namespace

OutputCoordinator::OutputCoordinator(Communicator& communicator, const ReplayConfig& config,
                                     const RunIdentity& identity)
    : communicator_(communicator),
      checkpoint_interval_(config.checkpoint_interval_ns),
      is_rejoining_(communicator.get_recovery_count() > 0),
      must_be_new_(!config.is_resumed && !is_rejoining_),
      writer_(config.output_directory, identity, communicator.rank()) {}

std::uint64_t OutputCoordinator::open(bool is_host_leader) {
  is_host_leader_ = is_host_leader;
  phase_ = Phase::kIdle;
  // No rank creates a file before all ranks have accepted the directory. Once a recovery has happened, files of this
  // run can exist, and the inspection still refuses those of any other run.
  const bool must_be_new = must_be_new_ && communicator_.get_recovery_count() == 0;
  writer_.start_inspection(must_be_new);
  wait_for_completion();
  writer_.start_opening(is_rejoining_, must_be_new);
  wait_for_completion();
  return reduce_minimum(communicator_, writer_.get_step_count());
}

std::int64_t OutputCoordinator::get_signals(bool has_snapshot) const {
  const bool is_due = has_snapshot && communicator_.rank() == 0 && phase_ == Phase::kIdle &&
                      std::chrono::steady_clock::now() - checkpoint_time_ >= checkpoint_interval_;
  return (is_due ? kCheckpointRequest : 0) + (writer_.is_complete() ? 0 : kBusyRank) +
         (writer_.is_congested() ? kCongestedRank : 0);
}

const Snapshot* OutputCoordinator::on_signals(std::int64_t total, const Snapshot& committed) {
  if (total % kCongestedRank >= kBusyRank) {
    return nullptr;
  }
  switch (phase_) {
    case Phase::kIdle:
      if ((total & kCheckpointRequest) != 0) {
        pending_ = committed;
        writer_.start_sync(false);
        phase_ = Phase::kSyncingRecords;
      }
      return nullptr;
    case Phase::kSyncingRecords:
      start_checkpoint(pending_);
      phase_ = Phase::kWritingCheckpoint;
      return nullptr;
    case Phase::kWritingCheckpoint:
      checkpoint_time_ = std::chrono::steady_clock::now();
      phase_ = Phase::kIdle;
      return &pending_;
  }
  return nullptr;
}

bool OutputCoordinator::is_pause_requested(std::int64_t total) noexcept { return total >= kCongestedRank; }

void OutputCoordinator::wait_for_writers() {
  wait_until_all(communicator_, [&] { return !writer_.is_congested(); });
}

void OutputCoordinator::finish(const Snapshot& result) {
  writer_.start_sync(true);
  wait_for_completion();
  start_checkpoint(result);
  wait_for_completion();
}

void OutputCoordinator::start_checkpoint(const Snapshot& snapshot) {
  if (is_host_leader_) {
    writer_.start_checkpoint(snapshot, communicator_.get_host_index());
  }
}

void OutputCoordinator::wait_for_completion() {
  wait_until_all(communicator_, [&] { return writer_.is_complete(); });
}

}  // namespace rankscan::replay
