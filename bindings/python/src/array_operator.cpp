#include "array_operator.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <stdexcept>
#include <utility>
#include <vector>

#include "arrays.hpp"
#include "signal_monitor.hpp"

namespace rankscan::python {
namespace {

constexpr char kForeignByteOrder = std::endian::native == std::endian::little ? '>' : '<';

std::optional<DataType> find_data_type(const py::dtype& dtype, BuiltinOperator kind) {
  const std::size_t element_bytes = get_item_bytes(dtype);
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

ArrayOperator::ArrayOperator(std::string name, BuiltinOperator kind) : name_(std::move(name)), builtin_(kind) {}

ArrayOperator::ArrayOperator(const OperatorView& view, const py::dtype& dtype)
    : name_(view.name), identity_(make_array(dtype, {}, view.identity)), view_(view) {}

ArrayOperator::ArrayOperator(std::string name, py::function function, const py::object& identity,
                             OperatorOptions options)
    : name_(std::move(name)),
      identity_(convert_to_array(identity, "identity").attr("copy")("C")),
      function_(std::move(function)),
      value_mask_(make_value_mask(identity_.dtype(), identity_.size())) {
  if (get_byte_count(identity_) == 0) throw_invalid_argument("identity is empty");
  view_ = {.name = name_,
           .apply = &apply,
           .context = this,
           .identity = identity_.data(),
           .element_bytes = get_byte_count(identity_),
           .is_exact = options.is_exact,
           .is_element_wise = options.is_element_wise,
           .has_exact_identity = options.has_exact_identity};
  if (std::ranges::count(value_mask_, std::byte{0}) != 0) view_.value_mask = value_mask_.data();
}

std::vector<py::ssize_t> ArrayOperator::get_element_shape() const {
  if (builtin_) return {};
  return {identity_.shape(), identity_.shape() + identity_.ndim()};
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

OperatorView ArrayOperator::get_loop_view(const py::array& input) const {
  OperatorView view = get_view(input);
  if (view.apply != &apply) return view;
  view.apply = [](const void* context, const void* lower, const void* upper, void* result, std::size_t count) {
    defer_interrupt([&] {
      const GilLock lock;
      try {
        SignalMonitor::run_pending_handlers();
        static_cast<const ArrayOperator*>(context)->call_function(lower, upper, result, count);
      } catch (const py::error_already_set& error) {
        throw_callback_error(error, record_speculative_error(error));
      }
    });
  };
  return view;
}

void ArrayOperator::apply(const void* context, const void* lower, const void* upper, void* result, std::size_t count) {
  const GilLock lock;
  try {
    static_cast<const ArrayOperator*>(context)->call_function(lower, upper, result, count);
  } catch (const py::error_already_set& error) {
    throw_callback_error(error, record_python_error(error));
  }
}

// The function gets copies: it could modify views of the shared memory, or keep them after it is unmapped.
void ArrayOperator::call_function(const void* lower, const void* upper, void* result, std::size_t count) const {
  std::vector<py::ssize_t> shape = {static_cast<py::ssize_t>(count)};
  shape.insert(shape.end(), identity_.shape(), identity_.shape() + identity_.ndim());
  const py::dtype dtype = identity_.dtype();
  const py::array lower_array = make_array(dtype, shape, lower);
  const py::object returned = call_python(function_, lower_array, make_array(dtype, shape, upper));
  const py::array value = convert_to_array(returned, "the function's result");
  if (!value.dtype().equal(dtype) ||
      !std::equal(shape.begin(), shape.end(), value.shape(), value.shape() + value.ndim())) {
    throw_invalid_argument("the function returned dtype {} and shape {}; expected {} and {}", value.dtype(),
                           value.attr("shape"), dtype, lower_array.attr("shape"));
  }
  std::memcpy(result, value.data(), get_byte_count(value));
}

const ArrayOperator& require_operator(py::handle value) {
  if (!py::isinstance<ArrayOperator>(value)) {
    throw std::invalid_argument("operator must be a rankscan.Operator, such as rankscan.SUM");
  }
  return value.cast<const ArrayOperator&>();
}

}  // namespace rankscan::python
