// The functions of a step loop as Python callables on NumPy arrays.
#pragma once

#include <pybind11/numpy.h>

#include <cstdint>
#include <functional>
#include <map>
#include <stdexcept>
#include <string>

#include "buffered_output.hpp"
#include "interpreter.hpp"
#include "rankscan/step_program.hpp"
#include "signal_monitor.hpp"

namespace rankscan::python {

// The step of an exception in a callback that belongs to no step.
inline constexpr std::uint64_t kNoStep = UINT64_MAX;

struct ProgramFunctions {
  py::object get_parameters;
  py::object fold;
  py::object apply;
  bool has_step = false;       // `apply` is the program's `step`, and also serves as its `fold`.
  bool is_vectorized = false;  // `step` takes a range of partitions.
};

// The loop calls the overrides without the GIL; everything else requires it. The callables get copies of the vectors,
// because they could keep a view after its memory is reused.
class ArrayProgram final : public StepProgram {
 public:
  // All vectors have the dtype and the shape of `initial`.
  ArrayProgram(const py::array& initial, ProgramFunctions functions, bool is_in_place);

  Parameters get_parameters(std::uint64_t step, std::span<const std::byte> carry, const Parameters& candidate) override;
  bool are_equal(const void* first_parameters, const void* second_parameters) override;
  void fold(const StepContext& context, const void* parameters, std::span<std::byte> input) override;
  void apply(const StepContext& context, const void* parameters, std::span<std::byte> state,
             StepOutput& output) override;
  void fold_range(std::span<const StepContext> contexts, const void* parameters, std::span<std::byte> input) override;
  void apply_range(std::span<const StepContext> contexts, const void* parameters, std::span<std::byte> state,
                   RangeOutput& output) override;
  bool clear_padding(std::span<std::byte> vector) noexcept override;
  [[nodiscard]] ProgramTraits get_traits() override;
  std::span<const std::byte> get_parameter_bytes(const void* parameters) override;

  [[nodiscard]] py::array copy_vector(std::span<const std::byte> bytes) const;

  // `fold` and `apply` for any form of the vector. `pass_vector` runs with the GIL, and gets a function that calls the
  // user's with a given Python object as the vector.
  void run_fold(std::span<const StepContext> contexts, const void* parameters, const auto& pass_vector) {
    if (functions_.has_step) return run_apply(contexts, parameters, false, pass_vector);
    check_not_interrupted();
    run_with_gil(contexts[0].step, [&] {
      pass_vector([&](py::handle input) {
        return call_python(functions_.fold, make_context(contexts), restore_parameters(parameters), input);
      });
    });
  }
  // Leaves the output in get_output().
  void run_apply(std::span<const StepContext> contexts, const void* parameters, bool is_stored,
                 const auto& pass_vector) {
    check_not_interrupted();
    run_with_gil(contexts[0].step, [&] {
      pass_vector([&](py::handle state) { return call_apply(contexts, parameters, state, is_stored); });
    });
  }
  [[nodiscard]] const BufferedStepOutput& get_output() const noexcept { return output_; }

  // Takes the GIL for `function`, and turns a Python exception into one that the loop can report to all ranks.
  template <typename Function>
  auto run_with_gil(std::uint64_t step, const Function& function) {
    const GilLock lock;
    try {
      SignalMonitor::run_pending_handlers();
      return function();
    } catch (const py::error_already_set& error) {
      throw_callback_error(error, record_exception(step, error));
    }
  }
  // The Python exception that caused the loop's failure `status` on this rank, or null.
  [[nodiscard]] py::object find_cause(const Status& status) const;

 private:
  struct RaisedException {
    std::string text;
    py::object value;
  };

  static py::handle get_object(const void* parameters) { return static_cast<PyObject*>(const_cast<void*>(parameters)); }
  [[nodiscard]] bool is_identity_copy(py::handle object) const;
  // Returns the value for fold and apply, also of an IdentityCopy.
  py::object restore_parameters(const void* parameters) const;
  void check_not_interrupted() const;

  // The first argument of the user's function.
  [[nodiscard]] py::object make_context(std::span<const StepContext> contexts) const;
  void apply_to_vector(std::span<const StepContext> contexts, const void* parameters, std::span<std::byte> state,
                       bool is_stored);
  py::object call_apply(std::span<const StepContext> contexts, const void* parameters, py::handle state,
                        bool is_stored);
  // Like copy_vector, but it reuses the previous result unless a function has kept that or changed its type.
  [[nodiscard]] py::object make_argument(std::span<const std::byte> bytes);
  [[nodiscard]] bool has_vector_layout(const py::array& array) const;
  // Stores `returned`, or else the modified `argument`.
  void store_vector(const py::object& returned, const py::object& argument, std::span<std::byte> bytes) const;
  Parameters compute_parameters(std::uint64_t step, std::span<const std::byte> carry, const Parameters& candidate);
  std::string record_exception(std::uint64_t step, const py::error_already_set& error);
  [[nodiscard]] bool are_values_equal(py::handle first, py::handle second) const;

  py::dtype dtype_;
  std::vector<py::ssize_t> shape_;
  std::vector<std::byte> value_mask_;  // For one item of dtype_. It is zero for each byte that belongs to no field.
  py::array argument_;
  SignalHandlers signal_handlers_;
  SignalMonitor signal_monitor_;
  ProgramFunctions functions_;
  bool is_in_place_;
  py::object context_type_ =
      py::module_::import("rankscan._step_loop").attr(functions_.is_vectorized ? "RangeContext" : "StepContext");
  py::object are_equal_ = py::module_::import("rankscan._parameter_copy").attr("are_parameters_equal");
  py::object encode_parameters_ = py::module_::import("rankscan._parameters").attr("encode_parameters");
  std::string parameter_bytes_;  // The latest result of get_parameter_bytes.
  py::object copy_parameters_ = py::module_::import("rankscan._parameter_copy").attr("copy_parameters");
  py::object identity_copy_type_ = py::module_::import("rankscan._parameter_copy").attr("IdentityCopy");
  py::object output_object_ = py::cast(BufferedStepOutput());
  BufferedStepOutput& output_ = output_object_.cast<BufferedStepOutput&>();
  std::map<std::uint64_t, RaisedException> exceptions_;  // The latest one of each step that has not been applied.
};

}  // namespace rankscan::python
