// Tells the exception of a Python signal handler from one of the function that the handler has interrupted.
#pragma once

#include <pybind11/pybind11.h>

#include <map>
#include <vector>

namespace rankscan::python {

namespace py = pybind11;

// The program's own handlers, by signal number.
std::map<int, py::object> list_installed_handlers();

// The installed handlers, and those that were installed at the construction, because a handler may remove itself.
// All members require the GIL. They execute no bytecode, in which a further handler could run.
class SignalHandlers {
 public:
  SignalHandlers();

  // True if `traceback`, which may be null, has the call of a handler. A native handler leaves no frame, so with one
  // that is assumed if SignalMonitor has seen a signal.
  [[nodiscard]] bool is_in_traceback(py::object traceback) const;
  // The same for the tracebacks of `exception` and, recursively, of its __cause__ and __context__. The search ends
  // at the exception that was being handled at the construction.
  [[nodiscard]] bool is_in_exception_chain(const py::object& exception) const;
  // True if a handler is no Python function, and so leaves no frame in a traceback.
  [[nodiscard]] bool has_native_handler() const;

 private:
  [[nodiscard]] std::vector<py::object> get_codes() const;

  std::vector<py::object> initial_codes_;  // None for a native handler.
  py::object outer_exception_;
};

}  // namespace rankscan::python
