// Usage: fail_reads_transiently COUNT TRIGGER_PATH PATH COMMAND...
//
// Runs the command. Whenever TRIGGER_PATH appears, the next COUNT preads of PATH by the command or its descendants fail
// with EIO. TRIGGER_PATH is removed when the greatest offset that has failed is read again. The exit status is the
// command's, or 77 if the kernel does not let this program intercept system calls.
#include <algorithm>
#include <cstdint>

#include "process/replay/programs/interception.hpp"

int main(int argument_count, char** arguments) {
  if (argument_count < 5) return EXIT_FAILURE;
  int failure_count = 0;
  std::uint64_t failed_offset = 0;
  rankscan::test::run_intercepted(SYS_pread64, arguments + 4, [&](const rankscan::test::InterceptedCall& call) {
    std::error_code missing_file_error;
    if (std::filesystem::exists(arguments[2], missing_file_error) &&
        std::filesystem::equivalent(call.get_descriptor_link(), arguments[3], missing_file_error)) {
      const std::uint64_t offset = call.request.data.args[3];
      if (failure_count < std::atoi(arguments[1])) {
        ++failure_count;
        failed_offset = std::max(failed_offset, offset);
        return call.fail_call(EIO);
      }
      if (offset == failed_offset) {
        failure_count = 0;
        std::filesystem::remove(arguments[2], missing_file_error);
      }
    }
    call.continue_call();
  });
}
