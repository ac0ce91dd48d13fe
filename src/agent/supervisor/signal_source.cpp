#include "agent/supervisor/signal_source.hpp"

#include <atomic>

#include "protocol/termination/host_termination.hpp"
#include "system/process_info.hpp"

namespace rankscan::agent {
namespace {

std::atomic<int> delayed_signal = 0;

void start_exit_timer(int signal) {
  if (delayed_signal.exchange(signal) == 0) ::alarm(protocol::kTerminationGraceNs / 1'000'000'000);
}

}  // namespace

bool is_termination_signal_pending() {
  sigset_t signals;
  ::sigpending(&signals);
  for (int signal = 1; signal < NSIG; ++signal) {
    if (is_termination_signal(signal) && ::sigismember(&signals, signal) == 1) return true;
  }
  return false;
}

void delay_termination_signals() {
  std::signal(SIGALRM, [](int /*signal*/) { ::_exit(kSignalStatusOffset + delayed_signal); });
  for (int signal = 1; signal < NSIG; ++signal) {
    if (is_termination_signal(signal) && std::signal(signal, start_exit_timer) == SIG_IGN) std::signal(signal, SIG_IGN);
  }
}

}  // namespace rankscan::agent
