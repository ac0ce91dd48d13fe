// With local disks, the last of consecutive ranks on a disk logs the state from which it starts each step. If the next
// disk is lost, its ranks recompute their output from that state, and no other rank repeats anything. The job's last
// rank logs the carry instead, which is the state of rank 0.
//
// The log has the format of a part file. A step's entry is the state and then, in a key step or if the parameters have
// changed, the carry from which the parameters follow.
#pragma once

#include "loop/storage/output_queue.hpp"

namespace rankscan::storage {

// The latest step, up to `step`, whose entry always has the carry.
[[nodiscard]] constexpr std::uint64_t get_key_step(std::uint64_t step) noexcept { return step / 64 * 64; }

class StateLog {
 public:
  // The log serves rank_count ranks, whose output is taken to be like this rank's.
  StateLog(OutputQueue queue, std::uint64_t rank_count, bool is_last_rank)
      : queue_(std::move(queue)), rank_count_(rank_count), is_last_rank_(is_last_rank) {}

  [[nodiscard]] OutputQueue& get_queue() noexcept { return queue_; }

  // Logs the next step. Ends the log for good once it is too large for output_bytes, this rank's output so far.
  void log_step(std::span<const std::byte> state, std::span<const std::byte> carry, bool has_new_parameters,
                std::uint64_t output_bytes);

 private:
  OutputQueue queue_;
  std::uint64_t rank_count_;
  bool is_last_rank_;
};

}  // namespace rankscan::storage
