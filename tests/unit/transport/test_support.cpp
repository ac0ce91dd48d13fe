#include "unit/transport/test_support.hpp"

#include <cstdlib>
#include <new>

namespace {
thread_local std::size_t allocation_count = 0;
}  // namespace

std::size_t rankscan::transport::get_allocation_count() { return allocation_count; }

// All unaligned forms are replaced, because a sanitizer's own forms do not forward to one another.
void* operator new(std::size_t byte_count, const std::nothrow_t& /*tag*/) noexcept {
  ++allocation_count;
  return std::malloc(byte_count);
}

void* operator new(std::size_t byte_count) {
  void* memory = operator new(byte_count, std::nothrow);
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}

void* operator new[](std::size_t byte_count) { return operator new(byte_count); }
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*byte_count*/) noexcept { std::free(memory); }
void operator delete[](void* memory) noexcept { std::free(memory); }
void operator delete[](void* memory, std::size_t /*byte_count*/) noexcept { std::free(memory); }
