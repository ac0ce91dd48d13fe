// Takes daemon threads out of the library before the interpreter is finalized.
#pragma once

#include <unistd.h>

namespace rankscan::python {

// Marks a method that may release the GIL. Requires the GIL, and calls exit_thread_if_stopped first.
class ActiveCallScope {
 public:
  ActiveCallScope();
  ActiveCallScope(const ActiveCallScope&) = delete;
  ActiveCallScope& operator=(const ActiveCallScope&) = delete;
  ~ActiveCallScope();
};

// For atexit: interrupts the calls of all other threads, and waits a bounded time for them to return.
void stop_other_threads();

// True if another thread has called stop_other_threads. Does not require the GIL.
bool is_thread_stopped();

// Raises SystemExit, which ends a thread without a traceback, if is_thread_stopped().
void exit_thread_if_stopped();

// For the child of a fork, which has only the calling thread.
void forget_other_threads();

// Before 3.14, Python calls pthread_exit in a thread that takes the GIL during finalization. Unwinding C++ frames would
// then release Python objects without the GIL, or abort. Such a thread blocks here instead, as it does in Python 3.14.
// `function` calls Python's C API and throws nothing else.
template <typename Function>
auto call_without_unwinding(const Function& function) {
  try {
    return function();
  } catch (...) {
    while (true) ::pause();
  }
}

}  // namespace rankscan::python
