#include "replay/input/direct_io.hpp"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <mutex>

#include "system/process_info.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t align_down(std::uint64_t offset) noexcept { return offset - offset % kDirectIoAlignment; }
constexpr std::uint64_t align_up(std::uint64_t offset) noexcept { return align_down(offset + kDirectIoAlignment - 1); }

// Times the direct transfers of this process, and ends them once many in a row were slow. Single ones also wait
// for the processor.
class DiskSpeedMonitor {
 public:
  [[nodiscard]] bool is_disk_fast() {
    const std::scoped_lock lock(mutex_);
    return slow_count_ < kMaxSlowCount;
  }

  template <typename Transfer>
  void time_transfer(std::size_t byte_count, const Transfer& transfer) {
    const auto start_time = std::chrono::steady_clock::now();
    const ActiveTransfer active(active_count_);
    transfer();
    const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
    if (byte_count < kIoWindowBytes) return;
    // Concurrent transfers share the disk's rate.
    const auto active_count = static_cast<double>(std::max(active.initial_count, active_count_.load()));
    const bool is_slow = static_cast<double>(byte_count) * active_count < duration.count() * min_bytes_per_second_;
    const std::scoped_lock lock(mutex_);
    if (slow_count_ < kMaxSlowCount) slow_count_ = is_slow ? slow_count_ + 1 : 0;
  }

 private:
  struct ActiveTransfer {
    explicit ActiveTransfer(std::atomic<int>& active_count) : count(active_count), initial_count(++active_count) {}
    ActiveTransfer(const ActiveTransfer&) = delete;
    ActiveTransfer& operator=(const ActiveTransfer&) = delete;
    ~ActiveTransfer() { --count; }

    std::atomic<int>& count;
    int initial_count;
  };

  // At this rate, a core waits about as long for the transfers of a row as it computes.
  static constexpr double kMinCoreBytesPerSecond = 150e6;
  static constexpr int kMaxSlowCount = 32;

  double min_bytes_per_second_ = kMinCoreBytesPerSecond * static_cast<double>(get_allowed_cores().size());
  std::atomic<int> active_count_ = 0;
  std::mutex mutex_;
  int slow_count_ = 0;
};

DiskSpeedMonitor& get_monitor() {
  static DiskSpeedMonitor monitor;
  return monitor;
}

}  // namespace

std::span<std::byte> AlignedBuffer::reserve_bytes(std::size_t byte_count) {
  if (byte_count > bytes_.size()) {
    std::size_t storage_bytes = byte_count + kDirectIoAlignment;
    storage_ = std::make_unique_for_overwrite<std::byte[]>(storage_bytes);
    void* address = storage_.get();
    bytes_ = {static_cast<std::byte*>(std::align(kDirectIoAlignment, byte_count, address, storage_bytes)), byte_count};
  }
  return bytes_.first(byte_count);
}

Bytes WindowReader::read_range(std::uint64_t offset, std::size_t byte_count, std::size_t window_bytes) {
  if (offset >= file_bytes_) return {};
  const std::uint64_t end = std::min(offset + byte_count, file_bytes_);
  if (offset < window_offset_ || end > window_offset_ + window_.size()) {
    const std::uint64_t begin = offset < window_offset_ ? end - std::min<std::uint64_t>(end, window_bytes) : offset;
    window_ = {};
    window_offset_ = align_down(std::min(begin, offset));
    const std::uint64_t window_end = std::clamp(window_offset_ + window_bytes, end, file_bytes_);
    const std::span<std::byte> buffer = buffer_.reserve_bytes(align_up(window_end) - window_offset_);
    if (file_bytes_ >= kIoWindowBytes && get_monitor().is_disk_fast() && !file_.is_cached(window_end - 1)) {
      get_monitor().time_transfer(buffer.size(),
                                  [&] { window_ = buffer.first(file_.read_at_directly(window_offset_, buffer)); });
    } else {
      window_ = buffer.first(file_.read_at(window_offset_, buffer));
    }
  }
  const Bytes rest = window_.subspan(std::min<std::uint64_t>(offset - window_offset_, window_.size()));
  return rest.first(std::min(byte_count, rest.size()));
}

void WindowWriter::append_bytes(Bytes bytes) {
  while (!bytes.empty()) {
    const std::span<std::byte> rest = window_.subspan(byte_count_ % kIoWindowBytes);
    const std::size_t byte_count = std::min(bytes.size(), rest.size());
    std::copy_n(bytes.data(), byte_count, rest.data());
    bytes = bytes.subspan(byte_count);
    byte_count_ += byte_count;
    if (byte_count == rest.size()) write_window(kIoWindowBytes);
  }
}

void WindowWriter::finish_file() {
  const std::size_t byte_count = byte_count_ % kIoWindowBytes;
  if (byte_count_ < kIoWindowBytes) return file_.write_next(window_.first(byte_count));
  std::ranges::fill(window_.first(align_up(byte_count)).subspan(byte_count), std::byte{0});
  write_window(align_up(byte_count));
}

void WindowWriter::write_window(std::size_t byte_count) {
  if (uses_page_cache_ || !get_monitor().is_disk_fast()) return file_.write_next(window_.first(byte_count));
  get_monitor().time_transfer(byte_count, [&] { file_.write_next_directly(window_.first(byte_count)); });
}

}  // namespace rankscan::replay
