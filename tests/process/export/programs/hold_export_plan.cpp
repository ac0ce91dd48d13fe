// Usage: hold_export_plan HOLD_PATH COMMAND...
//
// Runs a replay. While HOLD_PATH exists, its ranks block when they open an export's marker, which they first do to plan
// the export. A thread that asks for SCHED_IDLE keeps its policy, so that it also runs on a loaded machine. Its reads
// and writes of files fail, because it could otherwise hold a lock that the steps need.
#include <fstream>
#include <set>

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

bool is_file_call_of_writer(const InterceptedCall& call) {
  std::string name;  // The id of a thread that has ended can recur.
  std::ifstream("/proc/" + std::to_string(call.request.pid) + "/comm") >> name;
  std::error_code error;
  return name == "early-export" && std::filesystem::is_regular_file(call.get_descriptor_link(), error);
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 3) return EXIT_FAILURE;
  const char* const hold_path = arguments[1];
  std::set<unsigned> idle_threads;
  const auto on_call = [&](const InterceptedCall& call) {
    if (call.request.data.nr == SYS_sched_setscheduler) {
      idle_threads.insert(call.request.pid);
      return call.fail_call(0);
    }
    if (call.request.data.nr != SYS_openat) {
      const bool is_refused = idle_threads.contains(call.request.pid) && is_file_call_of_writer(call);
      return is_refused ? call.fail_call(EIO) : call.continue_call();
    }
    if (!is_rank_opening_marker(call)) return call.continue_call();
    std::thread([call, hold_path] {
      while (std::filesystem::exists(hold_path)) std::this_thread::sleep_for(std::chrono::milliseconds(5));
      call.continue_call();
    }).detach();
  };
  rankscan::test::run_intercepted({SYS_openat, SYS_sched_setscheduler, SYS_pread64, SYS_write}, arguments + 2, on_call);
}
