// Checked reads of what binary trade files and shards have in common: events and a symbol table.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "base/aligned_buffer.hpp"
#include "rankscan/affine.hpp"
#include "replay/input/binary/trade_format.hpp"
#include "replay/input/event.hpp"
#include "replay/input/file.hpp"
#include "replay/input/partition.hpp"

namespace rankscan::replay {

// These throw InputError, which names the file.
[[noreturn]] void throw_corrupt(const File& file, std::string_view cause);
void check_file_size(const File& file, Int128 expected_size);
void read_exactly(const File& file, std::uint64_t offset, std::span<std::byte> buffer);
[[nodiscard]] std::vector<std::string> read_symbol_table(const File& file, std::uint64_t offset, std::size_t byte_count,
                                                         std::uint64_t checksum);

// An array of StoredEvent in a file.
struct EventArray {
  const File& file;
  std::uint64_t byte_offset = 0;
  std::uint64_t checksum_seed = 0;  // Of element 0.
  std::size_t book_count = 0;
  BlockKey key = 0;  // Of the elements that are read.
};

// Consecutive events, read with one request.
class EventBuffer {
 public:
  // Replaces the contents with the elements `range` of `array`. The buffer is empty after an exception.
  void load_events(const EventArray& array, EventRange range);
  // Replaces the contents with the events `range` that `write_events` writes, and returns its result. The buffer is
  // empty if that is false.
  bool fill_events(EventRange range, const std::function<bool(std::span<Event>)>& write_events);

  [[nodiscard]] bool contains_event(std::uint64_t index) const noexcept {
    return index >= range_.begin && index < range_.end;
  }
  // The part of `range` that the buffer has. Requires contains_event(range.begin).
  [[nodiscard]] std::span<const Event> get_events(EventRange range) const noexcept {
    return {get_data() + (range.begin - range_.begin), std::min(range.end, range_.end) - range.begin};
  }

 private:
  // Empties the buffer. The memory continues to the next multiple of kDirectIoAlignment.
  [[nodiscard]] std::span<Event> reserve_events(EventRange range);
  [[nodiscard]] Event* get_data() const noexcept { return reinterpret_cast<Event*>(memory_.get()); }

  AlignedBuffer memory_;  // Aligned for direct reads.
  std::size_t capacity_bytes_ = 0;
  EventRange range_;
};

}  // namespace rankscan::replay
