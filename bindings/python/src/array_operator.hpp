// rankscan.Operator: an operator together with the arrays that it accepts.
#pragma once

#include <pybind11/numpy.h>

#include <optional>
#include <string>
#include <vector>

#include "interpreter.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::python {

class ArrayOperator {
 public:
  // Each array's dtype selects the function.
  ArrayOperator(std::string name, BuiltinOperator kind);
  // A compiled operator on elements of `dtype`. What `view` refers to must outlive this object.
  ArrayOperator(const OperatorView& view, const py::dtype& dtype);
  // An element has the dtype and the shape of `identity`.
  ArrayOperator(std::string name, py::function function, const py::object& identity, OperatorOptions options);
  ArrayOperator(const ArrayOperator&) = delete;
  ArrayOperator& operator=(const ArrayOperator&) = delete;

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::vector<py::ssize_t> get_element_shape() const;

  // Throws std::invalid_argument if the operator is not defined on `input`.
  [[nodiscard]] OperatorView get_view(const py::array& input) const;
  // The same for a step loop, in which an interrupt does not fail an application.
  [[nodiscard]] OperatorView get_loop_view(const py::array& input) const;

 private:
  static void apply(const void* context, const void* lower, const void* upper, void* result, std::size_t count);
  void call_function(const void* lower, const void* upper, void* result, std::size_t count) const;

  std::string name_;
  std::optional<BuiltinOperator> builtin_;
  // For other operators:
  py::array identity_;
  py::function function_;
  std::vector<std::byte> value_mask_;
  OperatorView view_;
};

// Throws std::invalid_argument for any other object.
const ArrayOperator& require_operator(py::handle value);

}  // namespace rankscan::python
