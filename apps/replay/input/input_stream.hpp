// Reads a file or a pipe sequentially, and decompresses it if it begins as gzip or zstd data does.
#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "replay/input/file.hpp"

namespace rankscan::replay {

class Decompressor;

class InputStream {
 public:
  explicit InputStream(const std::filesystem::path& path);
  ~InputStream();

  [[nodiscard]] const std::string& get_name() const noexcept { return file_.get_name(); }
  [[nodiscard]] bool is_compressed() const noexcept { return decompressor_ != nullptr; }

  // Returns the byte count, which is less than buffer.size() only at the end of the data. Throws InputError, without
  // the file's name, if compressed data is truncated or corrupt.
  [[nodiscard]] std::size_t read_next(std::span<std::byte> buffer);

 private:
  void fill_input();

  File file_;
  std::vector<std::byte> input_buffer_;
  std::span<const std::byte> input_;  // The part of input_buffer_ that is not consumed.
  std::unique_ptr<Decompressor> decompressor_;
  bool is_between_frames_ = false;
};

}  // namespace rankscan::replay
