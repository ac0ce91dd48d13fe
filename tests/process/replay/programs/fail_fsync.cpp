// Usage: fail_fsync ERRNO PATH COMMAND...
//
// Runs the command. Each fsync of PATH by it or its descendants fails with ERRNO, or blocks if that is 0. The exit
// status is the command's, or 77 if the kernel does not let this program intercept system calls.
#include "process/replay/programs/interception.hpp"

int main(int argument_count, char** arguments) {
  if (argument_count < 4) return EXIT_FAILURE;
  const int error = std::atoi(arguments[1]);
  rankscan::test::run_intercepted(SYS_fsync, arguments + 3, [&](const rankscan::test::InterceptedCall& call) {
    std::error_code missing_file_error;
    if (!std::filesystem::equivalent(call.get_descriptor_link(), arguments[2], missing_file_error)) {
      call.continue_call();
    } else if (error != 0) {
      call.fail_call(error);
    }
  });
}
