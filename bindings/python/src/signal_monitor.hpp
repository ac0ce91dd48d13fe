// Records the arrival of the signals that have a Python handler, which a traceback does not always show.
#pragma once

#include <vector>

namespace rankscan::python {

// While it exists, the interpreter's C handler is called through a function that sets a flag. signal.getsignal is not
// affected, and a later signal.signal ends the monitoring of that signal. It has no effect outside the main thread.
// All members require the GIL.
class SignalMonitor {
 public:
  SignalMonitor();
  SignalMonitor(const SignalMonitor&) = delete;
  SignalMonitor& operator=(const SignalMonitor&) = delete;
  ~SignalMonitor();

  // Runs the handlers of the signals that have arrived, and throws their exception. Otherwise it clears the flag.
  static void run_pending_handlers();
  // True if a handler may have run on this thread since then.
  [[nodiscard]] static bool has_signal_arrived();

 private:
  std::vector<int> signal_numbers_;
};

}  // namespace rankscan::python
