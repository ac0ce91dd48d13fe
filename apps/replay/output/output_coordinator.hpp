// The collective side of the output: opening, checkpoints and flow control. Ranks exchange signals through a counter
// of the scanned vector, so a checkpoint adds no call and no step waits for an fsync.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "rankscan/communicator.hpp"
#include "replay/config.hpp"
#include "replay/output/output_writer.hpp"

namespace rankscan::replay {

// A checkpoint has two phases, each of which ends when no rank signals that it is busy: all ranks make their records
// durable, then each host's leader writes the checkpoint file.
class OutputCoordinator {
 public:
  OutputCoordinator(Communicator& communicator, const ReplayConfig& config, const RunIdentity& identity);

  [[nodiscard]] OutputWriter& get_writer() noexcept { return writer_; }

  // Collective, at the start and after each recovery. Returns the number of steps whose output every rank has.
  std::uint64_t open(bool is_host_leader);

  // This rank's contribution to the signal counter of a step. A checkpoint starts only if all ranks have a snapshot.
  [[nodiscard]] std::int64_t get_signals(bool has_snapshot) const;
  // Takes the counter's total. All steps before `committed` are committed. Returns a snapshot that just became saved.
  const Snapshot* on_signals(std::int64_t total, const Snapshot& committed);

  [[nodiscard]] static bool is_pause_requested(std::int64_t total) noexcept;
  // Collective: returns once no rank's writer is congested.
  void wait_for_writers();

  // Collective: returns once all records and the checkpoint of `result` are durable on every host.
  void finish(const Snapshot& result);

 private:
  enum class Phase : std::uint8_t { kIdle, kSyncingRecords, kWritingCheckpoint };

  void start_checkpoint(const Snapshot& snapshot);
  void wait_for_completion();

  Communicator& communicator_;
  std::chrono::nanoseconds checkpoint_interval_;
  // A process that joins a running job continues that job's output, with or without --resume.
  bool is_rejoining_;
  bool must_be_new_;
  bool is_host_leader_ = false;
  Phase phase_ = Phase::kIdle;
  std::chrono::steady_clock::time_point checkpoint_time_ = std::chrono::steady_clock::now();
  Snapshot pending_;
  OutputWriter writer_;
};

}  // namespace rankscan::replay
