// Collects a rank's output on the stepping thread, which fills one block of each of its partitions while the I/O thread
// writes others.
#pragma once

#include <chrono>
#include <deque>
#include <memory>
#include <vector>

#include "storage/format/part_writer.hpp"
#include "storage/io/io_thread.hpp"
#include "storage/partition_map.hpp"

namespace rankscan::storage {

// OutputStore documents the methods that it forwards.
class OutputQueue {
 public:
  // The disk is behind if a few MiB wait for it. The stepping thread then waits for at most max_blocking_time between
  // two poll_congestion(). After that the queue grows.
  OutputQueue(IoThread& io_thread, std::shared_ptr<PartWriter> parts, const PartitionMap& map, std::uint32_t rank,
              std::chrono::nanoseconds max_blocking_time);

  // The steps whose output is discarded, because it is stored already.
  void set_stored_steps(StepSet steps, std::size_t index = 0) { partitions_[index].stored_steps = std::move(steps); }
  void begin_steps(std::uint64_t first_step);
  [[nodiscard]] bool needs_output(std::uint64_t step, std::size_t index = 0) const noexcept {
    return !partitions_[index].stored_steps.contains({step, step + 1});
  }
  [[nodiscard]] std::span<std::byte> append(std::size_t byte_count, std::size_t index = 0, bool is_input = false);
  void end_step();
  void set_verified_step_count(std::uint64_t step_count);
  // Submits the verified steps and discards the others. All later steps are verified, until the next count is set.
  void discard_unverified_steps();
  // The waits of ranks that take turns on a core add up, so with unverified steps each gets a share of the blocking
  // time.
  void set_host_rank_count(std::uint32_t rank_count) noexcept;

  [[nodiscard]] std::uint64_t get_next_step() const noexcept { return next_step_; }
  [[nodiscard]] std::uint64_t get_verified_step_count() const noexcept { return verified_step_count_; }

  // Passes the verified steps that have ended to the I/O thread, without waiting.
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
    std::size_t byte_count = 0;
    IoThread::Ticket ticket = 0;
  };

  // A block moves from current_block to unverified_blocks, submitted_blocks_ and free_blocks_.
  struct Partition {
    Block current_block;  // It ends at next_step_.
    StepSet stored_steps;
    Clock::time_point block_start_time;
    std::vector<Block> unverified_blocks;
  };

  [[nodiscard]] bool holds_unverified_steps() const noexcept { return verified_step_count_ != UINT64_MAX; }
  // Returns false if the disk is behind, and has not completed `ticket` after `timeout`.
  bool wait_for_queue(IoThread::Ticket ticket, std::chrono::nanoseconds timeout);
  Block take_free_block();
  void close_full_block(Partition& partition);
  void close_block(Partition& partition);
  void submit_block(const Partition& partition, Block block);
  void submit_verified_blocks(Partition& partition);

  IoThread& io_thread_;
  std::shared_ptr<PartWriter> parts_;
  std::uint32_t first_partition_;
  std::uint32_t partition_count_;
  std::size_t block_capacity_bytes_;
  std::size_t max_queued_bytes_;
  std::size_t queued_bytes_ = 0;  // Of submitted_blocks_.
  std::chrono::nanoseconds max_blocking_time_;
  std::chrono::nanoseconds remaining_blocking_time_;
  std::chrono::nanoseconds turn_blocking_time_;
  bool is_congested_ = false;
  std::uint64_t verified_step_count_ = UINT64_MAX;
  IoThread::Ticket due_ticket_ =
      0;  // With unverified steps: the disk is behind unless this is complete at the next poll.
  IoThread::Ticket polled_ticket_ = 0;  // The latest block that was pending at a poll.
  std::uint64_t next_step_ = 0;
  std::vector<Partition> partitions_;
  std::vector<Block> free_blocks_;
  std::deque<SubmittedBlock> submitted_blocks_;
};

}  // namespace rankscan::storage
