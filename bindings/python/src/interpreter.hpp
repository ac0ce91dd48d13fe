// Runs library calls without the GIL, and carries interrupts and failures back to Python.
#pragma once

#include <pybind11/pybind11.h>

#include <array>
#include <chrono>
#include <exception>
#include <functional>
#include <stdexcept>
#include <string>

#include "rankscan/recovery.hpp"
#include "rankscan/status.hpp"
#include "shutdown.hpp"
#include "signal_handlers.hpp"

namespace rankscan::python {

namespace py = pybind11;

// Unlike pybind11's guards, these two are safe in a daemon thread while the interpreter is finalized.
class GilRelease {
 public:
  GilRelease() = default;
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() {
    call_without_unwinding([this] { PyEval_RestoreThread(state_); });
  }

 private:
  PyThreadState* state_ = PyEval_SaveThread();
};

class GilLock {
 public:
  GilLock() = default;
  GilLock(const GilLock&) = delete;
  GilLock& operator=(const GilLock&) = delete;
  ~GilLock() { PyGILState_Release(state_); }

 private:
  PyGILState_STATE state_ = call_without_unwinding(&PyGILState_Ensure);
};

// An exception such as KeyboardInterrupt that was raised inside a library call. It takes precedence over the status.
inline thread_local std::exception_ptr pending_interrupt;

// The Error or RecoveryRequest of this thread's latest failure on any communicator or data set, if it is transient.
inline thread_local std::exception_ptr latest_transient_failure;

inline constexpr std::chrono::milliseconds kSignalCheckInterval{20};

unsigned long get_main_thread_id();

// For ConnectOptions::on_idle: runs Python's signal handlers, and returns false if one raised an exception or if
// is_thread_stopped().
std::function<bool()> make_signal_check();

// Call it without the GIL. A task can hold the GIL for any time, so the calls of its stage run on a thread that never
// waits for it. The calling thread runs the signal handlers meanwhile, and their exception interrupts those calls.
void run_on_stage_thread(const std::function<void()>& function);

// True for any exception of a signal handler, and for one such as KeyboardInterrupt that is no Exception.
bool is_interrupt(const py::error_already_set& error, const SignalHandlers& handlers = {});

// Returns the type and the text of `error`. An interrupt also becomes pending_interrupt.
std::string record_python_error(const py::error_already_set& error, const SignalHandlers& handlers = {});
// For a function that a loop may call with predicted arguments. Its own sys.exit(), or any other BaseException except
// KeyboardInterrupt, counts only if the sequential program raises it too.
std::string record_speculative_error(const py::error_already_set& error, const SignalHandlers& handlers = {});
// The same, except that only an interrupt during the formatting becomes pending_interrupt.
std::string describe_python_error(const py::error_already_set& error, const SignalHandlers& handlers);

// Throws the C++ exception for `error`, with the message `text`. A MemoryError becomes a std::bad_alloc, which the
// library does not expect other ranks to have too.
[[noreturn]] void throw_callback_error(const py::error_already_set& error, const std::string& text);

// The same for a task. An OSError becomes a std::system_error, so that a disk's error moves the host's work.
[[noreturn]] void throw_task_error(const py::error_already_set& error);

// If `callback` raises an Exception after a library call's transient failure, throws that failure in its original
// form, from which the enclosing loop or stage recovers.
void run_recoverable_callback(const std::function<void()>& callback);

// For a pure function whose result all ranks of a loop must share. Calls it again if it has raised the first interrupt,
// which then takes effect at the next fold or apply.
template <typename Function>
auto defer_interrupt(const Function& function) {
  const bool was_interrupted = static_cast<bool>(pending_interrupt);
  try {
    return function();
  } catch (const std::runtime_error&) {
    if (was_interrupted || !pending_interrupt) throw;
  }
  return function();
}

// Raises the subclass of rankscan.Error that corresponds to `status`, with `cause` as its __cause__ if that is not
// null.
void set_python_error(const Status& status, py::handle cause = {});

// Throws ValueError unless `seconds` is positive. Infinity gives kNoTimeout.
std::chrono::nanoseconds convert_duration(double seconds, const char* parameter_name);

// Calls a user's function, which may still be running when the interpreter is finalized. Requires the GIL.
template <typename... Arguments>
py::object call_python(py::handle function, const Arguments&... arguments) {
  const std::array<PyObject*, sizeof...(Arguments)> pointers{arguments.ptr()...};
  auto result = py::reinterpret_steal<py::object>(call_without_unwinding(
      [&] { return PyObject_Vectorcall(function.ptr(), pointers.data(), pointers.size(), nullptr); }));
  if (!result) throw py::error_already_set();
  if (PyGen_Check(result.ptr()) || PyCoro_CheckExact(result.ptr()) || PyAsyncGen_CheckExact(result.ptr())) {
    throw py::type_error(py::str("{!r} has returned a generator or a coroutine, which is never run").format(function));
  }
  return result;
}

// `function` returns a Status, or throws Error or RecoveryRequest. Throws pending_interrupt if there is one, and
// otherwise the failure as an Error.
template <typename Function>
void run_without_gil(const Function& function) {
  Status status;
  std::exception_ptr recovery_request;
  try {
    const GilRelease release;
    status = function();
  } catch (const Error& error) {
    status = error.status();
  } catch (const RecoveryRequest& request) {
    status = request.get_status();
    recovery_request = std::current_exception();
  }
  if (pending_interrupt) std::rethrow_exception(std::exchange(pending_interrupt, nullptr));
  if (status.ok()) return;
  exit_thread_if_stopped();
  latest_transient_failure = recovery_request;
  if (!recovery_request && status.is_transient()) latest_transient_failure = std::make_exception_ptr(Error(status));
  throw Error(status);
}

}  // namespace rankscan::python
