// Reads a file or a pipe sequentially, and decompresses it if it begins as gzip or zstd data does.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "replay/input/direct_io.hpp"

namespace rankscan::replay {

class Decompressor;

inline constexpr std::size_t kInputPieceBytes = 256 << 10;

// Gets consecutive bytes from the start of a compressed file. Only the last call has no multiple of kInputPieceBytes.
using InputObserver = std::function<void(Bytes)>;

class InputStream {
 public:
  explicit InputStream(const std::filesystem::path& path, InputObserver observe_input = {});
  ~InputStream();

  [[nodiscard]] const std::string& get_name() const noexcept { return file_.get_name(); }
  [[nodiscard]] bool is_compressed() const noexcept { return decompressor_ != nullptr; }
  [[nodiscard]] const File& get_file() const noexcept { return file_; }

  // Returns the byte count, which is less than buffer.size() only at the end of the data. Throws InputError, without
  // the file's name, if compressed data is truncated or corrupt.
  [[nodiscard]] std::size_t read_next(std::span<std::byte> buffer);
  // The next `byte_count` bytes, or all if there are fewer, without consuming them. Valid until the next call.
  [[nodiscard]] std::string_view peek_text(std::size_t byte_count);
  void skip_peeked_bytes(std::size_t byte_count) noexcept { peeked_offset_ += byte_count; }

 private:
  void fill_input(std::size_t byte_count);
  [[nodiscard]] std::size_t read_unpeeked(std::span<std::byte> buffer);

  File file_;
  std::optional<WindowReader> regular_file_;
  AlignedBuffer pipe_buffer_;
  std::uint64_t file_offset_ = 0;  // After input_.
  Bytes input_;                    // What has been read, and is not consumed.
  InputObserver observe_input_;
  std::unique_ptr<Decompressor> decompressor_;
  bool is_between_frames_ = false;
  std::string peeked_text_;
  std::size_t peeked_offset_ = 0;  // Of the part of peeked_text_ that is not consumed.
};

}  // namespace rankscan::replay
