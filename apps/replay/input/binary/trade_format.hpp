// A binary trade file is this header, a body as in segment_file.hpp, and the tables of input_tables.hpp.
#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "replay/input/binary/checked_read.hpp"
#include "replay/input/binary/segment_file.hpp"
#include "replay/input/event_stream.hpp"

namespace rankscan::replay {

// The first byte is not text, and the line end detects a transfer in text mode.
inline constexpr std::array<char, 8> kTradeFileMagic{'\x89', 'R', 'S', 'T', 'R', 'D', '\r', '\n'};
inline constexpr std::uint32_t kTradeFileVersion = 10;

struct TradeFileHeader {
  FormatPrefix format{kTradeFileMagic, kTradeFileVersion};
  std::uint32_t reserved = 0;
  SegmentLayout segments{};
  std::uint64_t fingerprint = 0;
  std::uint64_t file_bytes = 0;
  std::uint64_t header_checksum = 0;

  [[nodiscard]] std::uint64_t get_table_key() const noexcept { return fingerprint ^ segments.content_hash; }
};
static_assert(sizeof(TradeFileHeader) == 72);

struct TradeFileParts {
  EventSummary summary;
  std::unique_ptr<EventFile> events;
  std::shared_ptr<const StoredMetadata> metadata;
};

}  // namespace rankscan::replay
