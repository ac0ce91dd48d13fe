#include "replay/input/binary/segment_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/assert.hpp"
#include "replay/hash.hpp"
#include "replay/input/binary/checked_read.hpp"
#include "replay/input/binary/compression.hpp"
#include "replay/input/binary/event_codec.hpp"
#include "replay/input/binary/event_run.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kCachedEntryCount = 128;
// For at most this many events of a segment, reading its table and then their blocks copies less than one read of it.
constexpr std::size_t kMaxSparseEventCount = 4 * kBlockEventCount;

std::uint64_t hash_entry(const SegmentEntry& entry, const SegmentLayout& layout, std::uint64_t segment) {
  return hash_bytes(std::as_bytes(std::span(&entry, 1)).first(offsetof(SegmentEntry, entry_checksum)),
                    layout.content_hash + segment);
}

[[noreturn]] void throw_corrupt_events(const File& file, std::string_view part, EventRange events) {
  throw_corrupt(file, fmt::format("{} of events {} to {} is invalid or does not match its checksum, as after the file "
                                  "is overwritten",
                                  part, events.begin, events.end - 1));
}

// Returns nullopt unless `runs` has the annotations of `row_count` rows.
std::optional<EventAnnotations> decode_annotations(Bytes runs, std::size_t row_count) try {
  EventAnnotations annotations;
  std::size_t decoded_count = 0;
  while (!runs.empty() && decoded_count < row_count) {
    const EventRun run = EventRun::take_run(runs);
    run.decode_annotations(annotations, decoded_count);
    decoded_count += run.get_event_count();
  }
  if (!runs.empty() || decoded_count != row_count) return std::nullopt;
  return annotations;
} catch (const InputError&) {
  return std::nullopt;
}

}  // namespace

std::uint64_t SegmentLayout::get_end_offset() const noexcept {
  return index_offset + count_segments() * sizeof(SegmentEntry);
}

EncodedSegment encode_segment(const EventBatch& batch, EventRange rows) {
  EncodedSegment segment{rows.end - rows.begin};
  segment.table_checksum =
      encode_event_segment(std::span(batch.events).subspan(rows.begin, segment.event_count), segment.events);
  std::vector<std::byte> annotations;
  if (batch.annotations != EventAnnotations()) append_annotation_run(batch.annotations, rows, annotations);
  if (annotations.size() > INT32_MAX) {
    throw InputError(fmt::format("the keys and kept columns of {} rows exceed 2 GiB", segment.event_count));
  }
  if (!annotations.empty()) segment.annotations = compress_bytes(annotations);
  return segment;
}

SegmentWriter::SegmentWriter(std::uint64_t first_offset, std::size_t segment_event_count, std::size_t buffer_bytes,
                             WriteFunction write_bytes)
    : layout_{.segment_event_count = segment_event_count, .index_offset = first_offset},
      buffer_bytes_(buffer_bytes),
      write_bytes_(std::move(write_bytes)) {}

void SegmentWriter::append_segment(const EncodedSegment& segment) {
  RANKSCAN_ASSERT(layout_.event_count % layout_.segment_event_count == 0 && segment.event_count > 0 &&
                  segment.event_count <= layout_.segment_event_count);
  const SegmentEntry entry{events_.bytes.size(),
                           annotations_.bytes.size(),
                           static_cast<std::uint32_t>(segment.events.size()),
                           static_cast<std::uint32_t>(segment.annotations.size()),
                           segment.table_checksum,
                           hash_bytes(segment.annotations)};
  entries_.push_back(entry);
  layout_.event_count += segment.event_count;
  layout_.content_hash = hash_object(entry, layout_.content_hash);
  append_bytes(events_, segment.events);
  append_bytes(annotations_, segment.annotations);
}

void SegmentWriter::append_bytes(Extent& extent, Bytes bytes) {
  extent.bytes.insert(extent.bytes.end(), bytes.begin(), bytes.end());
  // The next segment probably has about the same size, and should not double the capacity.
  if (extent.bytes.size() + bytes.size() >= buffer_bytes_) flush_extent(extent);
}

void SegmentWriter::flush_extent(Extent& extent) {
  if (!extent.bytes.empty()) write_bytes_(layout_.index_offset, extent.bytes);
  for (; extent.first_entry < entries_.size(); ++extent.first_entry) {
    entries_[extent.first_entry].*extent.offset += layout_.index_offset;
  }
  layout_.index_offset += extent.bytes.size();
  extent.bytes.clear();
}

SegmentLayout SegmentWriter::finish() {
  flush_extent(events_);
  flush_extent(annotations_);
  for (std::size_t segment = 0; segment < entries_.size(); ++segment) {
    entries_[segment].entry_checksum = hash_entry(entries_[segment], layout_, segment);
  }
  write_bytes_(layout_.index_offset, std::as_bytes(std::span(entries_)));
  return layout_;
}

SegmentFile::SegmentFile(std::shared_ptr<File> file, const SegmentLayout& layout, std::size_t book_count)
    : EventFile(std::move(file)), layout_(layout), book_count_(book_count) {}

