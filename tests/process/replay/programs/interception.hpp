// Runs a command, and decides in another process when and how some of its system calls return.
#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <filesystem>
#include <fstream>
#include <functional>
#include <string>
#include <thread>
#include <vector>

namespace rankscan::test {

// The caller blocks until continue_call() or fail_call().
struct InterceptedCall {
  int listener = -1;
  seccomp_notif request{};

  // The symbolic link to the file of the call's first argument.
  [[nodiscard]] std::filesystem::path get_descriptor_link() const {
    return get_process_directory() / "fd" / std::to_string(request.data.args[0]);
  }
  [[nodiscard]] std::filesystem::path get_process_directory() const { return "/proc/" + std::to_string(request.pid); }
  // The caller's arguments, with spaces between them.
  [[nodiscard]] std::string read_command_line() const {
    std::string text;
    std::getline(std::ifstream(get_process_directory() / "cmdline"), text);
    std::ranges::replace(text, '\0', ' ');
    return text;
  }
  [[nodiscard]] std::string read_text_argument(int index) const {
    std::string text;
    std::ifstream memory(get_process_directory() / "mem");
    std::getline(memory.seekg(static_cast<std::streamoff>(request.data.args[index])), text, '\0');
    return text;
  }
  void continue_call() const { send_response({.id = request.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE}); }
  void fail_call(int error) const { send_response({.id = request.id, .error = -error}); }
  void send_response(seccomp_notif_resp response) const { ::ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response); }
};

// Exits with the command's status, or with 77 if the kernel does not let this program intercept system calls.
[[noreturn]] inline void run_intercepted(const std::vector<unsigned>& system_calls, char** command,
                                         const std::function<void(const InterceptedCall&)>& on_call) {
  constexpr int kUnsupportedStatus = 77;
  std::vector<sock_filter> instructions{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const unsigned system_call : system_calls) {
    instructions.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, system_call, 0, 1));
    instructions.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF));
  }
  instructions.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  const sock_fprog program{static_cast<unsigned short>(instructions.size()), instructions.data()};
  // This thread starts first, so that it does not inherit the filter. It would otherwise block on its own system calls,
  // such as the writes with which a sanitizer probes memory.
  std::atomic<int> shared_listener = -1;
  std::thread([&] {
    shared_listener.wait(-1);
    while (true) {
      InterceptedCall call{shared_listener};
      if (::ioctl(call.listener, SECCOMP_IOCTL_NOTIF_RECV, &call.request) == 0) on_call(call);
    }
  }).detach();
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  const auto listener =
      static_cast<int>(::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program));
  if (listener < 0) ::_exit(kUnsupportedStatus);
  shared_listener = listener;
  shared_listener.notify_one();
  const pid_t child = ::fork();
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::execvp(command[0], command);
    ::_exit(EXIT_FAILURE);
  }
  int status = 0;
  ::waitpid(child, &status, 0);
  ::_exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
}

[[noreturn]] inline void run_intercepted(unsigned system_call, char** command,
                                         const std::function<void(const InterceptedCall&)>& on_call) {
  run_intercepted(std::vector{system_call}, command, on_call);
}

}  // namespace rankscan::test
