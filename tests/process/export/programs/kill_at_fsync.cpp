// Usage: kill_at_fsync COUNT COMMAND...
//
// Runs the command, and kills the process that makes the COUNT-th fsync before that call. The exit status is the
// command's, or 77 if the kernel does not let this program intercept system calls.
#include <csignal>

#include "process/replay/programs/interception.hpp"

int main(int argument_count, char** arguments) {
  if (argument_count < 3) return EXIT_FAILURE;
  int remaining_count = std::stoi(arguments[1]);
  rankscan::test::run_intercepted(SYS_fsync, arguments + 2, [&](const rankscan::test::InterceptedCall& call) {
    if (--remaining_count == 0) ::kill(static_cast<pid_t>(call.request.pid), SIGKILL);
    call.continue_call();
  });
}
