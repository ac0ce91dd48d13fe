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

void BufferedStepOutput::open(const StepOutput& target) {
  bytes_.clear();
  digest_ = 0;
  is_stored_ = target.is_stored();
  is_open_ = true;
}

void BufferedStepOutput::flush(StepOutput& target) const {
  if (!bytes_.empty()) target.append_text(bytes_);
  target.add_to_digest(digest_);
}

bool BufferedStepOutput::is_stored() const {
  check_open();
  return is_stored_;
}

void BufferedStepOutput::append_bytes(std::string_view bytes) {
  if (is_stored()) bytes_ += bytes;
}

void BufferedStepOutput::add_to_digest(std::uint64_t value) {
  check_open();
  digest_ += value;
}

void BufferedStepOutput::check_open() const {
  if (!is_open_) throw std::runtime_error("a StepOutput can be used only during the call of apply that received it");
}

ArrayProgram::ArrayProgram(const py::array& initial, py::object parameter_function, py::object fold_function,
                           py::object apply_function, bool is_in_place)
    : dtype_(initial.dtype()),
      shape_(initial.shape(), initial.shape() + initial.ndim()),
      value_mask_(make_value_mask(dtype_, 1)),
      argument_(make_array(dtype_, shape_)),
      get_parameters_(std::move(parameter_function)),
      fold_(std::move(fold_function)),
      apply_(std::move(apply_function)),
      is_in_place_(is_in_place) {}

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
  if (get_parameters_.is_none()) return {Parameters(), Py_None};
  return defer_interrupt([&] { return compute_parameters(step, carry, candidate); });
}

StepProgram::Parameters ArrayProgram::compute_parameters(std::uint64_t step, std::span<const std::byte> carry,
                                                         const Parameters& candidate) {
  return run_with_gil(step, [&]() -> Parameters {
    const py::object value = call_python(get_parameters_, py::int_(step), make_argument(carry));
    if (candidate != nullptr && are_values_equal(get_object(candidate.get()), value)) return candidate;
    // The function may return an object that its next call overwrites.
    py::object copy = call_python(copy_parameters_, value);
    if (is_identity_copy(copy)) {
      call_python(copy.attr("find_constants"), get_parameters_, py::int_(step), copy_vector(carry));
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
  ProgramTraits traits{.has_parameter_bytes = true};
  traits.has_constant_parameters = get_parameters_.is_none();
  return traits;
}

std::span<const std::byte> ArrayProgram::get_parameter_bytes(const void* parameters) {
  if (get_parameters_.is_none()) return {};
  parameter_bytes_ = defer_interrupt([&] {
    return run_with_gil(
        kNoStep, [&] { return call_python(encode_parameters_, restore_parameters(parameters)).cast<std::string>(); });
  });
  return std::as_bytes(std::span(parameter_bytes_));
}

void ArrayProgram::fold(const StepContext& context, const void* parameters, std::span<std::byte> input) {
  run_fold(context.step, parameters, [&](const auto& call_function) {
    const py::object argument = make_argument(input);
    store_vector(call_function(argument), argument, input);
  });
}

void ArrayProgram::apply(const StepContext& context, const void* parameters, std::span<std::byte> state,
                         StepOutput& output) {
  run_apply(context.step, parameters, output, [&](const auto& call_function) {
    const py::object argument = make_argument(state);
    const py::object returned = call_function(argument);
    if (is_in_place_) store_vector(returned, argument, state);
  });
}

py::object ArrayProgram::call_apply(std::uint64_t step, const void* parameters, py::handle state,
                                    const StepOutput& output) {
  exceptions_.erase(exceptions_.begin(), exceptions_.lower_bound(step));
  output_.open(output);
  try {
    py::object returned = call_python(apply_, py::int_(step), restore_parameters(parameters), state, output_object_);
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
  // A step's own sys.exit() counts only if the sequential program makes that call too.
  const bool is_exit_of_step = step != kNoStep && !pending_interrupt && error.matches(PyExc_SystemExit) &&
                               !is_thread_stopped() && !signal_handlers_.has_native_handler() &&
                               !signal_handlers_.is_in_exception_chain(error.value());
  exceptions_[step] = {
      is_exit_of_step ? describe_python_error(error, signal_handlers_) : record_python_error(error, signal_handlers_),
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
