// A sliding range of one shard's events in memory, made of chunks that are each read with one request.
//
// The step loop reads each event twice, to fold it and later to apply it. The range grows until it spans that distance,
// so each chunk is read and checked once.
#pragma once

#include <cstdint>
#include <functional>
#include <future>
#include <span>
#include <vector>

#include "replay/input/binary/event_buffer.hpp"

namespace rankscan::replay {

struct ShardBufferSizes {
  std::uint64_t chunk_event_count = 1;
  std::size_t max_chunk_count = 1;
  // The chunks after the latest one in use that other threads read meanwhile. Less than max_chunk_count.
  std::size_t ahead_chunk_count = 0;
};

class ShardBuffer {
 public:
  // Fills `buffer` with the events `range` of the shard. If chunks are read ahead, calls may be concurrent.
  using Loader = std::function<void(EventRange range, EventBuffer& buffer)>;

  ShardBuffer(std::uint64_t event_count, const ShardBufferSizes& sizes, Loader load_events);
  ShardBuffer(const ShardBuffer&) = delete;
  ShardBuffer& operator=(const ShardBuffer&) = delete;

  // Returns the events at the start of `range`: at least one, valid until the next call. Passes on what the loader has
  // thrown for them.
  [[nodiscard]] std::span<const Event> read_events(EventRange range);

 private:
  struct Chunk {
    EventBuffer buffer;                // May be empty or stale.
    std::future<EventBuffer> pending;  // Valid while another thread has the buffer.
  };

  [[nodiscard]] EventRange get_chunk_range(std::uint64_t index) const noexcept;
  void cover_chunk(std::uint64_t index);

  std::uint64_t event_count_;
  ShardBufferSizes sizes_;
  Loader load_events_;
  std::uint64_t first_index_ = 0;  // Of chunks_.front() in the shard.
  std::vector<Chunk> chunks_;      // Destroyed first, which joins the threads that call load_events_.
};

}  // namespace rankscan::replay
