// Writes a binary trade file with bounded memory.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "replay/input/binary/trade_format.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/file.hpp"

namespace rankscan::replay {

class TradeFileWriter {
 public:
  // `file` is empty and outlives the writer. Until finish(), its header has no checksum, which marks it as incomplete.
  // If `file` is null, the writer only computes the summary.
  explicit TradeFileWriter(File* file);

  void append_events(std::span<const Event> events);
  // Writes the valid `book_names`, the other tables and then the header, which makes the file valid.
  EventSummary finish(std::vector<std::string> book_names, std::vector<TimeRange> time_ranges = {},
                      std::vector<BookProperties> properties = {}, const StoredRows& rows = {});

 private:
  void write_bytes(std::uint64_t offset, std::span<const std::byte> bytes);
  void append_bytes(std::span<const std::byte> bytes);
  void extend_fingerprint(std::span<const std::byte> bytes);
  void append_block(std::span<StoredEvent> block);

  File* file_;
  TradeFileHeader header_;
  std::uint64_t offset_ = sizeof(TradeFileHeader);
  std::vector<StoredEvent> block_;  // Event i is element i modulo its size, until that block is written.
  std::vector<BlockKey> keys_;
};

}  // namespace rankscan::replay
