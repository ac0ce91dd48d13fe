#include "step_loop.hpp"

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "arguments.hpp"
#include "array_communicator.hpp"
#include "array_operator.hpp"
#include "array_program.hpp"
#include "arrays.hpp"
#include "data_set.hpp"
#include "rankscan/builtin_operators.hpp"
#include "sparse_program.hpp"

namespace rankscan::python {
namespace {

using namespace pybind11::literals;

OutputOptions convert_output_options(const py::object& options) {
  if (!py::isinstance(options, py::module_::import("rankscan._output").attr("OutputOptions"))) {
    throw_invalid_argument("output is {!r}; expected rankscan.OutputOptions or None", options);
  }
  OutputOptions result;
  result.directory = convert_path(options.attr("directory"));
  result.resume = py::bool_(options.attr("resume"));
  result.allows_other_rank_count = py::bool_(options.attr("allows_other_rank_count"));
  result.identity = convert_identity(options.attr("identity"));
  result.metadata = convert_metadata(options.attr("metadata"));
  assign_duration(result.checkpoint_interval, options.attr("checkpoint_interval"), "checkpoint_interval");
  assign_duration(result.io_timeout, options.attr("io_timeout"), "io_timeout");
  result.copy_count = options.attr("copy_count").cast<int>();
  return result;
}

py::object make_result(const StepLoopSummary& summary, const py::array& carry) {
  const SpeculationStatistics& value = summary.statistics;
  const py::dict statistics(
      "batch_count"_a = value.batch_count, "rollback_count"_a = value.rollback_count,
      "discarded_step_count"_a = value.discarded_step_count, "parameter_change_count"_a = value.parameter_change_count,
      "chained_step_count"_a = value.chained_step_count, "mean_window"_a = value.get_mean_window());
  return py::module_::import("rankscan._step_loop")
      .attr("StepLoopResult")(carry, summary.digest, summary.step_count, summary.is_stopped, statistics);
}

// One call of StepLoop.run.
class LoopRun {
 public:
  // Throws for invalid arguments.
  LoopRun(ArrayCommunicator& communicator, const py::object& loop, const py::array& initial,
          const ProgramFunctions& functions, bool is_sparse)
      : communicator_(communicator),
        program_(initial, functions, py::bool_(loop.attr("is_in_place"))),
        operation_(loop.attr("operator")),
        are_close_(loop.attr("are_close")),
        is_stop_requested_(loop.attr("is_stop_requested")),
        on_start_(loop.attr("on_start")),
        on_progress_(loop.attr("on_progress")),
        on_finish_(loop.attr("on_finish")),
        view_(require_operator(operation_).get_loop_view(initial)),
        carry_(make_array(initial.dtype(), get_shape(initial), initial.data())) {
    read_input_options(loop, functions);
    if (!loop.attr("window").is_none()) options_.window = convert_count(loop.attr("window"), 1, "window");
    if (!loop.attr("output").is_none()) options_.output = convert_output_options(loop.attr("output"));
    // The loop itself compares only the carry's byte count, among the ranks and with a checkpoint.
    options_.output.identity.emplace_back(detail::kCarryTypeName, describe_array(initial));
    options_.commit = py::bool_(loop.attr("deferred")) ? Commit::kDeferred : Commit::kBlocking;
    options_.is_in_place = is_sparse || functions.has_step || py::bool_(loop.attr("is_in_place"));
    options_.has_uniform_parameters =
        functions.get_parameters.is_none() || py::bool_(loop.attr("has_uniform_parameters"));
    if (is_sparse) {
      sparse_program_.emplace(program_, initial.dtype(), require_operator(operation_).get_element_shape(),
                              view_.element_bytes);
    }
    bind_callbacks();
  }

