#include "storage/output_queue.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::storage {
namespace {

constexpr std::size_t kBlockCapacityBytes = std::size_t{512} << 10U;
// A killed rank loses its current block, and the job repeats those steps. A small block is mostly padding, so it waits
// longer.
constexpr std::chrono::milliseconds kMaxBlockAge{200};
constexpr std::chrono::milliseconds kMaxSmallBlockAge{800};
constexpr std::size_t kSmallBlockBytes = std::size_t{16} << 10U;

}  // namespace

OutputQueue::OutputQueue(IoThread& io_thread, std::shared_ptr<PartWriter> parts, std::uint32_t partition,
                         std::uint32_t partition_count, std::chrono::nanoseconds max_blocking_time)
    : io_thread_(io_thread),
      parts_(std::move(parts)),
      partition_(partition),
      partition_count_(partition_count),
      max_blocking_time_(max_blocking_time),
      remaining_blocking_time_(max_blocking_time),
      turn_blocking_time_(max_blocking_time),
      current_block_(std::make_shared<BlockBuffer>(kBlockCapacityBytes)) {}

void OutputQueue::begin_steps(std::uint64_t first_step) {
  close_block();
  current_block_->reset(first_step);
  block_start_time_ = Clock::now();
}

[[gnu::hot]] std::span<std::byte> OutputQueue::append(std::size_t byte_count) {
  if (!current_block_->has_capacity_for(byte_count)) [[unlikely]] {
    close_full_block();
  }
  return current_block_->extend_extent(byte_count);
}

[[gnu::hot]] void OutputQueue::end_step() {
  const std::uint64_t step = get_next_step();
  if (needs_output(step)) {
    if (!current_block_->has_capacity_for(0)) close_full_block();
    current_block_->close_extent();
  } else {
    close_block();
    current_block_->reset(step + 1);
  }
}

[[gnu::hot]] void OutputQueue::set_verified_step_count(std::uint64_t step_count) {
  verified_step_count_ = step_count;
  submit_verified_blocks();
}

void OutputQueue::discard_unverified_steps() {
  submit_steps();
  unverified_blocks_.clear();
  verified_step_count_ = UINT64_MAX;
}

void OutputQueue::set_host_rank_count(std::uint32_t rank_count) noexcept {
  turn_blocking_time_ = max_blocking_time_ / std::max(rank_count / 2, 1U);
}

[[gnu::hot]] bool OutputQueue::poll_congestion() {
  remaining_blocking_time_ = max_blocking_time_;
  if (holds_unverified_steps() && !submitted_blocks_.empty()) {
    // A batch's blocks are submitted together. The disk has one batch's time for all but the last of them.
    is_congested_ = !io_thread_.try_wait_for_task(due_ticket_, turn_blocking_time_);
    if (submitted_blocks_.size() > 1) due_ticket_ = submitted_blocks_[submitted_blocks_.size() - 2].ticket;
  }
  if (!wait_for_writes({})) {
    io_thread_.throw_if_failed();
    return is_congested_;
  }
  is_congested_ = false;
  const bool is_small = current_block_->get_encoded_bytes() < kSmallBlockBytes;
  if (Clock::now() - block_start_time_ >= (is_small ? kMaxSmallBlockAge : kMaxBlockAge)) close_block();
  return false;
}

bool OutputQueue::wait_for_writes(std::chrono::nanoseconds timeout) {
  if (!submitted_blocks_.empty()) io_thread_.try_wait_for_task(submitted_blocks_.back().ticket, timeout);
  while (!submitted_blocks_.empty() && io_thread_.try_wait_for_task(submitted_blocks_.front().ticket, {})) {
    free_blocks_.push_back(std::move(submitted_blocks_.front().block));
    submitted_blocks_.pop_front();
  }
  return submitted_blocks_.empty();
}

OutputQueue::Block OutputQueue::take_free_block() {
  wait_for_writes({});
  if (free_blocks_.empty()) return std::make_shared<BlockBuffer>(kBlockCapacityBytes);
  Block block = std::move(free_blocks_.back());
  free_blocks_.pop_back();
  return block;
}

void OutputQueue::close_full_block() {
  if (current_block_->get_steps().is_empty()) return;
  if (!holds_unverified_steps()) {
    const Clock::time_point start_time = Clock::now();
    is_congested_ = !wait_for_writes(remaining_blocking_time_);
    remaining_blocking_time_ -= Clock::now() - start_time;
  }
  close_block();
}

void OutputQueue::close_block() {
  if (current_block_->get_steps().is_empty()) return;
  const Block& block = unverified_blocks_.emplace_back(std::exchange(current_block_, take_free_block()));
  // The open extent moves to the next block.
  const std::span<const std::byte> open_extent = block->get_open_extent();
  current_block_->reset(block->get_steps().end);
  std::ranges::copy(open_extent, current_block_->extend_extent(open_extent.size()).begin());
  block_start_time_ = Clock::now();
  submit_verified_blocks();
}

void OutputQueue::submit_block(Block block) {
  const IoThread::Ticket ticket =
      io_thread_.submit_task([parts = parts_, block, partition = partition_, count = partition_count_] {
        parts->append_block(*block, partition, count);
      });
  submitted_blocks_.push_back({std::move(block), ticket});
}

void OutputQueue::submit_verified_blocks() {
  while (!unverified_blocks_.empty() && unverified_blocks_.front()->get_steps().end <= verified_step_count_) {
    submit_block(std::move(unverified_blocks_.front()));
    unverified_blocks_.pop_front();
  }
}

void OutputQueue::submit_steps() {
  close_block();
  if (unverified_blocks_.empty() || unverified_blocks_.front()->get_steps().begin >= verified_step_count_) return;
  Block block = std::exchange(unverified_blocks_.front(), take_free_block());
  block->split_at(verified_step_count_, *unverified_blocks_.front());
  submit_block(std::move(block));
}

}  // namespace rankscan::storage
