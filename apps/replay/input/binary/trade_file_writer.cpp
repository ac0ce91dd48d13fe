#include "replay/input/binary/trade_file_writer.hpp"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/assert.hpp"
#include "replay/input/binary/annotation_hash.hpp"
#include "replay/input/binary/input_tables.hpp"
#include "replay/input/binary/trade_format.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kExtentBytes = 4 << 20;
constexpr std::size_t kGroupEventCount = 4 * kMaxSegmentEventCount;

}  // namespace

std::size_t get_encoder_thread_count() {
  static const std::size_t thread_count = std::clamp(std::thread::hardware_concurrency(), 1U, 16U);
  return thread_count;
}

TradeFileWriter::TradeFileWriter(File& file)
    : file_(file),
      segments_(sizeof(TradeFileHeader), kMaxSegmentEventCount, kExtentBytes,
                [&file](std::uint64_t offset, Bytes bytes) { file.write_at(offset, bytes); }) {
  const TradeFileHeader header;
  file_.write_at(0, std::as_bytes(std::span(&header, 1)));
}

void TradeFileWriter::append_batch(EventBatch batch) {
  RANKSCAN_ASSERT(batch.first_index == group_range_.end);
  const std::size_t row_count = batch.events.size();
  const auto shared_batch = std::make_shared<const EventBatch>(std::move(batch));
  for (std::size_t row = 0; row < row_count;) {
    const std::uint64_t full_end_index = group_range_.begin + kGroupEventCount;
    const std::size_t end_row = std::min(row_count, row + full_end_index - group_range_.end);
    group_slices_.push_back({shared_batch, {row, end_row}});
    group_range_.end += end_row - std::exchange(row, end_row);
    if (group_range_.end == full_end_index) start_encoding();
  }
}

void TradeFileWriter::start_encoding() {
  if (encodings_.size() == get_encoder_thread_count()) write_oldest_group();
  const std::uint64_t first_index = std::exchange(group_range_.begin, group_range_.end);
  // Shared, because std::async moves the function again if it cannot start a thread.
  const auto slices = std::make_shared<std::vector<BatchSlice>>(std::exchange(group_slices_, {}));
  encodings_.push_back(std::async(std::launch::async | std::launch::deferred, [slices, first_index] {
    EventBatch group{.first_index = first_index};
    group.events.reserve(kGroupEventCount);
    for (const BatchSlice& slice : std::exchange(*slices, {})) append_rows(group, *slice.batch, slice.rows);
    EncodedGroup result;
    result.fingerprinter.append_events(group.events);
    result.annotation_hash = hash_annotations(group);
    for (std::size_t row = 0; row < group.events.size(); row += kMaxSegmentEventCount) {
      result.segments.push_back(
          encode_segment(group, {row, std::min(group.events.size(), row + kMaxSegmentEventCount)}));
    }
    return result;
  }));
}

void TradeFileWriter::write_oldest_group() {
  const EncodedGroup group = encodings_.front().get();
  encodings_.pop_front();
  fingerprinter_.append_range(group.fingerprinter);
  annotation_hash_ += group.annotation_hash;
  for (const EncodedSegment& segment : group.segments) segments_.append_segment(segment);
}

EventSummary TradeFileWriter::finish(InputMetadata metadata) {
  start_encoding();
  while (!encodings_.empty()) write_oldest_group();
  metadata.annotation_hash = annotation_hash_;
  TradeFileHeader header{
      .segments = segments_.finish(),
      .fingerprint = metadata.stored_fingerprint.value_or(fingerprinter_.finish_events(metadata.book_names))};
  header.file_bytes = write_input_tables(file_, header.segments.get_end_offset(), header.get_table_key(), metadata);
  write_header(file_, header);
  return {header.segments.event_count, header.fingerprint, metadata.book_names};
}

}  // namespace rankscan::replay
