#include "unit/transport/test_support.hpp"

#include <atomic>
#include <cstdlib>
#include <new>

namespace {
thread_local std::size_t allocation_count = 0;
thread_local bool is_selecting_thread = false;
std::atomic<int> remaining_allocation_count = -1;
}  // namespace

std::size_t rankscan::transport::get_allocation_count() { return allocation_count; }

bool rankscan::transport::select_failing_allocation(int index) {
  is_selecting_thread = index >= 0;
  return remaining_allocation_count.exchange(index) < 0;
}

// All unaligned forms are replaced, because a sanitizer's own forms do not forward to one another.
void* operator new(std::size_t byte_count, const std::nothrow_t& /*tag*/) noexcept {
  ++allocation_count;
  if (!is_selecting_thread && remaining_allocation_count >= 0 && remaining_allocation_count-- == 0) return nullptr;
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
