// A sliding range of one shard's events in memory, made of chunks that are each read with one request.
//
// The step loop reads each event twice, to fold it and later to apply it. The range grows until it spans that distance,
// so each chunk is read and checked once.
#pragma once

#include <chrono>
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
  // No other event is loaded, until one is read.
  EventRange planned_range{0, UINT64_MAX};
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
  // Loads the event's chunk on another thread. Returns false at `deadline`, or true once read_events will not block.
  // Passes on what the loader has thrown.
  [[nodiscard]] bool wait_for_event(std::uint64_t event_index, std::chrono::steady_clock::time_point deadline);

 private:
  struct Chunk {
    EventBuffer buffer;                // May be empty or stale.
    std::future<EventBuffer> pending;  // Valid while another thread has the buffer.
    std::uint64_t pending_index = 0;   // Of the chunk that this thread reads.
  };

  [[nodiscard]] EventRange get_chunk_range(std::uint64_t index) const noexcept;
  [[nodiscard]] std::uint64_t seek_event(std::uint64_t event_index);
  void cover_chunk(std::uint64_t index);
  void read_ahead(std::uint64_t index);
  void start_load(std::uint64_t index);
  void finish_load(std::uint64_t index);

  std::uint64_t event_count_;
  ShardBufferSizes sizes_;
  Loader load_events_;
  std::uint64_t first_index_ = 0;  // Of chunks_.front() in the shard.
  std::vector<Chunk> chunks_;      // Destroyed first, which joins the threads that call load_events_.
};

}  // namespace rankscan::replay
