#include "replay/input/trade_file_writer.hpp"

#include <xxhash.h>

namespace rankscan::replay {

TradeFileWriter::TradeFileWriter(File& file) : file_(file) { write_header(); }

void TradeFileWriter::write_header() { file_.write_at(0, std::as_bytes(std::span(&header_, 1))); }

void TradeFileWriter::append_bytes(std::span<const std::byte> bytes) {
  file_.write_at(offset_, bytes);
  offset_ += bytes.size();
  header_.fingerprint = XXH3_64bits_withSeed(bytes.data(), bytes.size(), header_.fingerprint);
}

void TradeFileWriter::write_pending_events() {
  stored_events_.resize(pending_events_.size());
  encode_events(pending_events_, header_.event_count, stored_events_);
  append_bytes(std::as_bytes(std::span(stored_events_)));
  header_.event_count += pending_events_.size();
  pending_events_.clear();
}

TradeFileHeader TradeFileWriter::finish(std::span<const std::string> symbols) {
  write_pending_events();
  std::string table;
  for (const std::string& symbol : symbols) {
    table += static_cast<char>(symbol.size());
    table += symbol;
  }
  append_bytes(std::as_bytes(std::span(table)));
  header_.symbol_table_bytes = static_cast<std::uint32_t>(table.size());
  header_.symbol_table_checksum = compute_symbol_table_checksum(table);
  header_.header_checksum = compute_header_checksum(header_);
  write_header();
  return header_;
}

}  // namespace rankscan::replay
