// Collects a rank's output in blocks on the stepping thread, which fills one block while the I/O thread writes another.
#pragma once

#include <chrono>
#include <deque>
#include <memory>
#include <vector>

#include "loop/storage/io_thread.hpp"
#include "loop/storage/part_set.hpp"

namespace rankscan::storage {

// OutputStore documents the methods that it forwards.
class OutputQueue {
 public:
  // When the disk is behind, the stepping thread waits for at most max_blocking_time between two poll_congestion().
  // After that the queue grows.
  OutputQueue(IoThread& io_thread, std::shared_ptr<PartSet> parts, std::chrono::nanoseconds max_blocking_time);

  // The steps whose output is discarded, because it is stored already.
  void set_stored_steps(StepSet steps) { stored_steps_ = std::move(steps); }
  void begin_steps(std::uint64_t first_step);
  [[nodiscard]] bool needs_output(std::uint64_t step) const noexcept {
    return !stored_steps_.contains({step, step + 1});
  }
  [[nodiscard]] std::span<std::byte> append(std::size_t byte_count);
  void end_step();

  [[nodiscard]] std::uint64_t get_next_step() const noexcept { return current_block_->get_steps().end; }
  [[nodiscard]] std::uint64_t get_appended_bytes() const noexcept { return appended_bytes_; }

  // Passes the steps that have ended to the I/O thread, without waiting.
  void submit_steps();
  // Submits an old block. Returns true if the disk is still behind after the blocking time was used up.
  // It is the only method that throws the disk's failure, which inside `apply` would count as the program's.
  [[nodiscard]] bool poll_congestion();
  // Returns false if a submitted block is still unwritten after `timeout`.
  bool wait_for_writes(std::chrono::nanoseconds timeout);

 private:
  using Clock = std::chrono::steady_clock;
  using Block = std::shared_ptr<BlockBuffer>;

  struct SubmittedBlock {
    Block block;
    IoThread::Ticket ticket = 0;
  };

  void submit_full_block();

  IoThread& io_thread_;
  std::shared_ptr<PartSet> parts_;
  std::chrono::nanoseconds max_blocking_time_;
  std::chrono::nanoseconds remaining_blocking_time_;
  bool is_congested_ = false;
  StepSet stored_steps_;
  std::uint64_t appended_bytes_ = 0;

  // A block moves through these in order. The current block ends at the step that end_step() will end.
  std::vector<Block> free_blocks_;
  Block current_block_;
  Clock::time_point block_start_time_;
  std::deque<SubmittedBlock> submitted_blocks_;
};

}  // namespace rankscan::storage
