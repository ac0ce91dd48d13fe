#include "replay/input/binary/event_buffer.hpp"

#include "base/assert.hpp"

namespace rankscan::replay {

void EventBuffer::load_events(const EventFile& file, EventRange range) {
  RANKSCAN_ASSERT(range.begin < range.end);
  const std::size_t count = range.end - range.begin;
  range_ = {};
  if (events_.size() < count) events_ = std::vector<Event>(count);
  file.read_events(range.begin, std::span(events_).first(count));
  range_ = range;
}

void AnnotationBuffer::copy_annotations(EventRange range, std::uint64_t event_count, std::uint64_t chunk_event_count,
                                        const std::function<EventAnnotations(EventRange)>& load_annotations,
                                        EventAnnotations& target, std::size_t target_row_count) {
  while (range.begin < range.end) {
    if (range.begin < range_.begin || range.begin >= range_.end) {
      const std::uint64_t first = range.begin - range.begin % chunk_event_count;
      const EventRange chunk{first, std::min(event_count, first + chunk_event_count)};
      annotations_ = load_annotations(chunk);
      range_ = chunk;
    }
    const std::uint64_t end = std::min(range.end, range_.end);
    append_annotations(target, target_row_count, annotations_, {range.begin - range_.begin, end - range_.begin});
    target_row_count += end - range.begin;
    range.begin = end;
  }
}

}  // namespace rankscan::replay
