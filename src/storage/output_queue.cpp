#include "storage/output_queue.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "storage/uncopied_output.hpp"

namespace rankscan::storage {
namespace {

constexpr std::size_t kBlockCapacityBytes = std::size_t{512} << 10U;
constexpr std::size_t kSmallBlockBytes = kBlockAlignment / 2;
constexpr std::size_t kMinBlockCapacityBytes = std::size_t{16} << 10U;
// For each unit of the memory scale. A disk that stalls for a second or so then delays no step of a replay.
constexpr std::size_t kMaxQueuedBytes = std::size_t{2} << 20U;

// A rank with more partitions than its memory scale has smaller blocks.
std::size_t choose_block_capacity(const PartitionMap& map) {
  const std::size_t byte_count = kBlockCapacityBytes * map.get_memory_scale() / map.get_max_range_length();
  return std::max(byte_count / kBlockAlignment * kBlockAlignment, kMinBlockCapacityBytes);
}

}  // namespace

OutputQueue::OutputQueue(IoThread& io_thread, std::shared_ptr<PartWriter> parts, const PartitionMap& map,
                         std::uint32_t rank, std::chrono::nanoseconds max_blocking_time)
    : io_thread_(io_thread),
      parts_(std::move(parts)),
      first_partition_(map.get_first_partition(rank)),
      partition_count_(map.partition_count),
      block_capacity_bytes_(choose_block_capacity(map)),
      max_queued_bytes_(kMaxQueuedBytes * map.get_memory_scale()),
      max_blocking_time_(max_blocking_time),
      remaining_blocking_time_(max_blocking_time),
      turn_blocking_time_(max_blocking_time),
      partitions_(map.count_partitions(rank)) {
  for (Partition& partition : partitions_) partition.current_block = take_free_block();
}

void OutputQueue::begin_steps(std::uint64_t first_step) {
  next_step_ = first_step;
  for (Partition& partition : partitions_) {
    close_block(partition);
    partition.current_block->reset(first_step);
    partition.block_start_time = Clock::now();
  }
}

[[gnu::hot]] std::span<std::byte> OutputQueue::append(std::size_t byte_count, std::size_t index, bool is_input) {
  Partition& partition = partitions_[index];
  if (!partition.current_block->has_capacity_for(byte_count)) [[unlikely]] {
    close_full_block(partition);
  }
  return partition.current_block->extend_extent(byte_count, is_input ? byte_count : 0);
}

[[gnu::hot]] void OutputQueue::end_step() {
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    Partition& partition = partitions_[index];
    if (needs_output(next_step_, index)) {
      if (!partition.current_block->has_capacity_for(0)) close_full_block(partition);
      partition.current_block->close_extent();
    } else {
      close_block(partition);
      partition.current_block->reset(next_step_ + 1);
    }
  }
  ++next_step_;
}

[[gnu::hot]] void OutputQueue::set_verified_step_count(std::uint64_t step_count) {
  verified_step_count_ = step_count;
  for (Partition& partition : partitions_) submit_verified_blocks(partition);
}

void OutputQueue::discard_unverified_steps() {
  submit_steps();
  for (Partition& partition : partitions_) partition.unverified_blocks.clear();
  verified_step_count_ = UINT64_MAX;
}

void OutputQueue::set_host_rank_count(std::uint32_t rank_count) noexcept {
  turn_blocking_time_ = max_blocking_time_ / std::max(rank_count / 2, 1U);
}

[[gnu::hot]] bool OutputQueue::poll_congestion() {
  remaining_blocking_time_ = max_blocking_time_;
  if (holds_unverified_steps()) {
    // A batch's blocks are submitted together. The disk has one batch's time for all but the last of them.
    is_congested_ = !wait_for_queue(due_ticket_, turn_blocking_time_);
    if (submitted_blocks_.size() > 1) due_ticket_ = submitted_blocks_[submitted_blocks_.size() - 2].ticket;
  }
  if (wait_for_writes({})) is_congested_ = false;
  if (!submitted_blocks_.empty()) {
    io_thread_.throw_if_failed();
    // A slow disk gets larger blocks. One that has only just been submitted says nothing about the disk.
    const bool is_late = submitted_blocks_.front().ticket <= polled_ticket_;
    polled_ticket_ = submitted_blocks_.back().ticket;
    if (is_late || is_congested_) return is_congested_;
  }
  const Clock::time_point now = Clock::now();
  for (Partition& partition : partitions_) {
    const bool is_small = partition.current_block->get_used_bytes() < kSmallBlockBytes;
    if (now - partition.block_start_time >= (is_small ? kMaxSmallBlockAge : kMaxBlockAge)) close_block(partition);
  }
  return false;
}

