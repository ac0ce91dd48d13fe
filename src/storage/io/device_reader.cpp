#include "storage/io/device_reader.hpp"

#include <algorithm>
#include <system_error>

namespace rankscan::storage {

std::size_t DeviceReader::read_at(std::uint64_t offset, std::span<std::byte> buffer) {
  if (buffer.empty()) return 0;
  prefetch(offset, buffer.size());
  const std::size_t start = std::min<std::uint64_t>(offset - window_offset_, window_bytes_);
  const std::size_t byte_count = std::min(buffer.size(), window_bytes_ - start);
  std::copy_n(window_.get() + start, byte_count, buffer.begin());
  return byte_count;
}

void DeviceReader::prefetch(std::uint64_t offset, std::size_t byte_count) {
  if (offset >= window_offset_ && offset + byte_count <= window_offset_ + window_bytes_) return;
  window_bytes_ = 0;
  window_offset_ = offset - offset % kDirectIoAlignment;
  const std::size_t aligned_bytes =
      (offset - window_offset_ + byte_count + kDirectIoAlignment - 1) / kDirectIoAlignment * kDirectIoAlignment;
  if (aligned_bytes > window_capacity_bytes_) {
    window_ = allocate_aligned(aligned_bytes, kDirectIoAlignment);
    window_capacity_bytes_ = aligned_bytes;
  }
  window_bytes_ = read_window(aligned_bytes);
}

std::size_t DeviceReader::read_window(std::size_t byte_count) {
  const std::span<std::byte> window(window_.get(), byte_count);
  if (!file_) open_file(true);
  if (!file_) return 0;
  try {
    return file_->read_at(window_offset_, window);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::invalid_argument) throw;  // Direct I/O needs a larger alignment on this device.
  }
  open_file(false);
  return file_ ? file_->read_at(window_offset_, window) : 0;
}

void DeviceReader::open_file(bool may_use_direct_io) {
  file_.reset();
  std::optional<File> file = directory_->open_file(name_);
  const bool is_direct = file && may_use_direct_io && file->request_direct_io();
  // A failed write-back is reported once.
  if (!is_direct && !(file && (directory_->flush_file(name_) || directory_->flush_file(name_)))) return;
  file_ = std::move(file);
}

}  // namespace rankscan::storage
