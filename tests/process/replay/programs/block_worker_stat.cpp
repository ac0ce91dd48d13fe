// Usage: block_worker_stat MARKER_PATH PATH COMMAND...
//
// Runs the command. The first stat of PATH by a rank of the replay creates MARKER_PATH, and blocks until that is
// removed. The exit status is the command's, or 77 if the kernel does not let this program intercept system calls.
#include <fstream>

#include "process/replay/programs/interception.hpp"

namespace {

bool is_worker_stat(const seccomp_notif& request, const std::string& expected_path) {
  const std::string process_path = "/proc/" + std::to_string(request.pid);
  std::string command_line;
  std::getline(std::ifstream(process_path + "/cmdline"), command_line);
  if (command_line.find("replay-worker") == std::string::npos) return false;
  std::ifstream memory(process_path + "/mem");
  std::string path;
  std::getline(memory.seekg(static_cast<std::streamoff>(request.data.args[1])), path, '\0');
  return path == expected_path;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 4) return EXIT_FAILURE;
  bool has_blocked = false;
  rankscan::test::run_intercepted(SYS_newfstatat, arguments + 3, [&](const rankscan::test::InterceptedCall& call) {
    if (!has_blocked && is_worker_stat(call.request, arguments[2])) {
      has_blocked = true;
      std::ofstream(arguments[1]).close();
      while (std::filesystem::exists(arguments[1])) std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
    call.continue_call();
  });
}
