#include "signal_monitor.hpp"

#include <array>
#include <atomic>
#include <csignal>

#include "interpreter.hpp"

namespace rankscan::python {
namespace {

using Handler = void (*)(int);

std::array<std::atomic<Handler>, NSIG> original_handlers;
std::atomic<bool> has_arrived = false;
thread_local int monitor_count = 0;

// It can run on any thread, so the main thread may clear the flag, or run the Python handler, between its statements.
void record_signal(int signal_number) {
  has_arrived = true;
  original_handlers[signal_number].load()(signal_number);
  has_arrived = true;
}

}  // namespace

SignalMonitor::SignalMonitor() {
  if (PyThread_get_thread_ident() != get_main_thread_id()) return;
  for (const auto& [number, handler] : list_installed_handlers()) {
    struct sigaction action {};
    ::sigaction(number, nullptr, &action);
    const Handler original = action.sa_handler;
    if ((action.sa_flags & SA_SIGINFO) != 0 || original == SIG_DFL || original == SIG_IGN ||
        original == &record_signal) {
      continue;
    }
    signal_numbers_.push_back(number);
    original_handlers[number] = original;
    action.sa_handler = &record_signal;
    ::sigaction(number, &action, nullptr);
  }
  if (!signal_numbers_.empty() && monitor_count++ == 0) has_arrived = false;
}

SignalMonitor::~SignalMonitor() {
  if (!signal_numbers_.empty()) --monitor_count;
  for (const int number : signal_numbers_) {
    struct sigaction action {};
    ::sigaction(number, nullptr, &action);
    if (action.sa_handler != &record_signal) continue;
    action.sa_handler = original_handlers[number];
    ::sigaction(number, &action, nullptr);
  }
}

void SignalMonitor::run_pending_handlers() {
  if (!has_signal_arrived()) return;
  has_arrived = false;
  if (PyErr_CheckSignals() == 0) return;
  has_arrived = true;
  throw py::error_already_set();
}

bool SignalMonitor::has_signal_arrived() { return has_arrived && monitor_count > 0; }

}  // namespace rankscan::python
