// Usage: inject_file_fault FAULT COUNT TEXT COMMAND...
//
// Runs the command, and counts the system calls with which it or a descendant creates, synchronises, locks, renames or
// removes a path that contains TEXT. At call number COUNT it prints "fault injected", and applies FAULT:
//   fail   That call fails with EIO.
//   kill   Its process is killed. With kill-at-fsync, only the calls of fsync count.
//   stop   The command gets SIGTERM, and the call is delayed, so that the stop takes effect there if it can.
//   delay  That call takes 2 s.
//   crash  The command and all its descendants are killed.
// The exit status is the command's, or 77 if the kernel does not let this program intercept system calls.
#include <fcntl.h>
#include <sys/uio.h>

#include <climits>
#include <csignal>
#include <cstdio>
#include <map>

#include "process/harness/process_tree.hpp"
#include "process/replay/programs/interception.hpp"

namespace {

using rankscan::test::InterceptedCall;
using rankscan::test::kill_descendants;
using rankscan::test::list_children;

constexpr int kDescriptor = -1;

// For each system call, the index of the argument with its path.
const std::map<unsigned, int> kPathIndices {
  {SYS_fsync, kDescriptor}, {SYS_fdatasync, kDescriptor}, {SYS_flock, kDescriptor}, {SYS_openat, 1}, {SYS_unlinkat, 1},
      {SYS_renameat2, 1}, {SYS_mkdirat, 1},
#if defined(__x86_64__)
      {SYS_unlink, 0}, {SYS_rename, 0}, {SYS_renameat, 1}, {SYS_mkdir, 0}, {SYS_rmdir, 0},
#endif
};

std::string read_path(const InterceptedCall& call) {
  const int index = kPathIndices.at(call.request.data.nr);
  std::error_code error;
  if (index == kDescriptor) return std::filesystem::read_symlink(call.get_descriptor_link(), error);
  if (call.request.data.nr == SYS_openat && (call.request.data.args[2] & O_CREAT) == 0) return {};
  const std::string path = call.read_text_argument(index);
  return index == 0 || path.starts_with('/')
             ? path
             : (std::filesystem::read_symlink(call.get_descriptor_link(), error) / path).native();
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 5) return EXIT_FAILURE;
  const std::string fault = arguments[1];
  int remaining_count = std::atoi(arguments[2]);
  std::vector<unsigned> system_calls;
  system_calls.reserve(kPathIndices.size());
  for (const auto& entry : kPathIndices) {
    if (fault != "kill-at-fsync" || entry.first == SYS_fsync) system_calls.push_back(entry.first);
  }
  rankscan::test::run_intercepted(system_calls, arguments + 4, [&](const InterceptedCall& call) {
    if (remaining_count == 0 || read_path(call).find(arguments[3]) == std::string::npos || --remaining_count != 0)
      return call.continue_call();
    std::fputs("fault injected\n", stderr);
    if (fault == "fail") return call.fail_call(EIO);
    if (fault == "crash") return kill_descendants(::getpid());
    if (fault.starts_with("kill")) return static_cast<void>(::kill(static_cast<pid_t>(call.request.pid), SIGKILL));
    const bool is_stop = fault == "stop";
    for (const pid_t child : is_stop ? list_children(::getpid()) : std::vector<pid_t>()) ::kill(child, SIGTERM);
    std::thread([call, is_stop] {
      std::this_thread::sleep_for(std::chrono::milliseconds(is_stop ? 250 : 2000));
      call.continue_call();
    }).detach();
  });
}
