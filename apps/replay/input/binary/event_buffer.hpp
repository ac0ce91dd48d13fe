// Consecutive events, and consecutive annotations, in memory.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "replay/input/binary/event_file.hpp"

namespace rankscan::replay {

class EventBuffer {
 public:
  // Replaces the contents with the events `range` of `file`. The buffer is empty after an exception.
  void load_events(const EventFile& file, EventRange range);

  [[nodiscard]] bool contains_event(std::uint64_t index) const noexcept {
    return index >= range_.begin && index < range_.end;
  }
  // The part of `range` that the buffer has. Requires contains_event(range.begin).
  [[nodiscard]] std::span<const Event> get_events(EventRange range) const noexcept {
    return {events_.data() + (range.begin - range_.begin), std::min(range.end, range_.end) - range.begin};
  }

 private:
  std::vector<Event> events_;
  EventRange range_;
};

// Lets short reads in ascending order decode each segment's annotations once.
class AnnotationBuffer {
 public:
  // Appends the annotations `range` of a file of `event_count` events to `target`, which has `target_row_count` rows.
  // `load_annotations` is called for aligned ranges of `chunk_event_count` events.
  void copy_annotations(EventRange range, std::uint64_t event_count, std::uint64_t chunk_event_count,
                        const std::function<EventAnnotations(EventRange)>& load_annotations, EventAnnotations& target,
                        std::size_t target_row_count);

 private:
  EventAnnotations annotations_;
  EventRange range_;
};

}  // namespace rankscan::replay
