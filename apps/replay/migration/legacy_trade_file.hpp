// Binary trade files of versions 1 to 7: the header, the events, the symbol table, the time table (from version 3), the
// row lists (6), the row table (5) and the key table (3).
#pragma once

#include <cstdint>
#include <memory>

#include "replay/input/binary/trade_format.hpp"

namespace rankscan::replay {

struct LegacyTradeFileHeader {
  FormatPrefix format{kTradeFileMagic, 7};
  std::uint32_t symbol_table_bytes = 0;
  std::uint64_t event_count = 0;
  std::uint64_t fingerprint = 0;
  std::uint64_t symbol_table_checksum = 0;
  std::uint64_t header_checksum = 0;
};
static_assert(sizeof(LegacyTradeFileHeader) == 48);

// Checks the header, the file size and the tables. Throws InputError or std::system_error.
[[nodiscard]] TradeFileParts open_legacy_trade_file(const std::shared_ptr<File>& file);

}  // namespace rankscan::replay
