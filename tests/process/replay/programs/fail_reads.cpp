// Usage: fail_reads TRIGGER_PATH PATH COMMAND...
//
// Runs the command. While TRIGGER_PATH exists, each pread of PATH by it or its descendants fails with EIO. The exit
// status is the command's, or 77 if the kernel does not let this program intercept system calls.
#include "process/replay/programs/interception.hpp"

int main(int argument_count, char** arguments) {
  if (argument_count < 4) return EXIT_FAILURE;
  rankscan::test::run_intercepted(SYS_pread64, arguments + 3, [&](const rankscan::test::InterceptedCall& call) {
    std::error_code missing_file_error;
    if (std::filesystem::exists(arguments[1], missing_file_error) &&
        std::filesystem::equivalent(call.get_descriptor_link(), arguments[2], missing_file_error)) {
      call.fail_call(EIO);
    } else {
      call.continue_call();
    }
  });
}
