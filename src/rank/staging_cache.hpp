// The staging memory that a communicator keeps between its calls. New pages cost more than the copies into them, but a
// program can have many communicators, and may make a long call only once.
#pragma once

#include <cstdint>
#include <utility>

#include "protocol/engine/pending_call.hpp"

namespace rankscan::runtime {

// A free call keeps its short buffer. One long buffer is kept while long calls repeat, and the kernel may reclaim it.
class StagingCache {
 public:
  // For a call that is no longer free.
  void record_reuse(const protocol::StagingBuffer& buffer) noexcept { short_bytes_ -= buffer.get_capacity(); }

  // Gives `buffer` the long buffer, if there is one and `call` needs one.
  void prepare_buffer(protocol::StagingBuffer& buffer, const Call& call) noexcept {
    ++call_count_;
    if (long_buffer_.get_capacity() == 0) return;
    if (protocol::count_staging_bytes(call) > kMaxShortBufferBytes) {
      buffer = std::exchange(long_buffer_, {});
    } else if (call_count_ >= repetition_end_) {
      long_buffer_ = {};
    }
  }

  // For a call that becomes free.
  void release_buffer(protocol::StagingBuffer& buffer) noexcept {
    const std::uint64_t byte_count = buffer.get_capacity();
    if (byte_count <= kMaxShortBufferBytes && short_bytes_ + byte_count <= kMaxShortBytes) {
      short_bytes_ += byte_count;
      return;
    }
    protocol::StagingBuffer released = std::exchange(buffer, {});
    if (byte_count <= kMaxShortBufferBytes || byte_count > kMaxLongBufferBytes) return;
    if (call_count_ >= std::exchange(repetition_end_, call_count_ + kMaxRepetitionDistance)) return;
    released.allow_reclaim();
    long_buffer_ = std::move(released);
  }

 private:
  static constexpr std::uint64_t kMaxShortBufferBytes = std::uint64_t{4} << 20U;
  static constexpr std::uint64_t kMaxShortBytes = std::uint64_t{16} << 20U;
  static constexpr std::uint64_t kMaxLongBufferBytes = std::uint64_t{1} << 28U;
  static constexpr std::uint64_t kMaxRepetitionDistance = 16;  // In calls.

  std::uint64_t short_bytes_ = 0;  // Of the free calls.
  std::uint64_t call_count_ = 0;
  std::uint64_t repetition_end_ = 0;  // A long call before this count repeats the previous one.
  protocol::StagingBuffer long_buffer_;
};

}  // namespace rankscan::runtime
