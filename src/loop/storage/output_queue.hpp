// Collects a rank's output in blocks on the stepping thread, and passes the committed ones to the I/O thread.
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
  OutputQueue(IoThread& io_thread, std::shared_ptr<PartSet> parts, std::chrono::nanoseconds max_blocking_time);

  // The steps whose output is discarded, because it is stored already.
  void set_stored_steps(StepSet steps) { stored_steps_ = std::move(steps); }
  void begin_steps(std::uint64_t first_step);
  [[nodiscard]] bool needs_output(std::uint64_t step) const noexcept {
    return !stored_steps_.contains({step, step + 1});
  }
  [[nodiscard]] std::span<std::byte> append(std::size_t byte_count);
  void end_step();
  void commit_steps(std::uint64_t end_step);

  [[nodiscard]] std::uint64_t get_next_step() const noexcept { return current_block_->get_steps().end; }
  [[nodiscard]] std::uint64_t get_appended_bytes() const noexcept { return appended_bytes_; }

  // Submits all committed steps.
  void flush_committed_steps();
  // Submits all committed steps, and discards the others.
  void end_steps();

  // True if the blocking time since the previous call did not suffice, so that the queue exceeds its limit.
  [[nodiscard]] bool poll_congestion();
  // Returns false if the queue is still full after `timeout`.
  bool wait_for_capacity(std::chrono::nanoseconds timeout);

 private:
  using Clock = std::chrono::steady_clock;
  using Block = std::shared_ptr<BlockBuffer>;

  struct SubmittedBlock {
    Block block;
    IoThread::Ticket ticket = 0;
  };

  Block acquire_block(std::uint64_t first_step);
  // Moves the open extent to a new current block.
  void seal_block();
  void submit_committed_blocks();
  void submit_block(Block block);

  IoThread& io_thread_;
  std::shared_ptr<PartSet> parts_;
  std::chrono::nanoseconds max_blocking_time_;
  std::chrono::nanoseconds remaining_blocking_time_;
  bool is_congested_ = false;
  StepSet stored_steps_;
  std::uint64_t committed_step_count_ = 0;
  std::uint64_t appended_bytes_ = 0;

  // A block moves through these in order. The current block ends at the step that end_step() will end.
  std::vector<Block> free_blocks_;
  Block current_block_;
  Clock::time_point block_start_time_;
  std::deque<Block> sealed_blocks_;
  std::deque<SubmittedBlock> submitted_blocks_;
};

}  // namespace rankscan::storage