  py::object run_steps() {
    const std::span carry(static_cast<std::byte*>(carry_.mutable_data()), get_byte_count(carry_));
    try {
      StepProgram& program = sparse_program_ ? static_cast<StepProgram&>(*sparse_program_) : program_;
      const StepLoopSummary summary = communicator_.run_loop(view_, program, carry, options_);
      if (is_stop_unexpected_) {
        throw Error(StatusCode::kInterrupted, "the job was stopped after " + std::to_string(summary.step_count) +
                                                  " of " + std::to_string(options_.step_count) + " steps");
      }
      return make_result(summary, carry_);
    } catch (const Error& error) {
      const py::object cause = program_.find_cause(error.status());
      if (cause && !py::isinstance(cause, py::handle(PyExc_Exception))) {  // Such as SystemExit.
        PyErr_SetObject(py::type::handle_of(cause).ptr(), cause.ptr());
      } else {
        set_python_error(error.status(), cause);
      }
      throw py::error_already_set();
    }
  }

 private:
  void read_input_options(const py::object& loop, const ProgramFunctions& functions) {
    const py::object step_count = loop.attr("step_count");
    const py::object partition_count = loop.attr("partition_count");
    const py::object input = loop.attr("input");
    // fold and apply could not tell the partitions apart.
    if (!functions.has_step && !(partition_count.is_none() && input.is_none())) {
      throw std::invalid_argument("partition_count and input need StepLoop.run_steps");
    }
    if (!input.is_none()) {
      options_.input = require_data_set(input);
      options_.step_count = options_.input->get_step_count();
      options_.partition_count = options_.input->get_partition_count();
    }
    if (input.is_none() || !step_count.is_none()) options_.step_count = convert_count(step_count, 0, "step_count");
    if (options_.step_count == 0) options_.input.reset();  // The library would take 0 for all steps of the input.
    if (!partition_count.is_none()) options_.partition_count = convert_count(partition_count, 1, "partition_count");
  }

  // The loop may copy a callback without the GIL, so none captures a Python object.
  void bind_callbacks() {
    options_.is_stop_requested = [this] {
      if (pending_interrupt || is_thread_stopped()) return true;
      return !is_stop_requested_.is_none() &&
             program_.run_with_gil(kNoStep, [&]() -> bool { return py::bool_(call_python(is_stop_requested_)); });
    };
    if (!are_close_.is_none()) options_.find_distant_element = std::bind_front(&LoopRun::find_distant_element, this);
    if (!on_progress_.is_none()) {
      options_.on_progress = [this](const StepLoopProgress& progress) {
        program_.run_with_gil(kNoStep, [&] {
          call_python(on_progress_, py::int_(progress.step_count), py::int_(progress.saved_step_count));
        });
      };
    }
    if (!on_start_.is_none()) {
      options_.on_start = [this](std::uint64_t first_step) {
        run_collective_callback([&] { call_python(on_start_, py::int_(first_step)); });
      };
    }
    // Always set, because it can make a call, and a program may pass on_finish on one rank only.
    options_.on_finish = [this, &ranks = communicator_.get_communicator()](const StepLoopSummary& summary,
                                                                           std::span<const std::byte> carry) {
      is_stop_unexpected_ = summary.is_stopped && !does_any_rank_expect_stop(ranks);
      if (on_finish_.is_none() || pending_interrupt || is_stop_unexpected_) return;
      run_collective_callback([&] { call_python(on_finish_, make_result(summary, program_.copy_vector(carry))); });
    };
  }

  // The flags of are_close are taken to be spread evenly over the elements, so a single one names element 0.
  std::optional<std::size_t> find_distant_element(std::span<const std::byte> expected,
                                                  std::span<const std::byte> actual) {
    return program_.run_with_gil(kNoStep, [&]() -> std::optional<std::size_t> {
      // are_close may modify its arguments, so each call gets its own copies.
      const auto find_element = [&](const auto&... callables) -> std::optional<std::size_t> {
        const py::array_t<bool, py::array::c_style | py::array::forcecast> array(
            call_python(callables..., program_.copy_vector(expected), program_.copy_vector(actual)));
        const std::span flags(array.data(), static_cast<std::size_t>(array.size()));
        const auto index = static_cast<std::size_t>(std::ranges::find(flags, false) - flags.begin());
        if (index == flags.size()) return std::nullopt;
        return index * (expected.size() / view_.element_bytes) / flags.size();
      };
      if (!find_element(are_close_)) return std::nullopt;
      if (!compare_finite_values_) {
        compare_finite_values_ = py::module_::import("rankscan._step_loop").attr("compare_finite_values");
      }
      return find_element(compare_finite_values_, are_close_);
    });
  }

