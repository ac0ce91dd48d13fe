// Reuses the buffers of fragments. Each passes from one thread to another, so the allocator would return it to the
// kernel, and the next one would take a fault for each page.
#pragma once

#include <cstddef>
#include <map>
#include <mutex>
#include <vector>

namespace rankscan::input {

// Thread-safe.
class BufferPool {
 public:
  // Returns an empty buffer with at least this capacity, and at most twice as much.
  [[nodiscard]] std::vector<std::byte> take_buffer(std::size_t byte_count) {
    std::unique_lock lock(mutex_);
    if (const auto entry = buffers_.lower_bound(byte_count);
        entry != buffers_.end() && entry->first <= 2 * byte_count) {
      total_bytes_ -= entry->first;
      return std::move(buffers_.extract(entry).mapped());
    }
    lock.unlock();
    std::vector<std::byte> buffer;
    buffer.reserve(byte_count + byte_count / 8);
    return buffer;
  }

  void return_buffer(std::vector<std::byte> buffer) {
    const std::size_t byte_count = buffer.capacity();
    buffer.clear();
    const std::scoped_lock lock(mutex_);
    if (total_bytes_ + byte_count > kMaxTotalBytes) return;
    total_bytes_ += byte_count;
    buffers_.emplace(byte_count, std::move(buffer));
  }

 private:
  static constexpr std::size_t kMaxTotalBytes = std::size_t{64} << 20U;

  std::mutex mutex_;
  std::multimap<std::size_t, std::vector<std::byte>> buffers_;  // By capacity.
  std::size_t total_bytes_ = 0;
};

}  // namespace rankscan::input