SegmentFile::Segment SegmentFile::find_segment(std::uint64_t event_index) const {
  RANKSCAN_ASSERT(event_index < layout_.event_count);
  const std::uint64_t index = event_index / layout_.segment_event_count;
  const std::uint64_t first_event = index * layout_.segment_event_count;
  const EventRange events{first_event, std::min(layout_.event_count, first_event + layout_.segment_event_count)};
  const std::scoped_lock lock(mutex_);
  if (index - first_cached_segment_ >= cached_entries_.size()) {
    const std::uint64_t first = index - index % kCachedEntryCount;
    const std::size_t count = std::min(kCachedEntryCount, layout_.count_segments() - first);
    const FileBytes entries =
        read_range(get_file(), layout_.index_offset + first * sizeof(SegmentEntry), count * sizeof(SegmentEntry));
    cached_entries_.resize(count);
    std::ranges::copy(entries.bytes, std::as_writable_bytes(std::span(cached_entries_)).begin());
    first_cached_segment_ = first;
  }
  const SegmentEntry entry = cached_entries_[index - first_cached_segment_];
  const auto is_in_body = [&](std::uint64_t offset, std::uint64_t byte_count) {
    return offset <= layout_.index_offset && byte_count <= layout_.index_offset - offset;
  };
  if (entry.entry_checksum != hash_entry(entry, layout_, index) || !is_in_body(entry.event_offset, entry.event_bytes) ||
      !is_in_body(entry.annotation_offset, entry.annotation_bytes)) {
    cached_entries_.clear();  // The next read may find the file repaired.
    throw_corrupt_events(get_file(), "the index entry", events);
  }
  return {entry, events};
}

void SegmentFile::decode_segment(const Segment& segment, Bytes bytes, std::uint64_t first_index,
                                 std::span<Event> events) const {
  const std::optional<SegmentTable> table =
      SegmentTable::parse_table(bytes, segment.events.end - segment.events.begin, segment.entry.table_checksum);
  if (!table) throw_corrupt_events(get_file(), "the table", segment.events);
  const std::size_t first_row = first_index - segment.events.begin;
  const EventRange blocks = table->locate_blocks({first_row, first_row + events.size()});
  if (blocks.end > segment.entry.event_bytes) throw_corrupt_events(get_file(), "the table", segment.events);
  FileBytes block_bytes;
  if (blocks.end <= bytes.size()) {
    block_bytes.bytes = bytes.subspan(blocks.begin);
  } else {
    block_bytes = read_range(get_file(), segment.entry.event_offset + blocks.begin, blocks.end - blocks.begin);
  }
  if (!table->decode_events(block_bytes.bytes, first_row, book_count_, events)) {
    throw_corrupt_events(get_file(), "a block", {first_index, first_index + events.size()});
  }
}

void SegmentFile::read_events(std::uint64_t first_index, std::span<Event> events) const {
  const std::uint64_t end_index = first_index + events.size();
  std::vector<Segment> segments;
  while (first_index < end_index) {
    // Adjacent segments take one request.
    segments.assign(1, find_segment(first_index));
    const std::uint64_t offset = segments.front().entry.event_offset;
    std::uint64_t byte_count = segments.front().entry.event_bytes;
    while (segments.back().events.end < end_index) {
      const Segment next = find_segment(segments.back().events.end);
      if (next.entry.event_offset != offset + byte_count) break;
      byte_count += next.entry.event_bytes;
      segments.push_back(next);
    }
    if (segments.size() == 1 && events.size() <= kMaxSparseEventCount) {
      byte_count = std::min(byte_count, get_segment_table_bytes(layout_.segment_event_count));
    }
    const FileBytes extent = read_range(get_file(), offset, byte_count);
    for (const Segment& segment : segments) {
      const std::size_t count = std::min(end_index, segment.events.end) - first_index;
      decode_segment(segment, extent.bytes.subspan(segment.entry.event_offset - offset), first_index,
                     events.first(count));
      first_index += count;
      events = events.subspan(count);
    }
  }
}

EventAnnotations SegmentFile::read_annotations(EventRange range) const {
  EventAnnotations result;
  for (std::uint64_t index = range.begin; index < range.end;) {
    const auto [entry, events] = find_segment(index);
    std::optional<EventAnnotations> annotations = EventAnnotations();
    if (entry.annotation_bytes != 0) {
      const FileBytes frame = read_range(get_file(), entry.annotation_offset, entry.annotation_bytes);
      const auto bytes =
          hash_bytes(frame.bytes) == entry.annotation_checksum ? decompress_bytes(frame.bytes) : std::nullopt;
      annotations = bytes ? decode_annotations(*bytes, events.end - events.begin) : std::nullopt;
    }
    if (!annotations) throw_corrupt_events(get_file(), "the annotation block", events);
    const std::uint64_t end_index = std::min(range.end, events.end);
    append_annotations(result, index - range.begin, *annotations, {index - events.begin, end_index - events.begin});
    index = end_index;
  }
  return result;
}

EventRange SegmentFile::locate_bytes(EventRange range) const {
  const SegmentEntry first = find_segment(range.begin).entry;
  const SegmentEntry last = find_segment(range.end - 1).entry;
  return {first.event_offset, std::max(first.event_offset, last.event_offset + last.event_bytes)};
}

void check_segment_layout(const File& file, const SegmentLayout& layout) {
  if (layout.event_count > kMaxEventCount || layout.segment_event_count < kBlockEventCount ||
      layout.segment_event_count > kMaxSegmentEventCount || layout.index_offset > INT64_MAX / 2) {
    throw_corrupt(file, "a count in the header is out of range");
  }
}

}  // namespace rankscan::replay
