#include "loop/storage/output_queue.hpp"

#include <algorithm>
#include <utility>

namespace rankscan::storage {
namespace {

constexpr std::size_t kBlockCapacityBytes = std::size_t{256} << 10U;
constexpr std::size_t kMaxSubmittedBlockCount = 3;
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
  end_steps();
  current_block_->reset(first_step);
  committed_step_count_ = first_step;
  block_start_time_ = Clock::now();
}

[[gnu::hot]] std::span<std::byte> OutputQueue::append(std::size_t byte_count) {
  if (!current_block_->has_capacity_for(byte_count)) [[unlikely]] {
    seal_block();
  }
  appended_bytes_ += byte_count;
  return current_block_->extend_extent(byte_count);
}

[[gnu::hot]] void OutputQueue::end_step() {
  const std::uint64_t step = current_block_->get_steps().end;
  if (needs_output(step)) {
    if (!current_block_->has_capacity_for(0)) seal_block();
    current_block_->close_extent();
  } else {
    current_block_->truncate_steps(step);
    seal_block();
    current_block_->reset(step + 1);
  }
}

[[gnu::hot]] void OutputQueue::commit_steps(std::uint64_t end_step) {
  committed_step_count_ = std::max(committed_step_count_, end_step);
  submit_committed_blocks();
  const bool is_small = current_block_->get_encoded_bytes() < kSmallBlockBytes;
  if (Clock::now() - block_start_time_ >= (is_small ? kMaxSmallBlockAge : kMaxBlockAge)) seal_block();
}

void OutputQueue::flush_committed_steps() {
  seal_block();
  submit_committed_blocks();
  if (sealed_blocks_.empty() || sealed_blocks_.front()->get_steps().begin >= committed_step_count_) return;
  Block committed_block = std::exchange(sealed_blocks_.front(), acquire_block(committed_step_count_));
  committed_block->move_steps_to(*sealed_blocks_.front());
  submit_block(std::move(committed_block));
}

void OutputQueue::end_steps() {
  flush_committed_steps();
  free_blocks_.insert(free_blocks_.end(), sealed_blocks_.begin(), sealed_blocks_.end());
  sealed_blocks_.clear();
  current_block_->reset(committed_step_count_);
}

bool OutputQueue::poll_congestion() {
  remaining_blocking_time_ = max_blocking_time_;
  is_congested_ = !wait_for_capacity({}) && is_congested_;
  return is_congested_;
}

bool OutputQueue::wait_for_capacity(std::chrono::nanoseconds timeout) {
  if (submitted_blocks_.size() > kMaxSubmittedBlockCount) {
    io_thread_.wait_for_task(submitted_blocks_[submitted_blocks_.size() - kMaxSubmittedBlockCount - 1].ticket, timeout);
  }
  while (!submitted_blocks_.empty() && io_thread_.is_complete(submitted_blocks_.front().ticket)) {
    free_blocks_.push_back(std::move(submitted_blocks_.front().block));
    submitted_blocks_.pop_front();
  }
  return submitted_blocks_.size() <= kMaxSubmittedBlockCount;
}

OutputQueue::Block OutputQueue::acquire_block(std::uint64_t first_step) {
  const Clock::time_point start_time = Clock::now();
  is_congested_ = !wait_for_capacity(remaining_blocking_time_);
  remaining_blocking_time_ -= Clock::now() - start_time;
  if (free_blocks_.empty()) free_blocks_.push_back(std::make_shared<BlockBuffer>(kBlockCapacityBytes));
  Block block = std::move(free_blocks_.back());
  free_blocks_.pop_back();
  block->reset(first_step);
  return block;
}

void OutputQueue::seal_block() {
  const StepRange steps = current_block_->get_steps();
  if (steps.is_empty()) return;
  Block next_block = acquire_block(steps.end);
  current_block_->move_steps_to(*next_block);
  sealed_blocks_.push_back(std::exchange(current_block_, std::move(next_block)));
  block_start_time_ = Clock::now();
  submit_committed_blocks();
}

void OutputQueue::submit_committed_blocks() {
  while (!sealed_blocks_.empty() && sealed_blocks_.front()->get_steps().end <= committed_step_count_) {
    submit_block(std::move(sealed_blocks_.front()));
    sealed_blocks_.pop_front();
  }
}

void OutputQueue::submit_block(Block block) {
  const IoThread::Ticket ticket = io_thread_.submit_task([parts = parts_, block] { parts->append_block(*block); });
  submitted_blocks_.push_back({std::move(block), ticket});
}

}  // namespace rankscan::storage
