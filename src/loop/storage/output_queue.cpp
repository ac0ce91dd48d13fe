#include "loop/storage/output_queue.hpp"

#include <algorithm>
#include <utility>

namespace rankscan::storage {
namespace {

constexpr std::size_t kBlockCapacityBytes = std::size_t{512} << 10U;
// A killed rank loses its current block, and the job repeats those steps. A small block is mostly padding, so it waits
// longer.
constexpr std::chrono::milliseconds kMaxBlockAge{200};
constexpr std::chrono::milliseconds kMaxSmallBlockAge{800};
constexpr std::size_t kSmallBlockBytes = std::size_t{16} << 10U;

}  // namespace

OutputQueue::OutputQueue(IoThread& io_thread, std::shared_ptr<PartSet> parts,
                         std::chrono::nanoseconds max_blocking_time)
    : io_thread_(io_thread),
      parts_(std::move(parts)),
      max_blocking_time_(max_blocking_time),
      remaining_blocking_time_(max_blocking_time),
      current_block_(std::make_shared<BlockBuffer>(kBlockCapacityBytes)) {}

void OutputQueue::begin_steps(std::uint64_t first_step) {
  submit_steps();
  current_block_->reset(first_step);
  block_start_time_ = Clock::now();
}

[[gnu::hot]] std::span<std::byte> OutputQueue::append(std::size_t byte_count) {
  if (!current_block_->has_capacity_for(byte_count)) [[unlikely]] {
    submit_full_block();
  }
  appended_bytes_ += byte_count;
  return current_block_->extend_extent(byte_count);
}

[[gnu::hot]] void OutputQueue::end_step() {
  const std::uint64_t step = get_next_step();
  if (needs_output(step)) {
    if (!current_block_->has_capacity_for(0)) submit_full_block();
    current_block_->close_extent();
  } else {
    submit_steps();
    current_block_->reset(step + 1);
  }
}

[[gnu::hot]] bool OutputQueue::poll_congestion() {
  remaining_blocking_time_ = max_blocking_time_;
  if (!wait_for_writes({})) {
    io_thread_.throw_if_failed();
    return is_congested_;
  }
  is_congested_ = false;
  const bool is_small = current_block_->get_encoded_bytes() < kSmallBlockBytes;
  if (Clock::now() - block_start_time_ >= (is_small ? kMaxSmallBlockAge : kMaxBlockAge)) submit_steps();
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

void OutputQueue::submit_full_block() {
  if (current_block_->get_steps().is_empty()) return;
  const Clock::time_point start_time = Clock::now();
  is_congested_ = !wait_for_writes(remaining_blocking_time_);
  remaining_blocking_time_ -= Clock::now() - start_time;
  submit_steps();
}

void OutputQueue::submit_steps() {
  if (current_block_->get_steps().is_empty()) return;
  wait_for_writes({});
  if (free_blocks_.empty()) free_blocks_.push_back(std::make_shared<BlockBuffer>(kBlockCapacityBytes));
  const Block block = std::exchange(current_block_, std::move(free_blocks_.back()));
  free_blocks_.pop_back();
  // The open extent moves to the next block.
  const std::span<const std::byte> open_extent = block->get_open_extent();
  current_block_->reset(block->get_steps().end);
  std::ranges::copy(open_extent, current_block_->extend_extent(open_extent.size()).begin());
  block_start_time_ = Clock::now();
  submitted_blocks_.push_back(
      {block, io_thread_.submit_task([parts = parts_, block] { parts->append_block(*block); })});
}

}  // namespace rankscan::storage
