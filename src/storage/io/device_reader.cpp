#include "storage/io/device_reader.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <system_error>

namespace rankscan::storage {

std::span<std::byte> DeviceBuffer::resize(std::size_t byte_count) {
  if (byte_count > capacity_bytes_) {
    // The kernel pins a huge page for direct I/O at the cost of a small one.
    constexpr std::size_t kHugePageBytes = std::size_t{2} << 20U;
    const std::size_t capacity_bytes = std::bit_ceil(byte_count);
    const bool is_huge = capacity_bytes >= kHugePageBytes;
    data_ = allocate_aligned(capacity_bytes, is_huge ? kHugePageBytes : kDirectIoAlignment);
    capacity_bytes_ = capacity_bytes;
    if (is_huge) ::madvise(data_.get(), capacity_bytes, MADV_HUGEPAGE);
  }
  return {data_.get(), byte_count};
}

std::size_t DeviceReader::read_at(std::uint64_t offset, std::span<std::byte> buffer) {
  if (buffer.empty()) return 0;
  prefetch(offset, buffer.size());
  const std::size_t start = std::min<std::uint64_t>(offset - window_offset_, window_.size());
  const std::size_t byte_count = std::min(buffer.size(), window_.size() - start);
  std::copy_n(window_.data() + start, byte_count, buffer.data());
  return byte_count;
}

void DeviceReader::prefetch(std::uint64_t offset, std::size_t byte_count) {
  if (byte_count == 0 || !find_bytes(offset, byte_count).empty()) return;
  window_ = {};
  window_offset_ = offset - offset % kDirectIoAlignment;
  const std::span<std::byte> window = buffer_->resize((offset - window_offset_ + byte_count + kDirectIoAlignment - 1) /
                                                      kDirectIoAlignment * kDirectIoAlignment);
  window_ = window.first(read_window(window));
}

std::span<const std::byte> DeviceReader::find_bytes(std::uint64_t offset, std::size_t byte_count) const {
  if (offset < window_offset_ || offset + byte_count > window_offset_ + window_.size()) return {};
  return window_.subspan(offset - window_offset_, byte_count);
}

std::size_t DeviceReader::read_window(std::span<std::byte> window) {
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
  std::optional<DirectoryFile> file = directory_->open_file(name_);
  const bool is_direct = file && may_use_direct_io && file->request_direct_io();
  // A failed write-back is reported once.
  if (!is_direct && !(file && (directory_->flush_file(name_) || directory_->flush_file(name_)))) return;
  file_ = std::move(file);
}

}  // namespace rankscan::storage
