#include "array_operator.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <stdexcept>
#include <utility>
#include <vector>

namespace rankscan::python {
namespace {

constexpr char kForeignByteOrder = std::endian::native == std::endian::little ? '>' : '<';
constexpr char kHasObjectFlag = 0x01;  // NPY_ITEM_HASOBJECT

template <typename... Arguments>
[[noreturn]] void throw_invalid_argument(const char* format, const Arguments&... arguments) {
  throw std::invalid_argument(py::str(format).format(arguments...));
}

std::optional<DataType> find_data_type(const py::dtype& dtype, BuiltinOperator kind) {
  const auto element_bytes = static_cast<std::size_t>(dtype.itemsize());
  const auto widen = [&](DataType narrowest) {
    return static_cast<DataType>(static_cast<int>(narrowest) + std::countr_zero(element_bytes));
  };
  if (dtype.byteorder() == kForeignByteOrder) return std::nullopt;
  if (dtype.kind() == 'i') return widen(DataType::kInt8);
  if (dtype.kind() == 'u') return widen(DataType::kUint8);
  if (dtype.kind() == 'f' && element_bytes == sizeof(double)) return DataType::kFloat64;
  if (dtype.kind() == 'f' && element_bytes == sizeof(float)) return DataType::kFloat32;
  if (dtype.kind() == 'b' && kind >= BuiltinOperator::kLogicalAnd) return DataType::kUint8;
  return std::nullopt;
}

bool has_trailing_shape(const py::array& array, const py::array& element) {
  return array.ndim() >= element.ndim() &&
         std::equal(element.shape(), element.shape() + element.ndim(), array.shape() + array.ndim() - element.ndim());
}

}  // namespace

void check_plain_data(const py::array& array, const char* parameter_name) {
  if ((array.dtype().flags() & kHasObjectFlag) == 0) return;
  throw_invalid_argument("{} has dtype {}, which holds Python objects", parameter_name, array.dtype());
}

ArrayOperator::ArrayOperator(std::string name, BuiltinOperator kind) : name_(std::move(name)), builtin_(kind) {}

ArrayOperator::ArrayOperator(const OperatorView& view, const py::dtype& dtype)
    : name_(view.name), identity_(dtype, std::vector<py::ssize_t>{}, view.identity), view_(view) {}

ArrayOperator::ArrayOperator(std::string name, py::function function, const py::object& identity,
                             OperatorOptions options)
    : name_(std::move(name)), identity_(py::array(identity).attr("copy")("C")), function_(std::move(function)) {
  check_plain_data(identity_, "identity");
  if (identity_.nbytes() == 0) throw_invalid_argument("identity is empty");
  view_ = {.name = name_,
           .apply = &apply,
           .context = this,
           .identity = identity_.data(),
           .element_bytes = static_cast<std::size_t>(identity_.nbytes()),
           .is_exact = options.is_exact,
           .is_element_wise = options.is_element_wise};
}

OperatorView ArrayOperator::get_view(const py::array& input) const {
  if (builtin_) {
    const std::optional<DataType> type = find_data_type(input.dtype(), *builtin_);
    const std::optional<OperatorView> view = type ? find_builtin_operator(*builtin_, *type) : std::nullopt;
    if (!view) throw_invalid_argument("operator {} is not defined for dtype {}", name_, input.dtype());
    return *view;
  }
  if (!input.dtype().equal(identity_.dtype()) || !has_trailing_shape(input, identity_)) {
    throw_invalid_argument("input has dtype {} and shape {}; operator {} expects elements of dtype {} and shape {}",
                           input.dtype(), input.attr("shape"), name_, identity_.dtype(), identity_.attr("shape"));
  }
  return view_;
}

void ArrayOperator::apply(const void* context, const void* lower, const void* upper, void* result, std::size_t count) {
  const py::gil_scoped_acquire acquire;
  try {
    static_cast<const ArrayOperator*>(context)->call_function(lower, upper, result, count);
  } catch (const py::error_already_set& error) {
    if (!error.matches(PyExc_Exception)) pending_interrupt = std::current_exception();
    throw std::runtime_error(py::str("{}: {}").format(error.type().attr("__name__"), error.value()));
  }
}

// The function gets copies: it could modify views of the shared memory, or keep them after it is unmapped.
void ArrayOperator::call_function(const void* lower, const void* upper, void* result, std::size_t count) const {
  std::vector<py::ssize_t> shape = {static_cast<py::ssize_t>(count)};
  shape.insert(shape.end(), identity_.shape(), identity_.shape() + identity_.ndim());
  const py::dtype dtype = identity_.dtype();
  const py::array lower_array(dtype, shape, lower);
  const py::object returned = function_(lower_array, py::array(dtype, shape, upper));
  const py::array value = py::array::ensure(returned, py::array::c_style);
  if (!value) throw_invalid_argument("the function returned a {}; expected an array", py::type::handle_of(returned));
  if (!value.dtype().equal(dtype) ||
      !std::equal(shape.begin(), shape.end(), value.shape(), value.shape() + value.ndim())) {
    throw_invalid_argument("the function returned dtype {} and shape {}; expected {} and {}", value.dtype(),
                           value.attr("shape"), dtype, lower_array.attr("shape"));
  }
  std::memcpy(result, value.data(), value.nbytes());
}

}  // namespace rankscan::python
