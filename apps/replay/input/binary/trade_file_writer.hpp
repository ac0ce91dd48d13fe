// Writes a binary trade file with bounded memory, and encodes its segments on several threads.
#pragma once

#include <deque>
#include <future>
#include <memory>
#include <vector>

#include "replay/input/binary/fingerprint.hpp"
#include "replay/input/binary/segment_file.hpp"
#include "replay/input/event_stream.hpp"
#include "system/file.hpp"

namespace rankscan::replay {

class TradeFileWriter {
 public:
  // `file` is empty and outlives the writer. Until finish(), its header has no checksum, which marks it as incomplete.
  explicit TradeFileWriter(File& file);

  // As a BatchSink.
  void append_batch(EventBatch batch);
  // Writes the tables and then the header, which makes the file valid. The book names must be valid.
  EventSummary finish(InputMetadata metadata);

 private:
  // The events that one thread encodes.
  struct EncodedGroup {
    Fingerprinter fingerprinter;
    std::uint64_t annotation_hash = 0;
    std::vector<EncodedSegment> segments{};
  };
  struct BatchSlice {
    std::shared_ptr<const EventBatch> batch;
    EventRange rows;
  };

  void start_encoding();
  void write_oldest_group();

  File& file_;
  SegmentWriter segments_;
  Fingerprinter fingerprinter_;
  std::uint64_t annotation_hash_ = 0;
  // Of the incomplete group. Its encoder concatenates them, so the calling thread copies no row.
  std::vector<BatchSlice> group_slices_;
  EventRange group_range_;
  std::deque<std::future<EncodedGroup>> encodings_;
};

// The threads with which a conversion encodes events.
[[nodiscard]] std::size_t get_encoder_thread_count();

}  // namespace rankscan::replay
