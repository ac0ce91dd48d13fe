// Ownership of a file descriptor.
#pragma once

#include <unistd.h>

#include <utility>

namespace rankscan {

// Opens /dev/null for each closed standard descriptor, so that no other file gets its number. Reads of standard input
// and writes to standard output still fail with EBADF; writes to standard error are discarded. Throws Error.
void reserve_standard_descriptors();

// It never has a standard descriptor, which a program may close at any time and still write to.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor)
      : descriptor_(descriptor >= 0 && descriptor <= STDERR_FILENO ? move_above_standard_descriptors(descriptor)
                                                                   : descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  FileDescriptor(const FileDescriptor&) = delete;
  FileDescriptor& operator=(const FileDescriptor&) = delete;
  ~FileDescriptor() {
    if (is_open()) ::close(descriptor_);
  }

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }

 private:
  // Returns -1 if no descriptor is free.
  static int move_above_standard_descriptors(int descriptor) noexcept;

  int descriptor_ = -1;
};

}  // namespace rankscan
