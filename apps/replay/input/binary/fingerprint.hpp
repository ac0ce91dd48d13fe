// The hash of an input's events and book names. Stored runs depend on it, so it is the same in every format version.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "replay/input/event.hpp"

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

// The part of the work on a group that needs no earlier group. An event with a declared fee or a large book index adds
// an element with these after those of all events.
[[nodiscard]] std::vector<CanonicalEvent> canonicalize_group(std::span<const Event> events, std::uint64_t first_index);

class Fingerprinter {
 public:
  // Use either these, with each group in order,
  void append_group(std::span<const CanonicalEvent> group) noexcept;
  [[nodiscard]] std::uint64_t finish_groups(std::span<const std::string> book_names) const;
  // or these, with any number of events.
  void append_events(std::span<const Event> events);
  [[nodiscard]] std::uint64_t finish_events(std::span<const std::string> book_names);

 private:
  void append_pending_group();

  std::uint64_t hash_ = 0;
  std::uint64_t first_pending_index_ = 0;
  std::vector<Event> pending_events_;
};

}  // namespace rankscan::replay
