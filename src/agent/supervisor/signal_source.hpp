// Receives the signals that the launcher and its agents handle, through a descriptor.
#pragma once

#include <sys/signalfd.h>

#include <csignal>
#include <optional>

#include "system/file_descriptor.hpp"
#include "system/system_error.hpp"

namespace rankscan::agent {

constexpr bool is_termination_signal(int signal) {
  return signal == SIGINT || signal == SIGTERM || signal == SIGHUP || signal == SIGQUIT;
}

// A launcher passes SIGTERM on as this signal. An agent that gets SIGTERM itself thus knows that the sender has not
// addressed only the launcher.
inline int get_forwarded_sigterm() { return SIGRTMIN; }

// Whether a termination signal is blocked, and has not been read from a SignalSource.
bool is_termination_signal_pending();

// From now on, a termination signal ends the process with status 128 + N only after kTerminationGraceNs. A launcher
// thus reports the outcome of its job unless its output is blocked. A signal that is ignored stays ignored.
void delay_termination_signals();

// The signals are blocked while it exists. A forked child may read its own signals from the same source.
class SignalSource {
 public:
  SignalSource() {
    sigset_t signals;
    ::sigemptyset(&signals);
    for (const int signal :
         {SIGCHLD, SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGTSTP, SIGPIPE, get_forwarded_sigterm()}) {
      struct sigaction action {};
      ::sigaction(signal, nullptr, &action);
      if (signal != SIGHUP || action.sa_handler != SIG_IGN) ::sigaddset(&signals, signal);  // As under nohup.
    }
    std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, the kernel would discard exit statuses.
    ::pthread_sigmask(SIG_BLOCK, &signals, &previous_mask_);
    descriptor_ =
        FileDescriptor(check_system_call(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC), "create a signalfd"));
  }
  SignalSource(const SignalSource&) = delete;
  SignalSource& operator=(const SignalSource&) = delete;
  ~SignalSource() { ::pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  // Does not block. Skips signals that this process caused itself.
  [[nodiscard]] std::optional<int> read_signal() const {
    signalfd_siginfo information{};
    while (::read(descriptor_.get(), &information, sizeof information) > 0) {
      const auto signal = static_cast<int>(information.ssi_signo);
      if (signal != SIGPIPE && static_cast<pid_t>(information.ssi_pid) != ::getpid()) return signal;
    }
    return std::nullopt;
  }

 private:
  sigset_t previous_mask_{};
  FileDescriptor descriptor_;
};

}  // namespace rankscan::agent
