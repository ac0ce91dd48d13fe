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

EventRange ShardBuffer::get_chunk_range(std::uint64_t index) const noexcept {
  return {index * sizes_.chunk_event_count, std::min(event_count_, (index + 1) * sizes_.chunk_event_count)};
}

std::span<const Event> ShardBuffer::read_events(EventRange range) {
  const std::uint64_t index = range.begin / sizes_.chunk_event_count;
  cover_chunk(index);
  RANKSCAN_ASSERT(index >= first_index_ && index + sizes_.ahead_chunk_count < first_index_ + chunks_.size());
  for (std::uint64_t next = index + 1; next <= index + sizes_.ahead_chunk_count; ++next) {
    Chunk& chunk = chunks_[next - first_index_];
    const EventRange next_range = get_chunk_range(next);
    if (!chunk.pending.valid() && !chunk.buffer.contains_event(next_range.begin) && next_range.begin < event_count_) {
      // If no thread can be started, the chunk is read when it is needed.
      chunk.pending = std::async(std::launch::async | std::launch::deferred,
                                 [this, next_range, buffer = std::exchange(chunk.buffer, {})]() mutable {
                                   load_events_(next_range, buffer);
                                   return std::move(buffer);
                                 });
    }
  }
  Chunk& chunk = chunks_[index - first_index_];
  if (chunk.pending.valid()) {
    chunk.buffer = chunk.pending.get();
  }
  if (!chunk.buffer.contains_event(range.begin)) {
    load_events_(get_chunk_range(index), chunk.buffer);
  }
  return chunk.buffer.get_events(range);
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
