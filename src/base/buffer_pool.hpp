// Keeps the memory of large messages. A new vector of a MiB costs a page fault for each page, which takes longer than
// encrypting it.
#pragma once

#include <cstddef>
#include <mutex>
#include <vector>

namespace rankscan {

// Thread-safe.
class BufferPool {
 public:
  // Returns the buffer that was used last, which a cache may still hold, with its earlier size and contents.
  [[nodiscard]] std::vector<std::byte> take_buffer() {
    const std::scoped_lock lock(mutex_);
    if (buffers_.empty()) return {};
    std::vector<std::byte> buffer = std::move(buffers_.back());
    buffers_.pop_back();
    return buffer;
  }

  void return_buffer(std::vector<std::byte> buffer) {
    const std::scoped_lock lock(mutex_);
    if (buffers_.size() < kMaxBufferCount && buffer.capacity() <= kMaxBufferBytes)
      buffers_.push_back(std::move(buffer));
  }

 private:
  static constexpr std::size_t kMaxBufferCount = 8;
  static constexpr std::size_t kMaxBufferBytes = std::size_t{8} << 20U;

  std::mutex mutex_;
  std::vector<std::vector<std::byte>> buffers_;
};

}  // namespace rankscan
