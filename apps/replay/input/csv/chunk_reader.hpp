// Cuts a CSV file into chunks of whole rows. It reads sequentially, so that the file may be a pipe.
#pragma once

#include <cstddef>
#include <filesystem>
#include <future>
#include <string>
#include <string_view>

#include "replay/input/input_stream.hpp"

namespace rankscan::replay {

class ChunkReader {
 public:
  static constexpr std::size_t kMaxChunkBytes = 1 << 20;

  explicit ChunkReader(const std::filesystem::path& path);

  [[nodiscard]] const std::string& get_name() const noexcept { return stream_.get_name(); }
  [[nodiscard]] bool is_compressed() const noexcept { return stream_.is_compressed(); }
  // The text that follows the chunks taken so far. Empty at the end of the file.
  [[nodiscard]] std::string_view peek_text() const noexcept { return pending_chunk_.valid() ? next_chunk_ : buffer_; }
  // Discards the start of peek_text(), such as a title, before the first chunk is taken.
  void skip_bytes(std::size_t byte_count) { buffer_.erase(0, byte_count); }
  // The chunk ends after a row, unless no row ends within kMaxChunkBytes. Another thread reads ahead.
  [[nodiscard]] std::string take_chunk();

 private:
  [[nodiscard]] std::string read_chunk();
  void fill_buffer();

  InputStream stream_;
  std::string buffer_;
  std::string next_chunk_;
  std::future<std::string> pending_chunk_;  // Destroyed first, which joins the thread that uses stream_ and buffer_.
};

}  // namespace rankscan::replay
