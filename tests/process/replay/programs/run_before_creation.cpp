// Usage: run_before_creation SHELL_COMMAND COMMAND...
//
// Runs COMMAND, and blocks its first exclusive creation of a file until SHELL_COMMAND has exited. The exit status is
// that of COMMAND, or 77 if the kernel does not let this program intercept system calls.
#include <fcntl.h>

#include <utility>

#include "process/replay/programs/interception.hpp"

int main(int argument_count, char** arguments) {
  if (argument_count < 3) return EXIT_FAILURE;
  bool has_run = false;
  rankscan::test::run_intercepted(SYS_openat, arguments + 2, [&](const rankscan::test::InterceptedCall& call) {
    if ((call.request.data.args[2] & O_EXCL) != 0 && !std::exchange(has_run, true)) {
      const pid_t child = ::fork();
      if (child == 0) ::_exit(::execlp("sh", "sh", "-c", arguments[1], nullptr));
      ::waitpid(child, nullptr, 0);
    }
    call.continue_call();
  });
}
