// The fingerprint that release 0.3 and earlier gave an input. Their stored inputs and interrupted runs have it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "replay/input/event_stream.hpp"

namespace rankscan::replay {

// The fingerprint is chained over groups of this many events, a last one of fewer, possibly none, and the book names.
inline constexpr std::size_t kFingerprintGroupEventCount = 16'384;

// The form in which an event is hashed.
struct CanonicalEvent {
  std::int64_t quantity = 0;
  std::int64_t price = 0;
  std::uint16_t book = 0;  // Its low bits.
  std::uint8_t kind = 0;
  std::uint8_t fee_kind = 0;
  std::uint32_t checksum = 0;
};
static_assert(sizeof(CanonicalEvent) == 24);

// Of the fields before the checksum. In a fingerprint, `seed` is the event's index.
[[nodiscard]] std::uint32_t compute_event_checksum(const CanonicalEvent& event, std::uint64_t seed) noexcept;

// An event with a declared fee or a large book index adds an element with these after those of all events.
[[nodiscard]] std::vector<CanonicalEvent> canonicalize_group(std::span<const Event> events, std::uint64_t first_index);

class ChainedFingerprinter {
 public:
  void append_events(std::span<const Event> events);
  [[nodiscard]] std::uint64_t finish_events(std::span<const std::string> book_names);

 private:
  void append_pending_group();

  std::uint64_t hash_ = 0;
  std::uint64_t first_pending_index_ = 0;
  std::vector<Event> pending_events_;
};

// Reads all events.
[[nodiscard]] std::uint64_t compute_chained_fingerprint(EventReader& reader);

}  // namespace rankscan::replay
