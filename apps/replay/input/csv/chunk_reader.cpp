#include "replay/input/csv/chunk_reader.hpp"

#include <cstdint>
#include <span>
#include <utility>

namespace rankscan::replay {
namespace {

// Returns the size of the whole rows at the start of `text`, or all of its size if no row ends in it. A line break
// ends a row if an even number of quotes precedes it, because the tokenizer refuses any other use of a quote.
std::size_t find_last_row_end(std::string_view text) {
  std::uint8_t quote_parity = 0;  // A byte, so that the loop vectorises.
  for (const char character : text) {
    quote_parity ^= static_cast<std::uint8_t>(character == '"');
  }
  for (std::size_t end = text.size(); end > 0; --end) {
    const char character = text[end - 1];
    // A final carriage return may be the first half of a CRLF.
    if (quote_parity == 0 && (character == '\n' || (character == '\r' && end < text.size()))) {
      return end;
    }
    quote_parity ^= static_cast<std::uint8_t>(character == '"');
  }
  return text.size();
}

}  // namespace

ChunkReader::ChunkReader(const std::filesystem::path& path) : stream_(path) { fill_buffer(); }

std::string ChunkReader::take_chunk() {
  const bool is_first = !pending_chunk_.valid();
  std::string chunk = is_first ? read_chunk() : std::move(next_chunk_);
  next_chunk_ = is_first ? read_chunk() : pending_chunk_.get();
  pending_chunk_ = std::async(next_chunk_.empty() ? std::launch::deferred : std::launch::async | std::launch::deferred,
                              &ChunkReader::read_chunk, this);
  return chunk;
}

std::string ChunkReader::read_chunk() {
  fill_buffer();
  const std::size_t chunk_bytes = find_last_row_end(buffer_);
  std::string chunk = std::exchange(buffer_, buffer_.substr(chunk_bytes));
  chunk.resize(chunk_bytes);
  return chunk;
}

void ChunkReader::fill_buffer() {
  const std::size_t carried_bytes = buffer_.size();
  buffer_.resize(kMaxChunkBytes);
  buffer_.resize(carried_bytes + stream_.read_next(std::as_writable_bytes(std::span(buffer_).subspan(carried_bytes))));
}

}  // namespace rankscan::replay
