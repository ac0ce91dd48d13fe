// Large transfers past the page cache. In a virtual machine that returns free memory to its host, a fresh page costs
// more than a transfer from a fast disk. A process whose disks prove too slow for its cores uses the page cache
// instead.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/bytes.hpp"
#include "system/file.hpp"

namespace rankscan::replay {

inline constexpr std::size_t kIoWindowBytes = std::size_t{2} << 20U;

// Uninitialised memory at a multiple of kDirectIoAlignment.
class AlignedBuffer {
 public:
  // The contents are lost if `byte_count` exceeds all earlier ones.
  [[nodiscard]] std::span<std::byte> reserve_bytes(std::size_t byte_count);

 private:
  std::unique_ptr<std::byte[]> storage_;
  std::span<std::byte> bytes_;
};

// Reads a regular file in windows. Pages that are already cached are read from the cache.
class WindowReader {
 public:
  // `file` outlives the reader, and no other thread reads it during read_range.
  explicit WindowReader(const File& file) : file_(file), file_bytes_(file.get_size()) {}

  // Returns fewer than `byte_count` bytes only at the end of the file. They are valid until the next call. If they are
  // outside the current window, it reads one of at least `window_bytes`, in the direction of the accesses.
  [[nodiscard]] Bytes read_range(std::uint64_t offset, std::size_t byte_count, std::size_t window_bytes = 0);

 private:
  const File& file_;
  std::uint64_t file_bytes_;
  AlignedBuffer buffer_;
  std::uint64_t window_offset_ = 0;
  Bytes window_;
};

// Appends to an empty file. A file of less than one window goes to the page cache.
class WindowWriter {
 public:
  // `file` outlives the writer.
  explicit WindowWriter(File& file) : file_(file), window_(buffer_.reserve_bytes(kIoWindowBytes)) {}

  void append_bytes(Bytes bytes);
  // For all later windows.
  void use_page_cache() noexcept { uses_page_cache_ = true; }
  [[nodiscard]] std::uint64_t get_byte_count() const noexcept { return byte_count_; }
  // It pads a file of more than one window with zeros to a multiple of kDirectIoAlignment.
  void finish_file();

 private:
  void write_window(std::size_t byte_count);

  File& file_;
  AlignedBuffer buffer_;
  std::span<std::byte> window_;
  std::uint64_t byte_count_ = 0;
  bool uses_page_cache_ = false;
};

}  // namespace rankscan::replay
