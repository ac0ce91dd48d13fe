#include "signal_handlers.hpp"

#include <frameobject.h>

#include <algorithm>
#include <csignal>

#include "signal_monitor.hpp"

namespace rankscan::python {
namespace {

bool is_any_of(const py::object& value, const std::vector<py::object>& objects) {
  return std::ranges::any_of(objects, [&](const py::object& other) { return other.is(value); });
}

// Returns the code object that a call of `handler` executes first, or None.
py::object find_code(py::object handler) {
  const py::object partial_type = py::module_::import("_functools").attr("partial");
  while (py::isinstance(handler, partial_type)) handler = handler.attr("func");
  if (PyFunction_Check(handler.ptr()) == 0 && PyMethod_Check(handler.ptr()) == 0) handler = handler.attr("__call__");
  return py::getattr(handler, "__code__", py::none());
}

std::vector<py::object> find_installed_codes() {
  std::vector<py::object> codes;
  for (const auto& [number, handler] : list_installed_handlers()) codes.push_back(find_code(handler));
  return codes;
}

py::object get_handled_exception() {
  py::object type;
  py::object value;
  py::object traceback;
  PyErr_GetExcInfo(&type.ptr(), &value.ptr(), &traceback.ptr());
  return value;
}

// Python passes a handler the signal's number and the interrupted frame, which becomes the handler's caller. A handler
// may delete or assign these parameters, so its code counts too if one is deleted, an integer or a frame, unless it
// still has other values in its *args: the wrapper of a decorator has one code object for all functions.
bool is_handler_call(py::handle frame, const std::vector<py::object>& handler_codes) {
  const py::object code = frame.attr("f_code");
  const int flags = code.attr("co_flags").cast<int>();
  if ((flags & CO_OPTIMIZED) == 0) return false;  // It is no function, and its locals can be any mapping.
  const py::object deleted = py::ellipsis();
  const py::tuple names = code.attr("co_varnames");
  const py::object get_local = frame.attr("f_locals").attr("get");
  const auto count = code.attr("co_argcount").cast<std::size_t>();
  std::vector<py::object> arguments;
  arguments.reserve(count);
  for (std::size_t index = 0; index < count; ++index) arguments.push_back(get_local(names[index], deleted));
  py::object variadic_arguments = py::tuple();
  if ((flags & CO_VARARGS) != 0) {
    variadic_arguments = get_local(names[count + code.attr("co_kwonlyargcount").cast<std::size_t>()]);
  }
  if (PyTuple_Check(variadic_arguments.ptr()) == 0) arguments.push_back(deleted);
  const bool has_variadic_arguments = PyTuple_Check(variadic_arguments.ptr()) != 0 && py::len(variadic_arguments) > 0;
  if (has_variadic_arguments) {
    for (const py::handle value : variadic_arguments) arguments.push_back(py::reinterpret_borrow<py::object>(value));
  }
  const py::object caller = frame.attr("f_back");
  const auto are_handler_arguments = [&](const py::object& first, const py::object& second) {
    return PyLong_Check(first.ptr()) != 0 && second.is(caller) && !caller.is_none();
  };
  const auto may_be_handler_argument = [&](const py::object& value) {
    return value.is(deleted) || PyLong_Check(value.ptr()) != 0 || PyFrame_Check(value.ptr()) != 0;
  };
  return std::ranges::adjacent_find(arguments, are_handler_arguments) != arguments.end() ||
         (!has_variadic_arguments && std::ranges::any_of(arguments, may_be_handler_argument) &&
          is_any_of(code, handler_codes));
}

}  // namespace

std::map<int, py::object> list_installed_handlers() {
  const py::module_ signal_module = py::module_::import("_signal");  // A program's signal.py cannot shadow it.
  const py::object default_handler = signal_module.attr("default_int_handler");
  std::map<int, py::object> handlers;
  for (int number = 1; number < NSIG; ++number) {
    const py::object handler = signal_module.attr("getsignal")(number);
    if (PyCallable_Check(handler.ptr()) != 0 && !handler.is(default_handler)) handlers[number] = handler;
  }
  return handlers;
}

SignalHandlers::SignalHandlers() : initial_codes_(find_installed_codes()), outer_exception_(get_handled_exception()) {}

bool SignalHandlers::is_in_traceback(py::object traceback) const {
  const std::vector<py::object> codes = get_codes();
  const bool has_signal_arrived = SignalMonitor::has_signal_arrived();
  if (has_signal_arrived && has_native_handler()) return true;
  for (; traceback && !traceback.is_none(); traceback = traceback.attr("tb_next")) {
    const py::object frame = traceback.attr("tb_frame");
    if (is_handler_call(frame, codes) || (has_signal_arrived && is_any_of(frame.attr("f_code"), codes))) return true;
  }
  return false;
}

bool SignalHandlers::is_in_exception_chain(const py::object& exception) const {
  std::vector<py::object> chain{exception};
  for (std::size_t index = 0; index < chain.size(); ++index) {
    if (is_in_traceback(py::reinterpret_steal<py::object>(PyException_GetTraceback(chain[index].ptr())))) return true;
    for (const auto get_link : {&PyException_GetCause, &PyException_GetContext}) {
      const auto link = py::reinterpret_steal<py::object>(get_link(chain[index].ptr()));
      if (link && PyExceptionInstance_Check(link.ptr()) != 0 && !link.is(outer_exception_) && !is_any_of(link, chain)) {
        chain.push_back(link);
      }
    }
  }
  return false;
}

bool SignalHandlers::has_native_handler() const {
  return std::ranges::any_of(get_codes(), [](const py::object& code) { return code.is_none(); });
}

std::vector<py::object> SignalHandlers::get_codes() const {
  std::vector<py::object> codes = find_installed_codes();
  codes.insert(codes.end(), initial_codes_.begin(), initial_codes_.end());
  return codes;
}

}  // namespace rankscan::python
