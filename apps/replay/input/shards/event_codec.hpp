// The compact form in which events travel between hosts. It is never stored. journal/shard-copies.md has its sizes.
//
// An event is a 16-bit tag, its book in one or two bytes, and two integers without their trailing decimal zeros and
// leading zero bytes: the quantity, and the price. A trade's price is the difference from its book's previous trade.
// A hash of the events ends the encoding, so the decoder's result is checked against the encoder's input.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

[[nodiscard]] std::size_t get_max_packed_bytes(std::size_t event_count) noexcept;

// Requires book_count <= kMaxBookCount, and that the events' books are below it.
[[nodiscard]] std::vector<std::byte> pack_events(std::span<const Event> events, std::size_t book_count);

// Returns false unless `bytes` is the encoding of exactly events.size() events with the same `book_count`.
[[nodiscard]] bool unpack_events(Bytes bytes, std::size_t book_count, std::span<Event> events);

}  // namespace rankscan::replay
