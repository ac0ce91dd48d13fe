#include "replay/input/binary/trade_file_writer.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/assert.hpp"
#include "replay/input/binary/file_section.hpp"
#include "replay/input/binary/time_table.hpp"
#include "replay/input/book_name.hpp"

namespace rankscan::replay {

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
}

void TradeFileWriter::extend_fingerprint(std::span<const std::byte> bytes) {
  header_.fingerprint = XXH3_64bits_withSeed(bytes.data(), bytes.size(), header_.fingerprint);
}

void TradeFileWriter::append_block(std::span<StoredEvent> block) {
  extend_fingerprint(std::as_bytes(block));
  if (block.empty() || file_ == nullptr) {
    return;
  }
  const BlockKey key = keys_.emplace_back(static_cast<BlockKey>(header_.fingerprint));
  for (StoredEvent& event : block) {
    event.checksum ^= key;
  }
  append_bytes(std::as_bytes(block));
}

void TradeFileWriter::append_events(std::span<const Event> events) {
  while (!events.empty()) {
    const std::span<StoredEvent> free_space = std::span(block_).subspan(header_.event_count % kBlockEventCount);
    const std::size_t count = std::min(events.size(), free_space.size());
    encode_events(events.first(count), header_.event_count, free_space.first(count));
    header_.event_count += count;
    events = events.subspan(count);
    if (count == free_space.size()) {
      append_block(block_);
    }
  }
}

EventSummary TradeFileWriter::finish(std::vector<std::string> book_names, std::vector<TimeRange> time_ranges,
                                     std::vector<BookProperties> properties, const StoredRows& rows) {
  RANKSCAN_ASSERT(book_names.size() <= kMaxBookCount);
  append_block(std::span(block_).first(header_.event_count % kBlockEventCount));
  const std::string table = encode_book_names(book_names);
  extend_fingerprint(std::as_bytes(std::span(table)));
  append_bytes(std::as_bytes(std::span(table)));
  EventSummary summary{header_.event_count, header_.fingerprint, std::move(book_names), std::move(time_ranges),
                       std::move(properties)};
  append_bytes(encode_time_table(summary));
  if (file_ != nullptr) {
    std::array<std::uint64_t, kRowListCount> list_sizes{};
    std::ranges::transform(rows.lists, list_sizes.begin(),
                           [](const BlockList& list) { return list.get_digest().byte_count; });
    offset_ = write_section(*file_, offset_, 0, std::as_bytes(std::span(list_sizes)));
    for (const BlockList& list : rows.lists) {
      offset_ = list.copy_blocks(*file_, offset_);
    }
    offset_ = write_section(*file_, offset_, header_.fingerprint, rows.table);
  }
  for (BlockKey& key : keys_) {
    key ^= static_cast<BlockKey>(header_.fingerprint);
  }
  append_bytes(std::as_bytes(std::span(keys_)));
  header_.symbol_table_bytes = static_cast<std::uint32_t>(table.size());
  header_.symbol_table_checksum = compute_symbol_table_checksum(table);
  header_.header_checksum = compute_header_checksum(header_);
  write_bytes(0, std::as_bytes(std::span(&header_, 1)));
  return summary;
}

}  // namespace rankscan::replay
