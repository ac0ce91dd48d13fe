// Imitates a process that is blocked in the kernel: no signal resumes it, and its parent cannot reap it.
#pragma once

#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>

namespace rankscan::test {

// The destructor kills the process and lets its parent reap it, unless release_process() has been called.
class ProcessTracer {
 public:
  explicit ProcessTracer(pid_t process)
      : process_(process), is_attached_(::ptrace(PTRACE_SEIZE, process, nullptr, nullptr) == 0) {}
  ProcessTracer(const ProcessTracer&) = delete;
  ProcessTracer& operator=(const ProcessTracer&) = delete;
  ~ProcessTracer() {
    if (!is_attached_) return;
    ::kill(process_, SIGKILL);
    ::waitpid(process_, nullptr, __WALL);
  }

  [[nodiscard]] bool is_attached() const { return is_attached_; }
  // Of its first thread.
  void suspend_process() const {
    ::ptrace(PTRACE_INTERRUPT, process_, nullptr, nullptr);
    ::waitpid(process_, nullptr, __WALL);
  }
  // After suspend_process().
  void release_process() { is_attached_ = ::ptrace(PTRACE_DETACH, process_, nullptr, nullptr) != 0; }

 private:
  pid_t process_;
  bool is_attached_;
};

}  // namespace rankscan::test
