// Anonymous shared memory, and futexes in it.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "protocol/decision.hpp"
#include "transport/file_descriptor.hpp"

namespace rankscan::transport {

// Returns a sparse memfd of `byte_count` zero bytes. Throws Error(kResourceExhausted).
FileDescriptor create_shared_memory(std::size_t byte_count);

// Allocates the pages of a range. If the kernel cannot allocate any other page at its first access, it kills the
// process. Throws Error(kResourceExhausted).
void allocate_shared_pages(const FileDescriptor& memory, std::uint64_t offset, std::uint64_t byte_count);

// A mapping of a whole memfd. It is excluded from core dumps and from children.
class SharedMapping {
 public:
  explicit SharedMapping(const FileDescriptor& memory);  // Throws Error(kResourceExhausted).
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping();

  [[nodiscard]] std::byte* get_address() const { return address_; }

 private:
  std::byte* address_ = nullptr;
  std::size_t byte_count_ = 0;
  pid_t owner_process_ = ::getpid();
};

protocol::Nanoseconds get_monotonic_time();
// Returns when `word` differs from `expected`, at `deadline` (monotonic, or kNever), or spuriously.
void wait_on_futex(std::atomic<std::uint32_t>& word, std::uint32_t expected, protocol::Nanoseconds deadline);
void wake_futex(std::atomic<std::uint32_t>& word);

}  // namespace rankscan::transport
