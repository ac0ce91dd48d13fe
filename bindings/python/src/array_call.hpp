// Builds a Call on the memory of NumPy arrays.
#pragma once

#include <pybind11/numpy.h>

#include <array>
#include <string>
#include <vector>

#include "interpreter.hpp"
#include "rankscan/call.hpp"
#include "rankscan/request.hpp"

namespace rankscan::python {

struct CallArguments {
  Collective collective = Collective::kBarrier;
  py::handle input = Py_None;
  py::handle operation = Py_None;
  py::handle prefix = Py_None;  // None allocates an output that the collective has.
  py::handle total = Py_None;
  py::handle initial = Py_None;
  int root = 0;
  bool is_deferred = false;
  py::handle send_counts = Py_None;
  py::handle receive_counts = Py_None;
};

// Keeps the arrays and the operator alive. Invalid arguments become Call::argument_error, so that all ranks raise the
// same exception and none waits for its timeout.
class ArrayCall {
 public:
  ArrayCall(const CallArguments& arguments, int rank, int rank_count);
  ArrayCall(const ArrayCall&) = delete;
  ArrayCall& operator=(const ArrayCall&) = delete;

  [[nodiscard]] const Call& get_call() const { return call_; }
  // What the Python method returns: an output, a pair of outputs, or None.
  [[nodiscard]] py::object get_result() const { return combine_outputs(prefix_, total_); }
  // The same for copies of `value`, whose views end at the next call.
  [[nodiscard]] py::object copy_result(const Provisional& value) const;

  // The library sees only the copy of a non-contiguous input or initial value, so it cannot detect these overlaps.
  [[nodiscard]] bool has_copied_sources() const { return !copied_sources_.empty(); }
  // Compares address ranges only, and runs no Python code.
  [[nodiscard]] bool may_have_copied_from(const py::array& output) const;
  void refuse_if_copied_from(const py::array& output);
  // The outputs that `rank` must not read before the call completes. Each may be null.
  [[nodiscard]] std::array<py::handle, 2> get_pending_outputs(int rank, bool is_input_free) const;

 private:
  py::array convert_source(py::handle source, const char* parameter_name);
  void bind_reduction(const CallArguments& arguments, int rank);
  void bind_broadcast(py::handle buffer);
  void bind_exchange(const CallArguments& arguments, int rank, int rank_count);
  void substitute_empty_rows(py::ssize_t output_row_count);
  static py::object combine_outputs(const py::object& prefix, const py::object& total);

  Call call_;
  std::string argument_error_;
  std::string data_description_;
  std::vector<std::byte> output_mask_;
  std::vector<std::uint64_t> send_counts_;
  std::vector<std::uint64_t> receive_counts_;
  py::object input_;  // Each is null if the call lacks it.
  py::object operation_;
  py::object prefix_;
  py::object total_;
  py::object substitute_total_;  // It receives one byte for each empty row of total_.
  py::object initial_;
  std::vector<py::array> copied_sources_;
};

}  // namespace rankscan::python
