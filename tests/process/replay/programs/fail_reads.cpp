// Usage: fail_reads [--once] TRIGGER_PATH PATH COMMAND...
//
// Runs the command. While TRIGGER_PATH exists, each pread of PATH by it or its descendants fails with EIO. The exit
// status is the command's, or 77 if the kernel does not let this program intercept system calls.
// With --once, only the first such pread fails.
#include "process/replay/programs/interception.hpp"

int main(int argument_count, char** arguments) {
  const bool should_fail_once = argument_count > 1 && std::string(arguments[1]) == "--once";
  if (should_fail_once) {
    --argument_count;
    ++arguments;
  }
  bool is_enabled = true;
  if (argument_count < 4) return EXIT_FAILURE;
  rankscan::test::run_intercepted(SYS_pread64, arguments + 3, [&](const rankscan::test::InterceptedCall& call) {
    std::error_code missing_file_error;
    if (is_enabled && std::filesystem::exists(arguments[1], missing_file_error) &&
        std::filesystem::equivalent(call.get_descriptor_link(), arguments[2], missing_file_error)) {
      is_enabled = !should_fail_once;
      call.fail_call(EIO);
    } else {
      call.continue_call();
    }
  });
}
