// Usage: inject_path_fault FAULT CALL PROGRAM_PART PATH_PART MARKER_PATH COMMAND...
//
// Runs the command. A system call CALL (open, access, stat, mkdir, read, pread, write or exit) of it or a descendant
// matches if the caller's command line contains PROGRAM_PART, and the file's path PATH_PART. The first match creates
// MARKER_PATH. If that exists already, another instance has injected the fault, and this one injects none. FAULT is:
//   NUMBER  Each match fails with this errno. With the suffix @INDEX, only that match does, counted from 0.
//   block   Each match blocks while MARKER_PATH exists.
//   kill    The process of the first match is killed.
//   chmod   Each match updates the change time of its file.
// The exit status is the command's, or 77 if the kernel does not let this program intercept system calls.
#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>
#include <map>
#include <optional>

#include "process/replay/programs/interception.hpp"

namespace {

using rankscan::test::InterceptedCall;

struct SystemCall {
  unsigned number = 0;
  std::optional<int> path_index{};  // Without it, the first argument is a descriptor.
};

const std::map<std::string, SystemCall> kSystemCalls {
  {"open", {SYS_openat, 1}}, {"read", {SYS_read}}, {"pread", {SYS_pread64}}, {"write", {SYS_write}},
      {"access", {SYS_faccessat2, 1}}, {"stat", {SYS_newfstatat, 1}}, {"exit", {SYS_exit_group}},
#if defined(SYS_mkdir)
      {"mkdir", {SYS_mkdir, 0}},
#else
      {"mkdir", {SYS_mkdirat, 1}},
#endif
};

std::string read_path(const InterceptedCall& call, const SystemCall& system_call) {
  std::error_code closed_file_error;
  if (!system_call.path_index) return std::filesystem::read_symlink(call.get_descriptor_link(), closed_file_error);
  return call.read_text_argument(*system_call.path_index);
}

void continue_after_removal(const InterceptedCall& call, const char* marker_path) {
  std::thread([call, marker_path] {
    while (std::filesystem::exists(marker_path)) std::this_thread::sleep_for(std::chrono::milliseconds(5));
    call.continue_call();
  }).detach();
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 7 || !kSystemCalls.contains(arguments[2])) return EXIT_FAILURE;
  const std::string fault = arguments[1];
  const SystemCall system_call = kSystemCalls.at(arguments[2]);
  const char* const marker_path = arguments[5];
  std::optional<bool> is_enabled;  // The first match decides.
  const std::size_t suffix_offset = fault.find('@');
  int match_index = 0;
  rankscan::test::run_intercepted(system_call.number, arguments + 6, [&](const InterceptedCall& call) {
    if (is_enabled == false) return call.continue_call();
    const std::string path = read_path(call, system_call);
    if (path.find(arguments[4]) == std::string::npos ||
        call.read_command_line().find(arguments[3]) == std::string::npos)
      return call.continue_call();
    if (!is_enabled) is_enabled = ::mknod(marker_path, S_IFREG | S_IRUSR, 0) == 0;
    if (!*is_enabled) return call.continue_call();
    if (fault == "block") {
      continue_after_removal(call, marker_path);
    } else if (fault == "kill") {
      ::kill(static_cast<pid_t>(call.request.pid), SIGKILL);
      is_enabled = false;
    } else if (fault == "chmod") {
      std::filesystem::permissions(path, std::filesystem::perms::owner_read, std::filesystem::perm_options::add);
      call.continue_call();
    } else if (suffix_offset != std::string::npos && match_index++ != std::stoi(fault.substr(suffix_offset + 1))) {
      call.continue_call();
    } else {
      call.fail_call(std::stoi(fault));
    }
  });
}