bool OutputQueue::wait_for_writes(std::chrono::nanoseconds timeout) {
  if (!submitted_blocks_.empty()) io_thread_.try_wait_for_task(submitted_blocks_.back().ticket, timeout);
  while (!submitted_blocks_.empty() && io_thread_.try_wait_for_task(submitted_blocks_.front().ticket, {})) {
    queued_bytes_ -= submitted_blocks_.front().byte_count;
    free_blocks_.push_back(std::move(submitted_blocks_.front().block));
    submitted_blocks_.pop_front();
  }
  return submitted_blocks_.empty();
}

bool OutputQueue::wait_for_queue(IoThread::Ticket ticket, std::chrono::nanoseconds timeout) {
  wait_for_writes({});
  return queued_bytes_ <= max_queued_bytes_ || io_thread_.try_wait_for_task(ticket, timeout);
}

OutputQueue::Block OutputQueue::take_free_block() {
  wait_for_writes({});
  if (free_blocks_.empty()) return std::make_shared<BlockBuffer>(block_capacity_bytes_);
  Block block = std::move(free_blocks_.back());
  free_blocks_.pop_back();
  return block;
}

void OutputQueue::close_full_block(Partition& partition) {
  if (partition.current_block->get_steps().is_empty()) return;
  if (!holds_unverified_steps() && !submitted_blocks_.empty()) {
    const Clock::time_point start_time = Clock::now();
    is_congested_ = !wait_for_queue(submitted_blocks_.back().ticket, remaining_blocking_time_);
    remaining_blocking_time_ -= Clock::now() - start_time;
  }
  close_block(partition);
}

void OutputQueue::close_block(Partition& partition) {
  Block& current_block = partition.current_block;
  if (current_block->get_steps().is_empty()) return;
  const Block& block = partition.unverified_blocks.emplace_back(std::exchange(current_block, take_free_block()));
  // The open extent moves to the next block.
  const std::span<const std::byte> open_extent = block->get_open_extent();
  current_block->reset(block->get_steps().end);
  std::ranges::copy(open_extent, current_block->extend_extent(open_extent.size()).begin());
  partition.block_start_time = Clock::now();
  submit_verified_blocks(partition);
}

void OutputQueue::submit_block(const Partition& partition, Block block) {
  const auto number = static_cast<std::uint32_t>(first_partition_ + (&partition - partitions_.data()));
  const std::size_t byte_count = block->get_encoded_bytes();
  queued_bytes_ += byte_count;
  const IoThread::Ticket ticket = io_thread_.submit_task(
      [parts = parts_, block, number, count = partition_count_] { parts->append_block(*block, number, count); });
  submitted_blocks_.push_back({std::move(block), byte_count, ticket});
}

void OutputQueue::submit_verified_blocks(Partition& partition) {
  std::vector<Block>& blocks = partition.unverified_blocks;
  auto block = blocks.begin();
  for (; block != blocks.end() && (*block)->get_steps().end <= verified_step_count_; ++block) {
    submit_block(partition, std::move(*block));
  }
  blocks.erase(blocks.begin(), block);
}

void OutputQueue::submit_steps() {
  for (Partition& partition : partitions_) {
    close_block(partition);
    std::vector<Block>& blocks = partition.unverified_blocks;
    if (blocks.empty() || blocks.front()->get_steps().begin >= verified_step_count_) continue;
    Block block = std::exchange(blocks.front(), take_free_block());
    block->split_at(verified_step_count_, *blocks.front());
    submit_block(partition, std::move(block));
  }
}

}  // namespace rankscan::storage
