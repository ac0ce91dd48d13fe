// Usage: hold_export_plan HOLD_PATH COMMAND...
//
// Runs a replay. While HOLD_PATH exists, its ranks block when they open an export's marker, which they first do to plan
// the export. Its threads keep their scheduling policy, so that those of SCHED_IDLE also run on a loaded machine.
#include <fstream>

#include "process/replay/programs/interception.hpp"

namespace {

using rankscan::test::InterceptedCall;

bool is_rank_opening_marker(const InterceptedCall& call) {
  const std::string process_path = "/proc/" + std::to_string(call.request.pid);
  std::string command_line;
  std::getline(std::ifstream(process_path + "/cmdline"), command_line);
  std::string path;
  std::ifstream memory(process_path + "/mem");
  std::getline(memory.seekg(static_cast<std::streamoff>(call.request.data.args[1])), path, '\0');
  return path.ends_with("_export.json") && command_line.find("replay-worker") != std::string::npos;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 3) return EXIT_FAILURE;
  const char* const hold_path = arguments[1];
  rankscan::test::run_intercepted({SYS_openat, SYS_sched_setscheduler}, arguments + 2,
                                  [&](const InterceptedCall& call) {
                                    if (call.request.data.nr == SYS_sched_setscheduler) return call.fail_call(0);
                                    if (!is_rank_opening_marker(call)) return call.continue_call();
                                    std::thread([call, hold_path] {
                                      while (std::filesystem::exists(hold_path))
                                        std::this_thread::sleep_for(std::chrono::milliseconds(5));
                                      call.continue_call();
                                    }).detach();
                                  });
}
