// The encoding of events in a trade file. docs/reference/stored-formats.md specifies it.
//
// A segment is a table and then blocks of kBlockEventCount events. The table has the size and the checksum of each
// block, so a reader of a few events decodes only their block. No event depends on another.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "replay/input/event.hpp"
#include "replay/input/partition.hpp"

namespace rankscan::replay {

inline constexpr std::size_t kBlockEventCount = 128;

// Whether the book exists, and each field has a value that the event's kinds allow.
[[nodiscard]] bool is_valid_event(const Event& event, std::size_t book_count) noexcept;

[[nodiscard]] std::size_t get_max_segment_bytes(std::size_t event_count) noexcept;
[[nodiscard]] std::size_t get_segment_table_bytes(std::size_t event_count) noexcept;

// Appends a segment to `bytes`, and returns the checksum of its table. Only a trade may have a fee.
std::uint64_t encode_event_segment(std::span<const Event> events, std::vector<std::byte>& bytes);

class SegmentTable {
 public:
  // `bytes` begins with the table of `event_count` events, and outlives the result. Returns nullopt if the table is
  // truncated or has another checksum.
  [[nodiscard]] static std::optional<SegmentTable> parse_table(Bytes bytes, std::size_t event_count,
                                                               std::uint64_t checksum) noexcept;

  // The bytes of the segment that hold the events `range`, which is not empty.
  [[nodiscard]] EventRange locate_blocks(EventRange range) const noexcept;
  // `blocks` begins with those bytes. Returns false unless they match the table and have valid events.
  [[nodiscard]] bool decode_events(Bytes blocks, std::size_t first_index, std::size_t book_count,
                                   std::span<Event> events) const noexcept;

 private:
  SegmentTable(Bytes entries, std::size_t event_count) : entries_(entries), event_count_(event_count) {}
  [[nodiscard]] std::uint64_t get_entry(std::size_t block) const noexcept;

  Bytes entries_;
  std::size_t event_count_;
};

}  // namespace rankscan::replay