  // A program without is_stop_requested would take a stopped loop's carry for the final one. The loop cannot tell,
  // because this binding always sets that callback.
  bool does_any_rank_expect_stop(Communicator& ranks) const {
    std::array flags{is_stop_requested_.is_none() ? 0 : 1};
    ranks.all_reduce(flags, flags, make_max_operator<int>()).throw_if_failed();
    return flags[0] != 0;
  }

  void run_collective_callback(const std::function<void()>& callback) {
    program_.run_with_gil(kNoStep, [&] { communicator_.run_loop_callback(callback); });
  }

  ArrayCommunicator& communicator_;
  ArrayProgram program_;
  std::optional<SparseArrayProgram> sparse_program_;
  py::object operation_;
  py::object are_close_;
  py::object compare_finite_values_;  // Null until are_close_ has found a difference.
  py::object is_stop_requested_;
  py::object on_start_;
  py::object on_progress_;
  py::object on_finish_;
  OperatorView view_;
  py::array carry_;
  StepLoopOptions options_;
  bool is_stop_unexpected_ = false;
};

py::object run_loop(const py::object& loop, const py::object& initial, const py::object& get_parameters,
                    const py::object& fold, const py::object& apply, bool is_sparse, bool has_step,
                    bool is_vectorized) {
  const py::object communicator_object = loop.attr("communicator");
  ArrayCommunicator& communicator = require_communicator(communicator_object);
  std::optional<LoopRun> run;
  convert_collective_arguments(communicator, [&] {
    if (is_sparse && is_vectorized) throw std::invalid_argument("sparse and vectorized exclude each other");
    const ProgramFunctions functions{get_parameters, fold, apply, has_step, is_vectorized};
    run.emplace(communicator, loop, convert_to_array(initial, "initial"), functions, is_sparse);
  });
  return run->run_steps();
}

void append_buffer(BufferedStepOutput& output, const py::object& data) {
  output.append_bytes(DataArgument(data).get_bytes());
}

void append_partitions(BufferedStepOutput& output, const py::object& data, py::handle offsets) {
  const DataArgument argument(data);
  output.append_partitions(argument.get_bytes(), argument.convert_offsets(offsets));
}

void append_text(BufferedStepOutput& output, const py::str& text) {
  const std::string utf8 = text;
  output.append_bytes(std::as_bytes(std::span(utf8)));
}

void add_to_digest(BufferedStepOutput& output, const py::object& value) {
  const std::uint64_t low_bits = PyLong_AsUnsignedLongLongMask(value.ptr());
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  output.add_to_digest(low_bits);
}

}  // namespace

void define_step_loop(py::module_& module) {
  py::class_<BufferedStepOutput>(module, "StepOutput", "Collects what one call of step or apply produces.")
      .def("is_stored", &BufferedStepOutput::is_stored, "Return False if appended bytes would be discarded.")
      .def("append_bytes", &append_buffer, "data"_a, "Append a bytes-like object, or an array in C order.")
      .def("append_text", &append_text, "text"_a, "Append text as UTF-8.")
      .def("append_partitions", &append_partitions, "data"_a, "offsets"_a,
           "Append data[offsets[i]:offsets[i + 1]] to the output of the call's partition i.")
      .def("add_to_digest", &add_to_digest, "value"_a, "Add an integer to the result's digest, modulo 2**64.");
  py::class_<SparseArrayView>(module, "SparseView", "The vector of one call of fold or apply in StepLoop.run_sparse.")
      .def("__len__", &SparseArrayView::get_size)
      .def("touch_elements", &SparseArrayView::touch_elements, "indices"_a,
           "Return an array of the elements at the distinct indices. Changes to it are stored when the call returns.");
  module.def("run_step_loop", &run_loop, py::call_guard<ActiveCallScope>());
  module.def("is_raised_by_signal_handler",
             [](py::handle error) { return SignalHandlers().is_in_traceback(error.attr("__traceback__")); });
}

}  // namespace rankscan::python
