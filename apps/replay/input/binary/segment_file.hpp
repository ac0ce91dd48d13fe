// The body of a trade file: segments of events, their compressed annotations, and an index.
// docs/reference/stored-formats.md specifies it.
//
// The file's header has a hash of the contents, which seeds the checksums of the index entries. An entry has the
// checksum of its segment's table, and the table those of the blocks. A block is thus valid only under its own header.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "replay/input/binary/event_file.hpp"

namespace rankscan::replay {

inline constexpr std::size_t kMaxSegmentEventCount = 4096;

// A part of the file's header.
struct SegmentLayout {
  std::uint64_t event_count = 0;
  std::uint64_t segment_event_count = kMaxSegmentEventCount;  // Of all segments but the last.
  std::uint64_t index_offset = 0;
  std::uint64_t content_hash = 0;

  [[nodiscard]] std::uint64_t count_segments() const noexcept {
    return (event_count + segment_event_count - 1) / segment_event_count;
  }
  // The index ends the body.
  [[nodiscard]] std::uint64_t get_end_offset() const noexcept;
};

// Throws InputError if a count of a layout that was read from `file` is out of range.
void check_segment_layout(const File& file, const SegmentLayout& layout);

struct SegmentEntry {
  std::uint64_t event_offset = 0;
  std::uint64_t annotation_offset = 0;
  std::uint32_t event_bytes = 0;
  std::uint32_t annotation_bytes = 0;
  std::uint64_t table_checksum = 0;
  std::uint64_t annotation_checksum = 0;
  std::uint64_t entry_checksum = 0;  // Of the preceding fields.
};
static_assert(sizeof(SegmentEntry) == 48);

struct EncodedSegment {
  std::size_t event_count = 0;
  std::vector<std::byte> events{};
  std::vector<std::byte> annotations{};
  std::uint64_t table_checksum = 0;
};

// Encodes the events `rows` of `batch`. It is independent of all other segments, so threads can share the work.
[[nodiscard]] EncodedSegment encode_segment(const EventBatch& batch, EventRange rows);

// Events and annotations are buffered separately, so that each forms long extents in the file.
class SegmentWriter {
 public:
  using WriteFunction = std::function<void(std::uint64_t offset, Bytes bytes)>;

  SegmentWriter(std::uint64_t first_offset, std::size_t segment_event_count, std::size_t buffer_bytes,
                WriteFunction write_bytes);

  // Only the last segment may have fewer than `segment_event_count` events.
  void append_segment(const EncodedSegment& segment);
  // Writes the rest, and the index.
  [[nodiscard]] SegmentLayout finish();

 private:
  struct Extent {
    std::uint64_t SegmentEntry::*offset;  // Relative to `bytes` in the entries from `first_entry` on.
    std::vector<std::byte> bytes{};
    std::size_t first_entry = 0;
  };

  void append_bytes(Extent& extent, Bytes bytes);
  void flush_extent(Extent& extent);

  SegmentLayout layout_;  // Its index offset is the end of what has been written.
  std::size_t buffer_bytes_;
  WriteFunction write_bytes_;
  std::vector<SegmentEntry> entries_;
  Extent events_{&SegmentEntry::event_offset};
  Extent annotations_{&SegmentEntry::annotation_offset};
};

class SegmentFile final : public EventFile {
 public:
  // `layout` has passed check_segment_layout.
  SegmentFile(std::shared_ptr<File> file, const SegmentLayout& layout, std::size_t book_count);

  void read_events(std::uint64_t first_index, std::span<Event> events) const override;
  [[nodiscard]] EventAnnotations read_annotations(EventRange range) const override;
  [[nodiscard]] EventRange locate_bytes(EventRange range) const override;

 private:
  struct Segment {
    SegmentEntry entry;
    EventRange events;
  };

  // The segment of an event.
  [[nodiscard]] Segment find_segment(std::uint64_t event_index) const;
  // `bytes` is the whole segment, or only its table, and then the blocks are read here.
  void decode_segment(const Segment& segment, Bytes bytes, std::uint64_t first_index, std::span<Event> events) const;

  SegmentLayout layout_;
  std::size_t book_count_;
  mutable std::mutex mutex_;  // Guards the cached part of the index.
  mutable std::uint64_t first_cached_segment_ = 0;
  mutable std::vector<SegmentEntry> cached_entries_;
};

}  // namespace rankscan::replay
