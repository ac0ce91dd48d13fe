#include "system/hangup_pipe.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>

#include <array>
#include <csignal>
#include <thread>

#include "system/process_info.hpp"
#include "system/system_error.hpp"

namespace rankscan {
namespace {

bool wait_for_hangup(int descriptor, int timeout_ms) {
  pollfd hangup{descriptor, POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&hangup, 1, timeout_ms)) > 0;
}

// The thread blocks all signals, so that it takes none from the program.
void start_exit_thread(int descriptor) {
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::thread([descriptor] {
    if (wait_for_hangup(descriptor, -1)) ::_exit(kSignalStatusOffset + SIGKILL);
  }).detach();
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

}  // namespace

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
  if (wait_for_hangup(descriptor, 0)) std::raise(SIGKILL);
  // The first process of a PID namespace ignores that signal.
  if (::getpid() == 1) start_exit_thread(descriptor);
}

bool is_killed_with_parent() {
  int signal = 0;
  return ::prctl(PR_GET_PDEATHSIG, &signal) == 0 && signal == SIGKILL;
}

}  // namespace rankscan
