// Random access to a binary trade file, with bounded memory. docs/trade-files.md specifies the format.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "replay/input/event.hpp"
#include "replay/input/file.hpp"
#include "replay/input/trade_format.hpp"

namespace rankscan::replay {

// Not thread-safe. Throws InputError for a truncated or corrupt file, and std::system_error if it cannot be read.
class TradeFile {
 public:
  static constexpr std::size_t kMaxReadCount = 4096;

  // Checks the header, the file size and the symbol table. Each event is checked when it is read.
  explicit TradeFile(const std::filesystem::path& path);

  // The symbol of each book, in order of first appearance.
  [[nodiscard]] const std::vector<std::string>& get_symbols() const noexcept { return symbols_; }
  [[nodiscard]] std::uint64_t get_event_count() const noexcept { return header_.event_count; }
  // A hash of the events and symbols. CSV files that differ only in formatting have the same fingerprint.
  [[nodiscard]] std::uint64_t get_fingerprint() const noexcept { return header_.fingerprint; }

  // Returns the first min(end - begin, kMaxReadCount) events of [begin, end), valid until the next call. A range that
  // the previous call returned is not read again. Throws std::out_of_range unless begin <= end <= get_event_count().
  [[nodiscard]] std::span<const Event> read_events(std::uint64_t begin, std::uint64_t end);

  // Calls visit(const Event&) for each event of [begin, end), in order.
  template <typename Visitor>
  void visit_events(std::uint64_t begin, std::uint64_t end, Visitor&& visit) {
    while (begin != end) {
      const std::span<const Event> events = read_events(begin, end);
      for (const Event& event : events) {
        visit(event);
      }
      begin += events.size();
    }
  }

 private:
  void read_header();
  void read_symbols();
  void read_exactly(std::uint64_t offset, std::span<std::byte> buffer) const;
  void load_events(std::uint64_t begin, std::size_t count);

  File file_;
  TradeFileHeader header_;
  std::vector<std::string> symbols_;
  std::vector<StoredEvent> stored_events_;
  std::vector<Event> events_;  // The checked events of [loaded_begin_, loaded_end_), then stale ones.
  std::uint64_t loaded_begin_ = 0;
  std::uint64_t loaded_end_ = 0;
};

}  // namespace rankscan::replay
