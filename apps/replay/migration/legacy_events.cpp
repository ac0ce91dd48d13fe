#include "replay/migration/legacy_events.hpp"

#include <fmt/format.h>

#include <cstring>

#include "replay/input/binary/checked_read.hpp"
#include "replay/input/binary/event_codec.hpp"
#include "replay/migration/chained_fingerprint.hpp"

namespace rankscan::replay {

EventRange LegacyEventArray::locate_bytes(EventRange range) const {
  return {byte_offset_ + range.begin * sizeof(CanonicalEvent), byte_offset_ + range.end * sizeof(CanonicalEvent)};
}

void LegacyEventArray::read_keyed_events(std::uint64_t first_index, std::uint32_t key, std::span<Event> events) const {
  const FileBytes array = read_range(get_file(), byte_offset_ + first_index * sizeof(CanonicalEvent),
                                     events.size() * sizeof(CanonicalEvent));
  for (std::size_t index = 0; index < events.size(); ++index) {
    CanonicalEvent stored;
    std::memcpy(static_cast<void*>(&stored), &array.bytes[index * sizeof(stored)], sizeof(stored));
    events[index] = {stored.quantity, stored.price, stored.book, static_cast<EventKind>(stored.kind)};
    if ((stored.checksum ^ key) != compute_event_checksum(stored, checksum_seed_ + first_index + index) ||
        stored.fee_kind != 0 || !is_valid_event(events[index], book_count_)) {
      throw_corrupt(get_file(),
                    fmt::format("event {} is invalid or does not match its checksum, as after the file is overwritten",
                                first_index + index));
    }
  }
}

}  // namespace rankscan::replay
