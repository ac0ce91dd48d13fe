// Reads a file from its device, so that the page cache cannot return bytes that the device has lost or refused.
#pragma once

#include "base/aligned_buffer.hpp"
#include "storage/io/directory.hpp"

namespace rankscan::storage {

// The memory of one DeviceReader at a time. It outlives them, because new pages cost more than reading into them.
class DeviceBuffer {
 public:
  // Discards the contents.
  std::span<std::byte> resize(std::size_t byte_count);

 private:
  AlignedBuffer data_;
  std::size_t capacity_bytes_ = 0;
};

// It uses direct I/O. Where the file system has none, it synchronises the file and drops its cached pages instead.
class DeviceReader {
 public:
  DeviceReader(const Directory& directory, std::string name, DeviceBuffer& buffer)
      : directory_(&directory), name_(std::move(name)), buffer_(&buffer) {}

  // Like File::read_at. A missing file is empty.
  [[nodiscard]] std::size_t read_at(std::uint64_t offset, std::span<std::byte> buffer);
  // Reads these bytes with one request, unless the latest one has included them.
  void prefetch(std::uint64_t offset, std::size_t byte_count);
  // Returns them if the latest request has included them, and otherwise nothing.
  [[nodiscard]] std::span<const std::byte> find_bytes(std::uint64_t offset, std::size_t byte_count) const;

 private:
  void open_file(bool may_use_direct_io);
  std::size_t read_window(std::span<std::byte> window);

  const Directory* directory_;
  std::string name_;
  DeviceBuffer* buffer_;
  std::optional<DirectoryFile> file_;
  std::span<const std::byte> window_;  // In buffer_.
  std::uint64_t window_offset_ = 0;
};

}  // namespace rankscan::storage
