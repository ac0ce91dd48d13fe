// Writes a binary trade file with bounded memory.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "replay/input/event.hpp"
#include "replay/input/file.hpp"
#include "replay/input/trade_format.hpp"

namespace rankscan::replay {

class TradeFileWriter {
 public:
  // `file` is empty and outlives the writer. Until finish(), its header has no checksum, which marks it as incomplete.
  explicit TradeFileWriter(File& file);

  void append_event(const Event& event) {
    pending_events_.push_back(event);
    if (pending_events_.size() == kBlockEventCount) {
      write_pending_events();
    }
  }

  // Writes the symbols, each of 1 to kMaxSymbolBytes bytes, and then the header, which makes the file valid.
  TradeFileHeader finish(std::span<const std::string> symbols);

 private:
  // Part of the format: the fingerprint is chained over blocks of this size.
  static constexpr std::size_t kBlockEventCount = 16'384;

  void write_header();
  void write_pending_events();
  void append_bytes(std::span<const std::byte> bytes);

  File& file_;
  TradeFileHeader header_;
  std::uint64_t offset_ = sizeof(TradeFileHeader);
  std::vector<Event> pending_events_;
  std::vector<StoredEvent> stored_events_;
};

}  // namespace rankscan::replay
