// A row of an opening or closing file.
#pragma once

#include <cstdint>
#include <string>

#include "rankscan/affine.hpp"
#include "replay/input/event_time.hpp"

namespace rankscan::replay {

// The high half of a book's last_event_hash is that of its last trade, and the low half that of its last event. A half
// is 0 if there is none. Returns the hash after both the earlier and the later events.
[[nodiscard]] constexpr std::uint64_t merge_event_hashes(std::uint64_t earlier, std::uint64_t later) noexcept {
  return later == 0 ? earlier : later | (later >> 32U == 0 ? earlier >> 32U << 32U : 0);
}

// The high half of a last_event_hash that identifies a whole input of an earlier format version, and none of its
// events.
inline constexpr std::uint64_t kInputHashMark = std::uint64_t{UINT32_MAX} << 32U;

struct BookRow {
  std::string name;  // See book_name.hpp.
  AffineState state{};
  std::string currency{};  // Empty if it is unknown.
  EventTime last_time{};   // Of the book's latest event in any earlier replay.
  // Of its latest event whose effect depends on the position. The number 0 stands for such an event without a time.
  EventTime last_position_event_time{};
  std::uint64_t last_event_hash = 0;  // Identifies the input that the book has last been given, or is 0 if unknown.

  friend bool operator==(const BookRow&, const BookRow&) = default;
};

}  // namespace rankscan::replay
