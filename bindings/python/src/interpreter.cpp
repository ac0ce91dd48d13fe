#include "interpreter.hpp"

#include <cmath>
#include <memory>
#include <new>
#include <stdexcept>
#include <string>

#include "rankscan/options.hpp"

namespace rankscan::python {

namespace {

class MemoryError final : public std::bad_alloc {
 public:
  explicit MemoryError(const std::string& text) : text_(std::make_shared<std::string>(text)) {}
  [[nodiscard]] const char* what() const noexcept override { return text_->c_str(); }

 private:
  std::shared_ptr<const std::string> text_;  // Copying an exception must not throw.
};

}  // namespace

std::function<bool()> make_signal_check() {
  const auto main_thread = py::module_::import("threading").attr("main_thread")().attr("ident").cast<unsigned long>();
  return [main_thread] {
    // Only the main thread runs signal handlers.
    if (PyThread_get_thread_ident() != main_thread) return !is_thread_stopped();
    const GilLock lock;
    if (PyErr_CheckSignals() != 0) pending_interrupt = std::make_exception_ptr(py::error_already_set());
    return !pending_interrupt;
  };
}

bool is_interrupt(const py::error_already_set& error, const SignalHandlers& handlers) {
  return !error.matches(PyExc_Exception) || handlers.is_in_traceback(error.trace());
}

std::string record_python_error(const py::error_already_set& error, const SignalHandlers& handlers) {
  if (is_interrupt(error, handlers)) pending_interrupt = std::make_exception_ptr(error);
  return describe_python_error(error, handlers);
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
  if (error.matches(PyExc_MemoryError)) throw MemoryError(text);
  throw std::runtime_error(text);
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
