// Runs library calls without the GIL, and carries interrupts and failures back to Python.
#pragma once

#include <pybind11/pybind11.h>

#include <exception>
#include <functional>

#include "rankscan/status.hpp"

namespace rankscan::python {

namespace py = pybind11;

// An exception such as KeyboardInterrupt that was raised inside a library call. It takes precedence over the status.
inline thread_local std::exception_ptr pending_interrupt;

// For ConnectOptions::on_idle: runs Python's signal handlers, and returns false if one raised an exception.
std::function<bool()> make_signal_check();

// Raises the subclass of rankscan.Error that corresponds to `status`.
void set_python_error(const Status& status);

// `function` returns a Status or throws Error. Throws pending_interrupt if there is one, and otherwise the failure.
template <typename Function>
void run_without_gil(const Function& function) {
  Status status;
  try {
    const py::gil_scoped_release release;
    status = function();
  } catch (const Error& error) {
    status = error.status();
  }
  if (pending_interrupt) std::rethrow_exception(std::exchange(pending_interrupt, nullptr));
  status.throw_if_failed();
}

}  // namespace rankscan::python
