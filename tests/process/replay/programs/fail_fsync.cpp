// Usage: fail_fsync ERRNO PATH COMMAND...
//
// Runs the command. Each fsync of PATH by it or its descendants fails with ERRNO, or blocks if that is 0. The exit
// status is the command's, or 77 if the kernel does not let this program intercept system calls.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstddef>
#include <filesystem>
#include <string>
#include <thread>

namespace {

constexpr int kUnsupportedStatus = 77;

// Returns the descriptor that receives each fsync, or -1.
int intercept_fsync() {
  std::array<sock_filter, 4> instructions{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fsync, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  return static_cast<int>(::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program));
}

[[noreturn]] void answer_requests(int listener, int error, const char* path) {
  while (true) {
    seccomp_notif request{};
    if (::ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &request) != 0) continue;
    const std::string link = "/proc/" + std::to_string(request.pid) + "/fd/" + std::to_string(request.data.args[0]);
    std::error_code missing_file_error;
    seccomp_notif_resp response{.id = request.id, .error = -error};
    if (!std::filesystem::equivalent(link, path, missing_file_error)) {
      response = {.id = request.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    } else if (error == 0) {
      continue;
    }
    ::ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 4) return EXIT_FAILURE;
  const int listener = intercept_fsync();
  if (listener < 0) return kUnsupportedStatus;
  const pid_t child = ::fork();
  if (child == 0) {
    ::execvp(arguments[3], arguments + 3);
    ::_exit(EXIT_FAILURE);
  }
  std::thread(answer_requests, listener, std::atoi(arguments[1]), arguments[2]).detach();
  int status = 0;
  ::waitpid(child, &status, 0);
  ::_exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
}
