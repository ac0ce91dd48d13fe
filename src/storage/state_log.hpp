// With local disks, the last of consecutive ranks on a disk logs the state from which it starts each step. If the next
// disk is lost, the output of its ranks is recomputed from that state, and no other rank repeats anything. The log of
// the job's last rank serves the first disk, because that rank ends a step with the state from which rank 0 starts the
// next.
//
// The log has the format of a part file, and a step's extent is an entry of StateEncoder.
#pragma once

#include "storage/output_queue.hpp"
#include "storage/state_codec.hpp"

namespace rankscan::storage {

class StateLog {
 public:
  // The log serves rank_count ranks, whose output is taken to be like this rank's.
  StateLog(OutputQueue queue, std::uint64_t rank_count) : queue_(std::move(queue)), rank_count_(rank_count) {}

  [[nodiscard]] OutputQueue& get_queue() noexcept { return queue_; }

  // Logs the next step. Ends the log if `state` is empty, or once the log is too large for output_bytes, this
  // rank's output so far.
  void log_step(std::span<const std::byte> state, std::span<const std::byte> carry, bool has_new_parameters,
                std::uint64_t output_bytes);

 private:
  OutputQueue queue_;
  std::uint64_t rank_count_;
  StateEncoder encoder_;
};

}  // namespace rankscan::storage
