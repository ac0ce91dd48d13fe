#include "interpreter.hpp"

#include <atomic>
#include <climits>
#include <cmath>
#include <future>
#include <memory>
#include <new>
#include <stdexcept>
#include <string>
#include <system_error>

#include "rankscan/options.hpp"

namespace rankscan::python {

namespace {

// Set on the thread that run_on_stage_thread has started.
thread_local const std::atomic<bool>* is_stage_interrupted = nullptr;

// A standard exception with the text of a Python exception.
template <typename Base>
class PythonError final : public Base {
 public:
  explicit PythonError(const std::string& text, auto... base_arguments)
      : Base(base_arguments...), text_(std::make_shared<std::string>(text)) {}
  [[nodiscard]] const char* what() const noexcept override { return text_->c_str(); }

 private:
  std::shared_ptr<const std::string> text_;  // Copying an exception must not throw.
};

// Returns false if there is a pending_interrupt.
bool run_signal_handlers() {
  const GilLock lock;
  if (PyErr_CheckSignals() != 0) pending_interrupt = std::make_exception_ptr(py::error_already_set());
  return !pending_interrupt;
}

}  // namespace

unsigned long get_main_thread_id() {
  return py::module_::import("threading").attr("main_thread")().attr("ident").cast<unsigned long>();
}

std::function<bool()> make_signal_check() {
  return [main_thread = get_main_thread_id()] {
    if (is_stage_interrupted != nullptr) return !*is_stage_interrupted;
    // Only the main thread runs signal handlers.
    return PyThread_get_thread_ident() == main_thread ? run_signal_handlers() : !is_thread_stopped();
  };
}

void run_on_stage_thread(const std::function<void()>& function) {
  std::atomic<bool> is_interrupted = false;
  std::future<void> result = std::async(std::launch::async, [&] {
    is_stage_interrupted = &is_interrupted;
    function();
  });
  while (!is_interrupted && result.wait_for(kSignalCheckInterval) != std::future_status::ready) {
    is_interrupted = is_thread_stopped() || !run_signal_handlers();
  }
  result.get();
}

bool is_interrupt(const py::error_already_set& error, const SignalHandlers& handlers) {
  return !error.matches(PyExc_Exception) || handlers.is_in_traceback(error.trace());
}

std::string record_python_error(const py::error_already_set& error, const SignalHandlers& handlers) {
  if (is_interrupt(error, handlers)) pending_interrupt = std::make_exception_ptr(error);
  return describe_python_error(error, handlers);
}

std::string record_speculative_error(const py::error_already_set& error, const SignalHandlers& handlers) {
  const bool is_own_exit = !pending_interrupt && !error.matches(PyExc_Exception) &&
                           !error.matches(PyExc_KeyboardInterrupt) && !is_thread_stopped() &&
                           !handlers.has_native_handler() && !handlers.is_in_traceback(error.trace()) &&
                           !handlers.is_in_exception_chain(error.value());
  return is_own_exit ? describe_python_error(error, handlers) : record_python_error(error, handlers);
}

std::string describe_python_error(const py::error_already_set& error, const SignalHandlers& handlers) {
  py::str text = error.type().attr("__name__");
  try {
    text = py::str("{}: {}").format(text, error.value());
  } catch (const py::error_already_set& nested_error) {  // str() runs the handlers of pending signals.
    if (is_interrupt(nested_error, handlers)) pending_interrupt = std::make_exception_ptr(nested_error);
  }
  return text.attr("encode")("utf-8", "backslashreplace").cast<std::string>();  // A file name can have surrogates.
}

void throw_callback_error(const py::error_already_set& error, const std::string& text) {
  if (error.matches(PyExc_MemoryError)) throw PythonError<std::bad_alloc>(text);
  throw std::runtime_error(text);
}

void throw_task_error(const py::error_already_set& error) {
  const std::string text = describe_python_error(error, {});
  if (error.matches(PyExc_OSError)) {
    const py::object number = py::getattr(error.value(), "errno", py::none());
    if (py::isinstance<py::int_>(number) && py::int_(0) < number && number <= py::int_(INT_MAX)) {
      throw PythonError<std::system_error>(text, number.cast<int>(), std::cref(std::generic_category()));
    }
  }
  throw_callback_error(error, text);
}

void run_recoverable_callback(const std::function<void()>& callback) {
  latest_transient_failure = nullptr;
  try {
    callback();
  } catch (const py::error_already_set& error) {
    if (!latest_transient_failure || !error.matches(PyExc_Exception)) throw;
    std::rethrow_exception(latest_transient_failure);
  }
}

std::chrono::nanoseconds convert_duration(double seconds, const char* parameter_name) {
  if (std::isnan(seconds) || seconds <= 0) {
    throw py::value_error(py::str("{} is {}; expected a positive number of seconds").format(parameter_name, seconds));
  }
  const std::chrono::duration<double> duration(seconds);
  return duration >= kNoTimeout ? kNoTimeout : std::chrono::ceil<std::chrono::nanoseconds>(duration);
}

void set_python_error(const Status& status, py::handle cause) {
  py::list failed_ranks;
  for (const int rank : status.failed_ranks()) failed_ranks.append(rank);
  // A message is truncated at a byte limit, possibly inside a character.
  const py::object message = py::bytes(status.message()).attr("decode")("utf-8", "replace");
  const py::object error = py::module_::import("rankscan._errors")
                               .attr("make_error")(get_code_name(status.code()), message, status.sequence(),
                                                   failed_ranks, status.is_transient());
  if (cause) error.attr("__cause__") = cause;
  PyErr_SetObject(py::type::handle_of(error).ptr(), error.ptr());
}

}  // namespace rankscan::python
