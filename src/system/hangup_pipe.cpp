#include "system/hangup_pipe.hpp"

#include <fcntl.h>
#include <poll.h>

#include <array>
#include <csignal>

#include "system/system_error.hpp"

namespace rankscan {

Pipe create_pipe() {
  std::array<int, 2> ends{};
  check_system_call(::pipe2(ends.data(), O_CLOEXEC), "create a pipe");
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

void kill_on_hangup(const FileDescriptor& read_end) {
  constexpr std::string_view kOperation = "tie this process to its agent";
  const int descriptor = check_system_call(::fcntl(read_end.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1), kOperation);
  check_system_call(::fcntl(descriptor, F_SETOWN, ::getpid()), kOperation);
  check_system_call(::fcntl(descriptor, F_SETSIG, SIGKILL), kOperation);
  check_system_call(::fcntl(descriptor, F_SETFL, O_ASYNC), kOperation);
  pollfd hangup{descriptor, POLLIN};
  if (TEMP_FAILURE_RETRY(::poll(&hangup, 1, 0)) > 0) std::raise(SIGKILL);
}

}  // namespace rankscan
