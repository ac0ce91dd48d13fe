#include "array_program.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "arrays.hpp"

namespace rankscan::python {
namespace {

void release_object(PyObject* object) {
  const GilLock lock;
  Py_DECREF(object);
}

bool has_other_references(py::handle object) {
  const py::ssize_t offset = Py_TYPE(object.ptr())->tp_weaklistoffset;
  return object.ref_count() != 1 || offset <= 0 ||
         *reinterpret_cast<PyObject**>(reinterpret_cast<char*>(object.ptr()) + offset) != nullptr;
}

}  // namespace

ArrayProgram::ArrayProgram(const py::array& initial, ProgramFunctions functions, bool is_in_place)
    : dtype_(initial.dtype()),
      shape_(initial.shape(), initial.shape() + initial.ndim()),
      value_mask_(make_value_mask(dtype_, 1)),
      argument_(make_array(dtype_, shape_)),
      functions_(std::move(functions)),
      is_in_place_(is_in_place || functions_.has_step) {}

// The loop discards the exceptions of speculated steps, but an interrupt must end it.
void ArrayProgram::check_not_interrupted() const {
  if (!pending_interrupt) return;
  const GilLock lock;
  try {
    std::rethrow_exception(pending_interrupt);
  } catch (const py::error_already_set& error) {
    throw std::runtime_error("the rank was interrupted by " + describe_python_error(error, signal_handlers_));
  }
}

bool ArrayProgram::clear_padding(std::span<std::byte> vector) noexcept {
  for (std::size_t offset = 0; offset < vector.size(); offset += value_mask_.size()) {
    for (std::size_t index = 0; index < value_mask_.size(); ++index) vector[offset + index] &= value_mask_[index];
  }
  return true;
}

StepProgram::Parameters ArrayProgram::get_parameters(std::uint64_t step, std::span<const std::byte> carry,
                                                     const Parameters& candidate) {
  // None outlives the loop, so the pointer needs no owner.
  if (functions_.get_parameters.is_none()) return {Parameters(), Py_None};
  return defer_interrupt([&] { return compute_parameters(step, carry, candidate); });
}

StepProgram::Parameters ArrayProgram::compute_parameters(std::uint64_t step, std::span<const std::byte> carry,
                                                         const Parameters& candidate) {
  return run_with_gil(step, [&]() -> Parameters {
    const py::object value = call_python(functions_.get_parameters, py::int_(step), make_argument(carry));
    if (candidate != nullptr && are_values_equal(get_object(candidate.get()), value)) return candidate;
    // The function may return an object that its next call overwrites.
    py::object copy = call_python(copy_parameters_, value);
    if (is_identity_copy(copy)) {
      call_python(copy.attr("find_constants"), functions_.get_parameters, py::int_(step), copy_vector(carry));
      if (candidate != nullptr && are_values_equal(get_object(candidate.get()), copy)) return candidate;
    }
    return {copy.release().ptr(), &release_object};
  });
}

bool ArrayProgram::are_equal(const void* first_parameters, const void* second_parameters) {
  if (first_parameters == second_parameters) return true;
  return defer_interrupt([&] {
    return run_with_gil(kNoStep,
                        [&] { return are_values_equal(get_object(first_parameters), get_object(second_parameters)); });
  });
}

ProgramTraits ArrayProgram::get_traits() {
  ProgramTraits traits{.has_step_function = functions_.has_step,
                       .has_range_functions = functions_.is_vectorized,
                       .has_parameter_bytes = true};
  traits.has_constant_parameters = functions_.get_parameters.is_none();
  return traits;
}

std::span<const std::byte> ArrayProgram::get_parameter_bytes(const void* parameters) {
  if (functions_.get_parameters.is_none()) return {};
  parameter_bytes_ = defer_interrupt([&] {
    return run_with_gil(
        kNoStep, [&] { return call_python(encode_parameters_, restore_parameters(parameters)).cast<std::string>(); });
  });
  return std::as_bytes(std::span(parameter_bytes_));
}

void ArrayProgram::fold(const StepContext& context, const void* parameters, std::span<std::byte> input) {
  fold_range({&context, 1}, parameters, input);
}

void ArrayProgram::fold_range(std::span<const StepContext> contexts, const void* parameters,
                              std::span<std::byte> input) {
  run_fold(contexts, parameters, [&](const auto& call_function) {
    const py::object argument = make_argument(input);
    store_vector(call_function(argument), argument, input);
  });
}

void ArrayProgram::apply(const StepContext& context, const void* parameters, std::span<std::byte> state,
                         StepOutput& output) {
  apply_to_vector({&context, 1}, parameters, state, output.is_stored());
  output_.flush(output);
}

void ArrayProgram::apply_range(std::span<const StepContext> contexts, const void* parameters,
                               std::span<std::byte> state, RangeOutput& output) {
  bool is_stored = false;
  for (std::size_t index = contexts.size(); index-- > 0;) {
    output.select_partition(index);
    is_stored |= output.is_stored();
  }
  apply_to_vector(contexts, parameters, state, is_stored);
  output_.flush_range(output);
}

void ArrayProgram::apply_to_vector(std::span<const StepContext> contexts, const void* parameters,
                                   std::span<std::byte> state, bool is_stored) {
  run_apply(contexts, parameters, is_stored, [&](const auto& call_function) {
    const py::object argument = make_argument(state);
    const py::object returned = call_function(argument);
    if (is_in_place_) store_vector(returned, argument, state);
  });
}

py::object ArrayProgram::make_context(std::span<const StepContext> contexts) const {
  const StepContext& first = contexts[0];
  py::int_ step(first.step);
  if (!functions_.has_step) return step;
  std::string input;
  std::vector<std::int64_t> offsets{0};
  for (const StepContext& context : contexts) {
    input.append(reinterpret_cast<const char*>(context.input.data()), context.input.size());
    offsets.push_back(std::ssize(input));
  }
  const py::bool_ is_prediction(first.is_prediction);
  if (!functions_.is_vectorized) {
    return call_python(context_type_, step, py::int_(first.partition), py::bytes(input), is_prediction);
  }
  const py::handle range_type(reinterpret_cast<PyObject*>(&PyRange_Type));
  return call_python(context_type_, step, range_type(first.partition, first.partition + contexts.size()),
                     py::bytes(input), make_array(py::dtype("int64"), std::array{std::ssize(offsets)}, offsets.data()),
                     is_prediction);
}

py::object ArrayProgram::call_apply(std::span<const StepContext> contexts, const void* parameters, py::handle state,
                                    bool is_stored) {
  if (!contexts[0].is_prediction) exceptions_.erase(exceptions_.begin(), exceptions_.lower_bound(contexts[0].step));
  output_.open(contexts.size(), functions_.is_vectorized, is_stored);
  try {
    py::object returned =
        call_python(functions_.apply, make_context(contexts), restore_parameters(parameters), state, output_object_);
    output_.close();
    return returned;
  } catch (...) {
    output_.close();
    throw;
  }
}

void ArrayProgram::store_vector(const py::object& returned, const py::object& argument,
                                std::span<std::byte> bytes) const {
  if (returned.is_none() && argument.is(argument_) && has_vector_layout(argument_)) {
    std::memcpy(bytes.data(), argument_.data(), bytes.size());
    return;
  }
  const py::array vector = convert_to_array(returned.is_none() ? argument : returned, "the result");
  if (!vector.dtype().equal(dtype_) || !std::ranges::equal(get_shape(vector), shape_)) {
    throw_invalid_argument("the result has dtype {} and shape {}; expected {} and {}", vector.dtype(),
                           vector.attr("shape"), dtype_, copy_vector(bytes).attr("shape"));
  }
  std::memcpy(bytes.data(), vector.data(), bytes.size());
}

bool ArrayProgram::has_vector_layout(const py::array& array) const {
  return array.dtype().is(dtype_) && std::ranges::equal(get_shape(array), shape_) &&
         (array.flags() & py::array::c_style) != 0 && array.writeable() && array.owndata();
}

py::object ArrayProgram::make_argument(std::span<const std::byte> bytes) {
  if (has_other_references(argument_) || !has_vector_layout(argument_)) argument_ = make_array(dtype_, shape_);
  std::memcpy(argument_.mutable_data(), bytes.data(), bytes.size());
  return argument_;
}

py::array ArrayProgram::copy_vector(std::span<const std::byte> bytes) const {
  py::array array = make_array(dtype_, shape_);
  std::memcpy(array.mutable_data(), bytes.data(), bytes.size());
  return array;
}

py::object ArrayProgram::find_cause(const Status& status) const {
  // A status message is truncated, so only the start of a long text is in it.
  constexpr std::size_t kComparedBytes = 60;
  for (const auto& [step, exception] : exceptions_) {
    if (status.message().find(exception.text.substr(0, kComparedBytes)) != std::string::npos) return exception.value;
  }
  return {};
}

std::string ArrayProgram::record_exception(std::uint64_t step, const py::error_already_set& error) {
  if (error.trace()) PyException_SetTraceback(error.value().ptr(), error.trace().ptr());
  exceptions_[step] = {step == kNoStep ? record_python_error(error, signal_handlers_)
                                       : record_speculative_error(error, signal_handlers_),
                       error.value()};
  return exceptions_[step].text;
}

bool ArrayProgram::are_values_equal(py::handle first, py::handle second) const {
  return first.is(second) || call_python(are_equal_, first, second).cast<bool>();
}

bool ArrayProgram::is_identity_copy(py::handle object) const {
  return py::type::handle_of(object).is(identity_copy_type_);
}

py::object ArrayProgram::restore_parameters(const void* parameters) const {
  const py::handle object = get_object(parameters);
  if (is_identity_copy(object)) return call_python(object.attr("restore_identities"));
  return py::reinterpret_borrow<py::object>(object);
}

}  // namespace rankscan::python
