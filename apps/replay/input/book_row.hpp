// A row of an opening or closing file.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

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

// The BookRow::last_trade_hash of a book that has had no trade since release 0.4.0 closed it. No key has the hash 0.
inline constexpr std::uint64_t kUnknownTradeHash = std::uint64_t{1} << 32U;

inline constexpr std::size_t kMaxReversalIdCount = 32;

// Values of BookRow::last_position_event_time: for such an event that cannot be ordered by its time, and for a book
// whose opening file does not state whether it has had one.
inline constexpr EventTime kUntimedEventMark{.base = TimeBase::kNumber};
inline constexpr EventTime kUnknownHistoryMark{.nanoseconds = -1, .base = TimeBase::kNumber};

struct BookRow {
  std::string name;  // See book_name.hpp.
  AffineState state{};
  std::string currency{};  // Empty if it is unknown.
  EventTime last_time{};   // The latest of the book's events and removed trades in any earlier replay.
  // A trade with a later time has been applied after all events whose effect depends on the position or the fees.
  EventTime last_position_event_time{};
  std::uint64_t last_event_hash = 0;  // Identifies the input that the book has last been given, or is 0 if unknown.
  std::uint64_t last_trade_hash = 0;  // Of the key and the values of its last trade, or 0 if that has no key.
  std::vector<std::uint64_t> reversal_ids{};  // Ascending. If there are kMaxReversalIdCount, lower ones may be missing.

  friend bool operator==(const BookRow&, const BookRow&) = default;
};

}  // namespace rankscan::replay
