#include "system/probe_process.hpp"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/duration.hpp"
#include "system/clock.hpp"
#include "system/file_descriptor.hpp"
#include "system/polling.hpp"
#include "system/system_error.hpp"

namespace rankscan {

bool run_probe_process(const std::function<void()>& probe, Nanoseconds timeout_ns,
                       const std::function<bool()>& is_cancelled) {
  constexpr Nanoseconds kCancellationCheckIntervalNs = 1'000'000'000;
  std::array<int, 2> descriptors{};
  check_system_call(::pipe2(descriptors.data(), O_CLOEXEC), "create a pipe");
  const FileDescriptor read_end(descriptors[0]);
  FileDescriptor write_end(descriptors[1]);
  const pid_t process = check_system_call(::fork(), "start a process that checks a directory");
  if (process == 0) {
    // A reader of the parent's output would otherwise wait for this process too.
    for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
      if (descriptor != write_end.get()) ::close(descriptor);
    }
    try {
      probe();
    } catch (const std::exception&) {
      ::_exit(EXIT_FAILURE);
    }
    ::_exit(EXIT_SUCCESS);
  }
  write_end = {};
  const Nanoseconds deadline = add_duration(get_monotonic_time(), timeout_ns);
  while (
      !wait_until_readable(read_end.get(), std::min(deadline, get_monotonic_time() + kCancellationCheckIntervalNs))) {
    if (get_monotonic_time() < deadline && !(is_cancelled && is_cancelled())) continue;
    ::kill(process, SIGKILL);
    return false;
  }
  ::waitpid(process, nullptr, 0);
  return true;
}

}  // namespace rankscan
