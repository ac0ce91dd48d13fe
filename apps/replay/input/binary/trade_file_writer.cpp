#include "replay/input/binary/trade_file_writer.hpp"

#include <xxhash.h>

#include <algorithm>

#include "replay/input/book_name.hpp"

namespace rankscan::replay {
namespace {

// Part of the format: the fingerprint is chained over blocks of this size.
constexpr std::size_t kBlockEventCount = 16'384;

}  // namespace

TradeFileWriter::TradeFileWriter(File* file) : file_(file), block_(kBlockEventCount) {
  write_bytes(0, std::as_bytes(std::span(&header_, 1)));
}

void TradeFileWriter::write_bytes(std::uint64_t offset, std::span<const std::byte> bytes) {
  if (file_ != nullptr) {
    file_->write_at(offset, bytes);
  }
}

void TradeFileWriter::append_bytes(std::span<const std::byte> bytes) {
  write_bytes(offset_, bytes);
  offset_ += bytes.size();
  header_.fingerprint = XXH3_64bits_withSeed(bytes.data(), bytes.size(), header_.fingerprint);
}

void TradeFileWriter::append_events(std::span<const Event> events) {
  while (!events.empty()) {
    const std::span<StoredEvent> free_space = std::span(block_).subspan(header_.event_count % kBlockEventCount);
    const std::size_t count = std::min(events.size(), free_space.size());
    encode_events(events.first(count), header_.event_count, free_space.first(count));
    header_.event_count += count;
    events = events.subspan(count);
    if (count == free_space.size()) {
      append_bytes(std::as_bytes(std::span(block_)));
    }
  }
}

EventSummary TradeFileWriter::finish(std::vector<std::string> book_names) {
  append_bytes(std::as_bytes(std::span(block_).first(header_.event_count % kBlockEventCount)));
  const std::string table = encode_book_names(book_names);
  append_bytes(std::as_bytes(std::span(table)));
  header_.symbol_table_bytes = static_cast<std::uint32_t>(table.size());
  header_.symbol_table_checksum = compute_symbol_table_checksum(table);
  header_.header_checksum = compute_header_checksum(header_);
  write_bytes(0, std::as_bytes(std::span(&header_, 1)));
  return {header_.event_count, header_.fingerprint, std::move(book_names)};
}

}  // namespace rankscan::replay
