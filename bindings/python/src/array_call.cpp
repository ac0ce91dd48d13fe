#include "array_call.hpp"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <stdexcept>
#include <vector>

#include "array_operator.hpp"
#include "arrays.hpp"
#include "exchange_blocks.hpp"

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

py::array prepare_output(py::handle value, const py::array& input, const char* parameter_name) {
  if (value.is_none()) return make_array_like(input);
  py::array output = require_writable_array(value, parameter_name);
  check_same_elements(output, input, parameter_name);
  return output;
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

}  // namespace

ArrayCall::ArrayCall(const CallArguments& arguments, int rank, int rank_count)
    : call_{.collective = arguments.collective,
            .commit = arguments.is_deferred ? Commit::kDeferred : Commit::kBlocking,
            .root = arguments.root} {
  try {
    if (is_exchange(arguments.collective)) {
      bind_exchange(arguments, rank, rank_count);
    } else if (arguments.collective == Collective::kBroadcast) {
      bind_broadcast(arguments.input);
    } else if (arguments.collective != Collective::kBarrier) {
      bind_reduction(arguments, rank);
    }
    if (input_ && !is_exchange(arguments.collective)) data_description_ = describe_array(borrow_array(input_));
    if (!substitute_total_ &&
        (arguments.collective == Collective::kBroadcast || !arguments.prefix.is_none() || !arguments.total.is_none()))
      output_mask_ = make_output_mask(borrow_array(input_ ? input_ : total_).dtype());
  } catch (const py::error_already_set& error) {  // Such as a MemoryError for an output.
    argument_error_ = record_python_error(error);
  } catch (const std::invalid_argument& error) {
    argument_error_ = error.what();
  }
  if (!argument_error_.empty()) call_.argument_error = argument_error_.c_str();
  call_.data_description = data_description_;
  call_.output_mask = output_mask_;
  call_.input = get_address(input_);
  call_.prefix = get_address(prefix_);
  call_.total = get_address(substitute_total_ ? substitute_total_ : total_);
  call_.initial = get_address(initial_);
}

bool ArrayCall::may_have_copied_from(const py::array& output) const {
  const auto output_bounds = get_address_bounds(output);
  return std::ranges::any_of(copied_sources_, [&](const py::array& source) {
    const auto [first, last] = get_address_bounds(source);
    return first < output_bounds.second && output_bounds.first < last;
  });
}

void ArrayCall::refuse_if_copied_from(const py::array& output) {
  for (const py::array& source : copied_sources_) {
    if (call_.argument_error == nullptr &&
        py::module_::import("numpy").attr("shares_memory")(source, output).cast<bool>())
      call_.argument_error =
          "a non-contiguous input or initial value overlaps an output of an incomplete request; wait for that request "
          "first";
  }
}

std::array<py::handle, 2> ArrayCall::get_pending_outputs(int rank, bool is_input_free) const {
  if (call_.collective == Collective::kBroadcast && call_.root == rank) return {};
  const auto filter_output = [&](const py::object& output) {
    return is_input_free && get_address(output) == call_.input ? py::handle() : py::handle(output);
  };
  return {filter_output(prefix_), filter_output(total_)};
}

py::array ArrayCall::convert_source(py::handle source, const char* parameter_name) {
  py::array array = convert_to_array(source, parameter_name);
  if (py::isinstance<py::array>(source) && borrow_array(source).data() != array.data())
    copied_sources_.push_back(borrow_array(source));
  return array;
}

void ArrayCall::bind_reduction(const CallArguments& arguments, int rank) {
  const ArrayOperator& operation = require_operator(arguments.operation);
  const py::array input = convert_source(arguments.input, "input");
  input_ = input;
  operation_ = py::reinterpret_borrow<py::object>(arguments.operation);
  call_.operation = operation.get_view(input);
  call_.count = get_byte_count(input) / call_.operation.element_bytes;

  const Collective collective = arguments.collective;
  if (collective != Collective::kReduce && collective != Collective::kAllReduce) {
    prefix_ = prepare_output(arguments.prefix, input, "out");
  }
  if (collective == Collective::kExclusiveScanWithTotal) {
    total_ = prepare_output(arguments.total, input, "total_out");
  } else if (collective == Collective::kAllReduce || (collective == Collective::kReduce && rank == arguments.root)) {
    total_ = prepare_output(arguments.total, input, "out");
  }
  if (rank == 0 && !arguments.initial.is_none()) {
    initial_ = convert_source(arguments.initial, "initial");
    check_same_elements(borrow_array(initial_), input, "initial");
  }
}

void ArrayCall::bind_broadcast(py::handle buffer) {
  const py::array array = require_writable_array(buffer, "buffer");
  input_ = total_ = array;
  call_.count = array.size();
  call_.operation.element_bytes = get_item_bytes(array.dtype());
}

void ArrayCall::bind_exchange(const CallArguments& arguments, int rank, int rank_count) {
  const bool is_scatter = arguments.collective == Collective::kScatter;
  const bool has_input = !is_scatter || rank == arguments.root;
  if (has_input) input_ = convert_source(arguments.input, "input");
  if (is_scatter) total_ = require_writable_array(arguments.total, "out");
  RowFormat format(borrow_array(has_input ? input_ : total_));
  // A scatter's output may be flat, or one row without the first axis. So the ranks compare the rows of their outputs,
  // and the root compares its output with its input.
  const RowFormat compared_format = is_scatter ? RowFormat(borrow_array(total_)) : format;
  data_description_ = compared_format.describe_row();
  if (compared_format.has_empty_rows()) format.use_one_item_per_row();
  call_.operation.element_bytes = get_item_bytes(format.get_dtype());

  py::ssize_t output_row_count = 0;
  if (has_input) {
    const py::array input = borrow_array(input_);
    call_.count = input.size();
    output_row_count = count_rows(input);
    if (is_scatter || arguments.collective == Collective::kAllToAll) {
      send_counts_ = format.divide_input(input, arguments.send_counts, rank_count);
    } else {
      output_row_count *= rank_count;
    }
    if (is_scatter) format.check_output(borrow_array(total_), std::nullopt);
  }
  if (!is_scatter && (arguments.collective != Collective::kGather || rank == arguments.root)) {
    if (!arguments.receive_counts.is_none()) {
      std::tie(receive_counts_, output_row_count) =
          format.convert_counts(arguments.receive_counts, "receive_counts", rank_count);
    } else if (!arguments.send_counts.is_none()) {
      throw_invalid_argument("send_counts needs receive_counts; all_to_all(send_counts) returns them");
    }
    total_ =
        arguments.total.is_none() ? format.make_rows(output_row_count) : require_writable_array(arguments.total, "out");
    format.check_output(borrow_array(total_), output_row_count);
  }
  call_.output_count = total_ ? borrow_array(total_).size() : 0;
  if (compared_format.has_empty_rows())
    substitute_empty_rows(is_scatter ? count_rows(borrow_array(total_)) : output_row_count);
  call_.send_counts = send_counts_;
  call_.receive_counts = receive_counts_;
}

void ArrayCall::substitute_empty_rows(py::ssize_t output_row_count) {
  const py::object make_zeros = py::module_::import("numpy").attr("zeros");
  call_.operation.element_bytes = 1;
  call_.count = input_ ? count_rows(borrow_array(input_)) : 0;
  call_.output_count = total_ ? output_row_count : 0;
  if (input_) input_ = make_zeros(call_.count, "u1");
  if (total_) substitute_total_ = make_zeros(call_.output_count, "u1");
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
