#include "array_call.hpp"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <stdexcept>
#include <utility>
#include <vector>

#include "array_operator.hpp"
#include "arrays.hpp"

namespace rankscan::python {
namespace {

py::array borrow_array(py::handle array) { return py::reinterpret_borrow<py::array>(array); }

// `contents` is copied if it is not null.
py::array make_array_like(const py::array& model, const void* contents = nullptr) {
  return make_array(model.dtype(), get_shape(model), contents);
}

std::vector<py::ssize_t> get_squeezed_shape(const py::array& array) {
  std::vector<py::ssize_t> shape(array.shape(), array.shape() + array.ndim());
  std::erase(shape, 1);
  return shape;
}

// Flattening and axes of length 1 keep the meaning of each element. Shapes such as (2, 3) and (3, 2) do not.
bool has_compatible_shape(const py::array& array, const py::array& input) {
  return array.ndim() <= 1 || input.ndim() <= 1 || get_squeezed_shape(array) == get_squeezed_shape(input);
}

void check_same_elements(const py::array& array, const py::array& input, const char* parameter_name) {
  if (!array.dtype().equal(input.dtype()) || array.size() != input.size()) {
    throw_invalid_argument("{} has {} elements of dtype {}; the input has {} of dtype {}", parameter_name, array.size(),
                           array.dtype(), input.size(), input.dtype());
  }
  if (!has_compatible_shape(array, input)) {
    throw_invalid_argument("{} has shape {}; the input has shape {}", parameter_name, array.attr("shape"),
                           input.attr("shape"));
  }
}

void* get_address(const py::object& array) { return array ? const_cast<void*>(borrow_array(array).data()) : nullptr; }

// The lowest address of `array`, and the one after its highest.
std::pair<std::intptr_t, std::intptr_t> get_address_bounds(const py::array& array) {
  auto first = std::bit_cast<std::intptr_t>(array.data());
  auto last = first + static_cast<std::intptr_t>(get_item_bytes(array.dtype()));
  for (py::ssize_t axis = 0; axis < array.ndim(); ++axis)
    (array.strides(axis) < 0 ? first : last) += array.strides(axis) * (array.shape(axis) - 1);
  return {first, last};
}

bool have_overlapping_bounds(const py::array& left, const py::array& right) {
  const auto [left_first, left_last] = get_address_bounds(left);
  const auto [right_first, right_last] = get_address_bounds(right);
  return left_first < right_last && right_first < left_last;
}

}  // namespace

ArrayCall::ArrayCall(const CallArguments& arguments, int rank, bool must_copy_sources)
    : call_{.collective = arguments.collective,
            .commit = arguments.is_deferred ? Commit::kDeferred : Commit::kBlocking,
            .root = arguments.root},
      must_copy_sources_(must_copy_sources) {
  try {
    if (arguments.collective == Collective::kBroadcast) {
      bind_broadcast(arguments.input, rank);
    } else if (arguments.collective != Collective::kBarrier) {
      bind_reduction(arguments, rank);
    }
    if (input_) data_description_ = describe_array(borrow_array(input_));
  } catch (const py::error_already_set& error) {  // Such as a MemoryError for an output.
    argument_error_ = record_python_error(error);
  } catch (const std::invalid_argument& error) {
    argument_error_ = error.what();
  }
  if (!argument_error_.empty()) call_.argument_error = argument_error_.c_str();
  call_.data_description = data_description_;
  call_.initial = get_address(initial_);
}

void ArrayCall::write_staged_outputs() {
  for (auto& [staging, output] : std::exchange(staged_outputs_, {})) copy_value_bytes(staging, output);
}

bool ArrayCall::may_have_copied_from(const py::array& output) const {
  return std::ranges::any_of(copied_sources_,
                             [&](const py::array& source) { return have_overlapping_bounds(source, output); });
}

void ArrayCall::refuse_if_copied_from(const py::array& output) {
  for (const py::array& source : copied_sources_) {
    if (call_.argument_error == nullptr &&
        py::module_::import("numpy").attr("shares_memory")(source, output).cast<bool>())
      call_.argument_error =
          "the input or the initial value overlaps an output of an incomplete request; wait for that request first";
  }
}

std::array<py::handle, 2> ArrayCall::get_pending_outputs(int rank, bool is_input_free) const {
  if (call_.collective == Collective::kBroadcast && call_.root == rank) return {};
  const auto filter_output = [&](const py::object& output) {
    return is_input_free && get_address(output) == original_input_ ? py::handle() : py::handle(output);
  };
  return {filter_output(prefix_), filter_output(total_)};
}

py::array ArrayCall::convert_source(py::handle source, const char* parameter_name) {
  py::array array = convert_to_array(source, parameter_name);
  if (py::isinstance<py::array>(source) && borrow_array(source).data() != array.data()) {
    copied_sources_.push_back(borrow_array(source));
  } else if (must_copy_sources_) {
    copied_sources_.push_back(array);
    return make_array_like(array, array.data());
  }
  return array;
}

void* ArrayCall::stage_output(const py::array& output) {
  staged_outputs_.push_back({make_array_like(output, output.data()), output});
  return staged_outputs_.back().staging.mutable_data();
}

// Sets `output` to `value`, or to a new array if that is None. Returns the address that the library writes.
void* ArrayCall::bind_output(py::object& output, py::handle value, const char* parameter_name) {
  const py::array input = borrow_array(input_);
  if (value.is_none()) {
    output = make_array_like(input);
    return get_address(output);
  }
  const py::array array = require_writable_array(value, parameter_name);
  check_same_elements(array, input, parameter_name);
  output = array;
  return has_padded_records(array) ? stage_output(array) : get_address(output);
}

void ArrayCall::bind_reduction(const CallArguments& arguments, int rank) {
  const ArrayOperator& operation = require_operator(arguments.operation);
  const py::array input = convert_source(arguments.input, "input");
  input_ = input;
  call_.input = input.data();
  const py::array& original_input = has_copied_sources() ? copied_sources_.front() : input;
  if ((original_input.flags() & py::array::c_style) != 0) original_input_ = original_input.data();
  operation_ = py::reinterpret_borrow<py::object>(arguments.operation);
  call_.operation = operation.get_view(input);
  call_.count = get_byte_count(input) / call_.operation.element_bytes;

  const Collective collective = arguments.collective;
  if (collective != Collective::kReduce && collective != Collective::kAllReduce) {
    call_.prefix = bind_output(prefix_, arguments.prefix, "out");
  }
  if (collective == Collective::kExclusiveScanWithTotal) {
    call_.total = bind_output(total_, arguments.total, "total_out");
    if (has_staged_outputs() && have_overlapping_bounds(borrow_array(prefix_), borrow_array(total_)))
      throw std::invalid_argument("out and total_out overlap");
  } else if (collective == Collective::kAllReduce || (collective == Collective::kReduce && rank == arguments.root)) {
    call_.total = bind_output(total_, arguments.total, "out");
  }
  if (rank == 0 && !arguments.initial.is_none()) {
    initial_ = convert_source(arguments.initial, "initial");
    check_same_elements(borrow_array(initial_), input, "initial");
  }
}

void ArrayCall::bind_broadcast(py::handle buffer, int rank) {
  const py::array array = require_writable_array(buffer, "buffer");
  input_ = total_ = array;
  const bool is_source = rank == call_.root;
  const bool is_staged = has_padded_records(array) || (is_source && must_copy_sources_);
  if (is_staged && is_source) copied_sources_.push_back(array);
  original_input_ = array.data();
  call_.input = call_.total = is_staged ? stage_output(array) : get_address(total_);
  call_.count = array.size();
  call_.operation.element_bytes = get_item_bytes(array.dtype());
}

py::object ArrayCall::copy_result(const Provisional& value) const {
  const auto copy_output = [](const py::object& output, std::span<const std::byte> bytes) -> py::object {
    return output ? make_array_like(borrow_array(output), bytes.data()) : py::object();
  };
  return combine_outputs(copy_output(prefix_, value.prefix), copy_output(total_, value.total));
}

py::object ArrayCall::combine_outputs(const py::object& prefix, const py::object& total) {
  if (prefix && total) return py::make_tuple(prefix, total);
  if (prefix) return prefix;
  return total ? total : py::none();
}

}  // namespace rankscan::python
