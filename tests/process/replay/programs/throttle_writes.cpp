// Usage: throttle_writes BYTES_PER_SECOND DIRECTORY COMMAND...
//
// Runs the command. Its and its descendants' writes to files in DIRECTORY share that rate, in the order of their
// arrival. The exit status is the command's, or 77 if the kernel does not let this program intercept system calls.
#include <algorithm>
#include <chrono>

#include "process/replay/programs/interception.hpp"

int main(int argument_count, char** arguments) {
  using Clock = std::chrono::steady_clock;
  if (argument_count < 4) return EXIT_FAILURE;
  const std::chrono::duration<double> byte_time(1 / std::atof(arguments[1]));
  Clock::time_point end_time;  // Of the latest write.
  rankscan::test::run_intercepted(SYS_write, arguments + 3, [&](const rankscan::test::InterceptedCall& call) {
    std::error_code missing_file_error;
    const std::filesystem::path path = std::filesystem::read_symlink(call.get_descriptor_link(), missing_file_error);
    if (!std::filesystem::equivalent(path.parent_path(), arguments[2], missing_file_error)) return call.continue_call();
    end_time = std::max(end_time, Clock::now()) +
               std::chrono::duration_cast<Clock::duration>(byte_time * static_cast<double>(call.request.data.args[2]));
    std::thread([call, end_time] {
      std::this_thread::sleep_until(end_time);
      call.continue_call();
    }).detach();
  });
}
