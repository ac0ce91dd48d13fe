#include "replay/input/event_stream.hpp"

#include <fmt/core.h>

#include <stdexcept>

namespace rankscan::replay {

std::span<const Event> EventReader::read_events(EventRange range) {
  const std::uint64_t event_count = get_summary().event_count;
  if (range.begin >= range.end || range.end > event_count) {
    throw std::out_of_range(fmt::format("events [{}, {}) are not within [0, {})", range.begin, range.end, event_count));
  }
  return read_valid_range(range);
}

void EventReader::copy_events(EventRange range, const EventSink& sink) {
  while (range.begin < range.end) {
    const std::span<const Event> events = read_events(range);
    range.begin += events.size();
    sink(events);
  }
}

}  // namespace rankscan::replay
