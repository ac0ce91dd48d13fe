#include "shutdown.hpp"

#include <atomic>
#include <chrono>
#include <thread>

#include "interpreter.hpp"

namespace rankscan::python {
namespace {

// An operator's Python function cannot be interrupted, and must not keep the process alive.
constexpr std::chrono::seconds kStopTimeout{3};
constexpr std::chrono::milliseconds kPollInterval{1};
constexpr unsigned long kNoThread = 0;

std::atomic<unsigned long> exiting_thread = kNoThread;
int active_call_count = 0;  // Guarded by the GIL.
thread_local int thread_call_count = 0;

}  // namespace

ActiveCallScope::ActiveCallScope() {
  exit_thread_if_stopped();
  ++active_call_count;
  ++thread_call_count;
}

ActiveCallScope::~ActiveCallScope() {
  --active_call_count;
  --thread_call_count;
}

void stop_other_threads() {
  exiting_thread = PyThread_get_thread_ident();
  const auto deadline = std::chrono::steady_clock::now() + kStopTimeout;
  while (active_call_count > thread_call_count && std::chrono::steady_clock::now() < deadline) {
    const GilRelease release;
    std::this_thread::sleep_for(kPollInterval);
  }
}

bool is_thread_stopped() {
  const unsigned long thread = exiting_thread;
  return thread != kNoThread && thread != PyThread_get_thread_ident();
}

void exit_thread_if_stopped() {
  if (!is_thread_stopped()) return;
  PyErr_SetNone(PyExc_SystemExit);
  throw py::error_already_set();
}

void forget_other_threads() { active_call_count = thread_call_count; }

}  // namespace rankscan::python
