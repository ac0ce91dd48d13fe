#include "system/file_io.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace rankscan::file_io {

Result open_file(const char* path, int flags) noexcept {
  constexpr mode_t kCreationMode = 0666;
  return retry_on_interrupt([&] { return ::open(path, flags | O_CLOEXEC, kCreationMode); });
}

Result read_next(int descriptor, std::span<std::byte> buffer) noexcept {
  return retry_on_interrupt([&] { return ::read(descriptor, buffer.data(), buffer.size()); });
}

Result read_at(int descriptor, std::uint64_t offset, std::span<std::byte> buffer) noexcept {
  return retry_on_interrupt(
      [&] { return ::pread(descriptor, buffer.data(), buffer.size(), static_cast<off_t>(offset)); });
}

Result write_next(int descriptor, std::span<const std::byte> bytes) noexcept {
  return retry_on_interrupt([&] { return ::write(descriptor, bytes.data(), bytes.size()); });
}

Result write_at(int descriptor, std::uint64_t offset, std::span<const std::byte> bytes) noexcept {
  return retry_on_interrupt(
      [&] { return ::pwrite(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset)); });
}

Result start_writeback(int descriptor, std::uint64_t offset, std::uint64_t byte_count) noexcept {
  return retry_on_interrupt([&] {
    return ::sync_file_range(descriptor, static_cast<off_t>(offset), static_cast<off_t>(byte_count),
                             SYNC_FILE_RANGE_WRITE);
  });
}

Result sync_file(int descriptor) noexcept {
  return retry_on_interrupt([&] { return ::fsync(descriptor); });
}

}  // namespace rankscan::file_io
