#include "system/file_descriptor.hpp"

#include <fcntl.h>

#include "system/system_error.hpp"

namespace rankscan {

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) >= 0) continue;
    const int flags = descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY;
    // open() returns the lowest free number, unless another thread has taken it meanwhile.
    const int opened = check_system_call(::open("/dev/null", flags), "open /dev/null for a closed standard descriptor");
    if (opened > STDERR_FILENO) ::close(opened);
  }
}

int FileDescriptor::move_above_standard_descriptors(int descriptor) noexcept {
  const int moved = ::fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  ::close(descriptor);
  return moved;
}

}  // namespace rankscan
