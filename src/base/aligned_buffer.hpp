// Uninitialized memory with an alignment that is chosen at run time.
#pragma once

#include <cstddef>
#include <memory>
#include <new>

namespace rankscan {

struct AlignedDeleter {
  std::align_val_t alignment{};

  void operator()(std::byte* address) const noexcept { ::operator delete(address, alignment); }
};

using AlignedBuffer = std::unique_ptr<std::byte, AlignedDeleter>;

// `alignment` is a power of two. Throws std::bad_alloc.
[[nodiscard]] inline AlignedBuffer allocate_aligned(std::size_t byte_count, std::size_t alignment) {
  const AlignedDeleter deleter{std::align_val_t{alignment}};
  return {static_cast<std::byte*>(::operator new(byte_count, deleter.alignment)), deleter};
}

}  // namespace rankscan
