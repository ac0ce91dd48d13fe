// Anonymous shared memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "system/file_descriptor.hpp"

namespace rankscan {

// True if this process has a limit on its address space or on file sizes, or addresses of less than 47 bits. All of
// these count pages that are never touched.
bool has_mapping_limit();

// Returns a sparse memfd of `byte_count` zero bytes. Throws Error(kResourceExhausted).
FileDescriptor create_shared_memory(std::size_t byte_count);

// Allocates the pages of a range. If the kernel cannot allocate any other page at its first access, it kills the
// process. Throws Error(kResourceExhausted).
void allocate_shared_pages(const FileDescriptor& memory, std::uint64_t offset, std::uint64_t byte_count);

// Sparse zero bytes, which children that are forked afterwards share until they execute a program. It is excluded from
// core dumps. Throws Error(kResourceExhausted).
std::shared_ptr<std::byte> map_inherited_memory(std::size_t byte_count);

// Asks the kernel to replace the pages that overlap `range` of a SharedMapping with huge pages, in all processes. It
// keeps their contents. It has no effect before Linux 6.1, or if no huge page is free. Returns the last page's end.
std::byte* request_huge_pages(std::span<std::byte> range) noexcept;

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

}  // namespace rankscan
