// Reads a file from its device, so that the page cache cannot return bytes that the device has lost or refused.
#pragma once

#include "base/aligned_buffer.hpp"
#include "storage/io/directory.hpp"

namespace rankscan::storage {

// It uses direct I/O. Where the file system has none, it synchronises the file and drops its cached pages instead.
class DeviceReader {
 public:
  DeviceReader(const Directory& directory, std::string name) : directory_(&directory), name_(std::move(name)) {}

  // Like File::read_at. A missing file is empty.
  [[nodiscard]] std::size_t read_at(std::uint64_t offset, std::span<std::byte> buffer);
  // Reads these bytes with one request, unless the latest one has included them.
  void prefetch(std::uint64_t offset, std::size_t byte_count);

 private:
  void open_file(bool may_use_direct_io);
  std::size_t read_window(std::size_t byte_count);

  const Directory* directory_;
  std::string name_;
  std::optional<File> file_;
  AlignedBuffer window_;
  std::size_t window_capacity_bytes_ = 0;
  std::uint64_t window_offset_ = 0;
  std::size_t window_bytes_ = 0;
};

}  // namespace rankscan::storage
