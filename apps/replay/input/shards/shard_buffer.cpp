#include "replay/input/shards/shard_buffer.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::replay {

ShardBuffer::ShardBuffer(std::uint64_t event_count, const ShardBufferSizes& sizes, Loader load_events)
    : event_count_(event_count),
      sizes_(sizes),
      load_events_(std::move(load_events)),
      chunks_(sizes.ahead_chunk_count + 1) {
  RANKSCAN_ASSERT(sizes.chunk_event_count > 0 && sizes.ahead_chunk_count < sizes.max_chunk_count);
}

// It is empty or reversed for a chunk outside the planned range.
EventRange ShardBuffer::get_chunk_range(std::uint64_t index) const noexcept {
  return {std::max(sizes_.planned_range.begin, index * sizes_.chunk_event_count),
          std::min({event_count_, sizes_.planned_range.end, (index + 1) * sizes_.chunk_event_count})};
}

std::span<const Event> ShardBuffer::read_events(EventRange range) {
  const std::uint64_t index = seek_event(range.begin);
  read_ahead(index);
  Chunk& chunk = chunks_[index - first_index_];
  if (chunk.pending.valid()) {
    finish_load(index);
  }
  if (!chunk.buffer.contains_event(range.begin)) {
    load_events_(get_chunk_range(index), chunk.buffer);
  }
  return chunk.buffer.get_events(range);
}

bool ShardBuffer::wait_for_event(std::uint64_t event_index, std::chrono::steady_clock::time_point deadline) {
  const std::uint64_t index = seek_event(event_index);
  Chunk& chunk = chunks_[index - first_index_];
  while (!chunk.buffer.contains_event(event_index)) {
    start_load(index);
    read_ahead(index);
    if (chunk.pending.wait_until(deadline) == std::future_status::timeout) return false;
    finish_load(index);
  }
  return true;
}

// Returns the index of the event's chunk, which chunks_ then spans.
std::uint64_t ShardBuffer::seek_event(std::uint64_t event_index) {
  RANKSCAN_ASSERT(event_index < event_count_);
  if (event_index < sizes_.planned_range.begin || event_index >= sizes_.planned_range.end) {
    sizes_.planned_range = {0, event_count_};
  }
  const std::uint64_t index = event_index / sizes_.chunk_event_count;
  cover_chunk(index);
  RANKSCAN_ASSERT(index >= first_index_ && index + sizes_.ahead_chunk_count < first_index_ + chunks_.size());
  return index;
}

void ShardBuffer::read_ahead(std::uint64_t index) {
  for (std::uint64_t next = index + 1; next <= index + sizes_.ahead_chunk_count; ++next) start_load(next);
}

void ShardBuffer::start_load(std::uint64_t index) {
  Chunk& chunk = chunks_[index - first_index_];
  const EventRange range = get_chunk_range(index);
  if (chunk.pending.valid() || range.begin >= range.end ||
      (chunk.buffer.contains_event(range.begin) && chunk.buffer.contains_event(range.end - 1))) {
    return;
  }
  chunk.pending_index = index;
  // If no thread can be started, the chunk is read when it is needed.
  chunk.pending = std::async(std::launch::async | std::launch::deferred,
                             [this, range, buffer = std::exchange(chunk.buffer, {})]() mutable {
                               load_events_(range, buffer);
                               return std::move(buffer);
                             });
}

void ShardBuffer::finish_load(std::uint64_t index) {
  Chunk& chunk = chunks_[index - first_index_];
  if (chunk.pending_index == index) {
    chunk.buffer = chunk.pending.get();
  } else {
    chunk.pending = {};  // An error of that read belongs to other events.
  }
}

// Makes chunks_ span `index` and the chunks ahead of it. An element that now stands for another chunk keeps its stale
// events, or its pending read, until it is used.
void ShardBuffer::cover_chunk(std::uint64_t index) {
  const std::uint64_t end_index = first_index_ + chunks_.size();
  const std::uint64_t needed_end_index = index + sizes_.ahead_chunk_count + 1;
  if (index < first_index_) {
    if (end_index - index <= sizes_.max_chunk_count) {
      const std::size_t kept_count = chunks_.size();
      chunks_.resize(end_index - index);
      std::rotate(chunks_.begin(), chunks_.begin() + kept_count, chunks_.end());
    }
    first_index_ = index;
  } else if (needed_end_index > end_index) {
    const std::uint64_t distance = needed_end_index - end_index;
    std::rotate(chunks_.begin(), chunks_.begin() + distance % chunks_.size(), chunks_.end());
    first_index_ += distance;
  }
}

}  // namespace rankscan::replay
