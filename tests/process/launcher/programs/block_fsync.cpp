// Usage: block_fsync COMMAND...
//
// Runs the command. An fsync of a file with the extension .tmp never returns. The exit status is the command's, or 77
// if the kernel does not let this program intercept system calls.
#include "process/replay/programs/interception.hpp"

int main(int argument_count, char** arguments) {
  if (argument_count < 2) return EXIT_FAILURE;
  rankscan::test::run_intercepted(SYS_fsync, arguments + 1, [](const rankscan::test::InterceptedCall& call) {
    std::error_code missing_file_error;
    const std::filesystem::path path = std::filesystem::read_symlink(call.get_descriptor_link(), missing_file_error);
    if (path.extension() != ".tmp") call.continue_call();
  });
}
