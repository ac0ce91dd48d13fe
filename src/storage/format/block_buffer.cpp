#include "storage/format/block_buffer.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <new>
#include <utility>

#include "base/assert.hpp"
#include "storage/format/checksum.hpp"

namespace rankscan::storage {
namespace {

std::byte* check_mapping(void* address) {
  if (address == MAP_FAILED) throw std::bad_alloc();
  return static_cast<std::byte*>(address);
}

std::byte* map_memory(std::size_t byte_count) {
  return check_mapping(::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

}  // namespace

BlockBuffer::BlockBuffer(std::size_t capacity_bytes)
    : data_(map_memory(capacity_bytes)), capacity_bytes_(capacity_bytes) {
  // open(2) requires this of a private buffer of direct I/O, in case the program forks.
  ::madvise(data_, capacity_bytes_, MADV_DONTFORK);
}

BlockBuffer::~BlockBuffer() { ::munmap(data_, capacity_bytes_); }

void BlockBuffer::reset(std::uint64_t first_step) noexcept {
  closed_bytes_ = 0;
  open_bytes_ = open_input_bytes_ = 0;
  first_step_ = first_step;
  index_.clear();
}

[[gnu::hot]] void BlockBuffer::reserve_capacity(std::size_t byte_count) {
  if (byte_count > SIZE_MAX / 4) throw std::bad_alloc();
  const std::size_t required_bytes = get_block_bytes(closed_bytes_ + open_bytes_ + byte_count, index_.size() + 1);
  if (required_bytes > capacity_bytes_) [[unlikely]] {
    const std::size_t new_capacity_bytes = std::max(required_bytes, 2 * capacity_bytes_);
    // ThreadSanitizer sees mmap but not mremap, and would take an earlier user of the new addresses for a race.
    void* const target = map_memory(new_capacity_bytes);
    data_ = check_mapping(::mremap(data_, capacity_bytes_, new_capacity_bytes, MREMAP_MAYMOVE | MREMAP_FIXED, target));
    capacity_bytes_ = new_capacity_bytes;
  }
}

[[gnu::hot]] std::span<std::byte> BlockBuffer::extend_extent(std::size_t byte_count, std::size_t input_bytes) {
  reserve_capacity(byte_count);
  open_input_bytes_ = input_bytes;
  std::byte* const begin = data_ + sizeof(BlockHeader) + closed_bytes_ + open_bytes_;
  open_bytes_ += byte_count;
  return {begin, byte_count};
}

[[gnu::hot]] void BlockBuffer::close_extent() {
  reserve_capacity(0);  // For the index entry.
  index_.emplace_back(open_bytes_, std::exchange(open_input_bytes_, 0), compute_checksum(get_open_extent()));
  closed_bytes_ += std::exchange(open_bytes_, 0);
}

void BlockBuffer::split_at(std::uint64_t step, BlockBuffer& tail) {
  RANKSCAN_ASSERT(first_step_ <= step && step < get_steps().end);
  const std::span<const IndexEntry> moved_entries = std::span(index_).subspan(step - first_step_);
  for (const IndexEntry& entry : moved_entries) closed_bytes_ -= entry.get_byte_count();
  const std::byte* extent = data_ + sizeof(BlockHeader) + closed_bytes_;
  tail.reset(step);
  for (const IndexEntry& entry : moved_entries) {
    std::copy_n(extent, entry.get_byte_count(),
                tail.extend_extent(entry.get_byte_count(), entry.get_input_bytes()).data());
    tail.close_extent();
    extent += entry.get_byte_count();
  }
  index_.resize(step - first_step_);
  open_bytes_ = open_input_bytes_ = 0;
}

std::span<const std::byte> BlockBuffer::encode_block(BlockHeader header, std::uint64_t file_offset) noexcept {
  RANKSCAN_ASSERT(index_.size() <= kMaxBlockStepCount && get_encoded_bytes() <= capacity_bytes_);
  RANKSCAN_ASSERT(file_offset % kBlockAlignment == 0);
  const std::span<const std::byte> index_bytes = std::as_bytes(std::span(index_));
  header.step_count = static_cast<std::uint16_t>(index_.size());
  header.first_step = first_step_;
  header.payload_bytes = closed_bytes_;
  header.index_checksum = compute_index_checksum();
  header.checksum = header.compute_header_checksum(file_offset);
  std::memcpy(data_, &header, sizeof(header));
  std::byte* const padding = std::ranges::copy(index_bytes, data_ + sizeof(header) + closed_bytes_).out;
  std::fill(padding, data_ + get_encoded_bytes(), std::byte{0});
  return {data_, get_encoded_bytes()};
}

std::uint64_t BlockBuffer::compute_index_checksum() const noexcept {
  return compute_checksum(std::as_bytes(std::span(index_)));
}

}  // namespace rankscan::storage
