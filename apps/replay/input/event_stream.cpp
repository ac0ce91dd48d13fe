#include "replay/input/event_stream.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "base/assert.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {

void check_same_input(std::string_view name, const EventTotals& totals, std::uint64_t input_id) {
  if (get_input_id(totals) != input_id) {
    throw InputError(fmt::format("{} was replaced after this command started; its fingerprint is now {:016x}", name,
                                 totals.fingerprint));
  }
}

std::span<const Event> EventReader::read_events(EventRange range) {
  const std::uint64_t event_count = get_totals().event_count;
  if (range.begin >= range.end || range.end > event_count) {
    throw std::out_of_range(fmt::format("events [{}, {}) are not within [0, {})", range.begin, range.end, event_count));
  }
  const std::span<const Event> events = read_valid_range(range);
  RANKSCAN_ASSERT(!events.empty() && events.size() <= range.end - range.begin);
  return events;
}

void EventReader::copy_events(EventRange range, const EventSink& sink) {
  select_events(range, kAllPartitions);
  copy_selected_events(range, sink);
}

void EventReader::copy_selected_events(EventRange range, const EventSink& sink) {
  while (range.begin < range.end) {
    const std::span<const Event> events = read_events(range);
    range.begin += events.size();
    sink(events);
  }
}

void EventReader::copy_batches(EventRange range, const BatchSink& sink, const EventFilter& filter) {
  select_events(range, kAllPartitions);
  while (range.begin < range.end) {
    const EventRange part{range.begin, std::min(range.end, range.begin + kMaxBatchEventCount)};
    EventBatch batch{.first_index = part.begin};
    batch.events.reserve(part.end - part.begin);
    copy_selected_events(part, [&](std::span<const Event> events) {
      batch.events.insert(batch.events.end(), events.begin(), events.end());
    });
    range.begin = part.end;
    if (filter && !filter(batch.events)) continue;
    batch.annotations = read_annotations(part);
    sink(std::move(batch));
  }
}

AnnotationIdentity EventReader::read_annotation_identity() const {
  const StoredMetadata* const stored = get_stored_metadata();
  InputMetadata metadata = stored != nullptr ? stored->read_metadata() : InputMetadata();
  return {metadata.annotation_hash, std::move(metadata.kept_column_names)};
}

InputMetadata EventReader::read_metadata() const {
  const StoredMetadata* const stored = get_stored_metadata();
  InputMetadata metadata = stored != nullptr ? stored->read_metadata() : InputMetadata();
  metadata.book_names = get_summary().book_names;
  metadata.stored_fingerprint = get_summary().fingerprint;
  return metadata;
}

}  // namespace rankscan::replay
