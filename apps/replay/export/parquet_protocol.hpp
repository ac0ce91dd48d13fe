// The messages between a Parquet encoder and `rankscan-parquet write`. Each is in shared memory, and its size is sent
// on the socket as a u64. The first request is the schema. Each later one is a batch, or empty to finish the file.
// Each reply has the file's next bytes.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <bit>
#include <system_error>

#include "replay/export/table.hpp"

namespace rankscan::replay {

// The argument of `write`. Change it with the messages, or with the bytes of the files.
inline constexpr std::string_view kParquetProtocolVersion = "2";

// Maps a memory file that two processes use in turns.
class MessageMemory {
 public:
  explicit MessageMemory(int descriptor) noexcept : descriptor_(descriptor) {}
  MessageMemory(const MessageMemory&) = delete;
  MessageMemory& operator=(const MessageMemory&) = delete;
  ~MessageMemory() { unmap(); }

  // Keeps the content, but invalidates earlier results.
  [[nodiscard]] std::span<std::byte> map_bytes(std::size_t byte_count) {
    if (byte_count <= mapping_.size()) return mapping_.first(byte_count);
    unmap();
    const std::size_t capacity = std::bit_ceil(byte_count);
    // Unlike ftruncate, this never shrinks what the other process has mapped.
    if (const int error_number = ::posix_fallocate(descriptor_, static_cast<off_t>(capacity - 1), 1)) {
      throw std::system_error(error_number, std::generic_category(), "cannot allocate shared memory");
    }
    void* const address = ::mmap(nullptr, capacity, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, 0);
    if (address == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "cannot map shared memory");
    mapping_ = {static_cast<std::byte*>(address), capacity};
    return mapping_.first(byte_count);
  }

 private:
  void unmap() noexcept {
    if (!mapping_.empty()) ::munmap(mapping_.data(), mapping_.size());
    mapping_ = {};
  }

  int descriptor_;
  std::span<std::byte> mapping_;
};

// A batch is its row count, and then each buffer of each column after its size. Each item begins at a multiple of this.
inline constexpr std::size_t kMessageAlignment = 16;

[[nodiscard]] constexpr std::size_t align_message_size(std::size_t byte_count) noexcept {
  return (byte_count + kMessageAlignment - 1) / kMessageAlignment * kMessageAlignment;
}

}  // namespace rankscan::replay
