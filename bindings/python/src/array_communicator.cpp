#include "array_communicator.hpp"

#include <array>
#include <set>
#include <stdexcept>
#include <utility>

#include "arrays.hpp"
#include "rankscan/recovery.hpp"

namespace rankscan::python {
namespace {

std::set<ArrayCommunicator*> open_communicators;

Status record_outcome(StartedCall& call, const Status& status) {
  call.outcome = status;
  call.request = {};
  return status;
}

template <typename T>
class ScopedAssignment {
 public:
  ScopedAssignment(T& variable, T value) : variable_(variable), previous_value_(std::exchange(variable, value)) {}
  ScopedAssignment(const ScopedAssignment&) = delete;
  ScopedAssignment& operator=(const ScopedAssignment&) = delete;
  ~ScopedAssignment() { variable_ = previous_value_; }

 private:
  T& variable_;
  T previous_value_;
};

}  // namespace

ArrayCommunicator::ArrayCommunicator(Communicator communicator)
    : communicator_(std::move(communicator)), rank_(communicator_->rank()), size_(communicator_->size()) {
  open_communicators.insert(this);
}

// NOLINTNEXTLINE(bugprone-exception-escape): restore() throws only if it is called twice.
ArrayCommunicator::~ArrayCommunicator() {
  open_communicators.erase(this);
  try {
    close();
  } catch (py::error_already_set& error) {
    error.restore();
    PyErr_WriteUnraisable(nullptr);
  } catch (const std::exception& error) {
    PyErr_SetString(PyExc_RuntimeError, error.what());
    PyErr_WriteUnraisable(nullptr);
  }
}

void ArrayCommunicator::close_all() {
  stop_other_threads();
  while (!open_communicators.empty()) {
    // close() releases the GIL, and another thread may then drop its reference.
    const auto communicator = open_communicators.extract(open_communicators.begin()).value()->shared_from_this();
    if (!communicator->is_busy_ && !communicator->loop_thread_) communicator->close();
  }
}

void ArrayCommunicator::abandon_all() {
  forget_other_threads();
  for (ArrayCommunicator* communicator : std::exchange(open_communicators, {})) {
    communicator->inherited_self_ = communicator->shared_from_this();
  }
}

Communicator& ArrayCommunicator::get_communicator() {
  if (inherited_self_)
    throw std::runtime_error("the communicator was inherited through fork; only the parent process may use it");
  if (is_busy_ || (loop_thread_ && loop_thread_ != std::this_thread::get_id())) {
    throw std::runtime_error("the communicator is in a call; one thread at a time may use it");
  }
  if (!communicator_) throw py::value_error("the communicator is closed");
  return *communicator_;
}

template <typename Function>
void ArrayCommunicator::run_exclusively(const Function& function) {
  Communicator& communicator = get_communicator();
  const ScopedAssignment scope(is_busy_, true);
  run_without_gil([&] { return function(communicator); });
}

void ArrayCommunicator::check_copied_sources(ArrayCall& arrays) {
  if (!arrays.has_copied_sources()) return;
  get_communicator();
  std::vector<py::array> outputs;  // The exact comparison releases the GIL, so it follows the iteration.
  for (const std::shared_ptr<StartedCall>& call : incomplete_calls_) {
    if (call->outcome) continue;
    for (const py::handle handle : call->arrays.get_pending_outputs(rank_, call->is_input_free)) {
      if (!handle) continue;
      auto output = py::reinterpret_borrow<py::array>(handle);
      if (arrays.may_have_copied_from(output)) outputs.push_back(std::move(output));
    }
  }
  for (const py::array& output : outputs) arrays.refuse_if_copied_from(output);
}

py::object ArrayCommunicator::run(const CallArguments& arguments) {
  ArrayCall arrays(arguments, rank_, size_);
  check_copied_sources(arrays);
  run_exclusively([&](Communicator& communicator) { return communicator.run(arrays.get_call()); });
  return arrays.get_result();
}

std::shared_ptr<StartedCall> ArrayCommunicator::start(const CallArguments& arguments) {
  auto call = std::make_shared<StartedCall>(arguments, rank_, size_);
  check_copied_sources(call->arrays);
  get_communicator();
  while (!incomplete_calls_.empty() && incomplete_calls_.front()->outcome) {
    // Releasing an array can run Python code, so the list is consistent first.
    const std::shared_ptr<StartedCall> completed = std::move(incomplete_calls_.front());
    incomplete_calls_.pop_front();
  }
  incomplete_calls_.push_back(call);
  run_exclusively([&](Communicator& communicator) {
    call->request = communicator.start(call->arrays.get_call());
    return Status();
  });
  return call;
}

py::object ArrayCommunicator::wait(StartedCall& call) {
  if (is_busy_ || !call.outcome) {
    run_exclusively([&](Communicator&) { return record_outcome(call, call.request.wait()); });
  }
  call.outcome->throw_if_failed();
  return call.arrays.get_result();
}

bool ArrayCommunicator::test(StartedCall& call) {
  if (is_busy_ || !call.outcome) {
    run_exclusively([&](Communicator&) {
      const std::optional<Status> outcome = call.request.test();
      return outcome ? record_outcome(call, *outcome) : Status();
    });
  }
  if (call.outcome) call.outcome->throw_if_failed();
  return call.outcome.has_value();
}

py::object ArrayCommunicator::wait_provisional(StartedCall& call) {
  if (call.arrays.get_call().commit == Commit::kBlocking || (!is_busy_ && call.outcome)) return wait(call);
  Provisional value;
  run_exclusively([&](Communicator&) {
    value = call.request.wait_provisional();
    return value.status;
  });
  call.is_input_free = true;
  const ScopedAssignment scope(is_busy_, true);  // NumPy may release the GIL while it copies the views.
  return call.arrays.copy_result(value);
}

void ArrayCommunicator::end_group() {
  run_exclusively([](Communicator& communicator) {
    communicator.end_group();
    return Status();
  });
}

void ArrayCommunicator::fail_call(const std::string& message, bool is_resource_exhausted) {
  const Status cause(is_resource_exhausted ? StatusCode::kResourceExhausted : StatusCode::kInvalidArgument, message);
  run_exclusively([&](Communicator& communicator) { return communicator.fail_call(cause); });
  throw Error(cause);
}

void ArrayCommunicator::refuse_call(const std::string& message) {
  const Status cause(StatusCode::kInvalidArgument, message);
  run_exclusively([&](Communicator& communicator) { return communicator.refuse_call(cause); });
  throw Error(cause);
}

StepLoopSummary ArrayCommunicator::run_loop(const OperatorView& operation, StepProgram& program,
                                            std::span<std::byte> carry, const StepLoopOptions& options) {
  get_communicator();
  const ScopedAssignment scope(loop_thread_, std::optional(std::this_thread::get_id()));
  StepLoopSummary summary;
  run_stage(
      [&](Communicator& communicator) { summary = run_step_loop(communicator, operation, program, carry, options); });
  return summary;
}

void ArrayCommunicator::run_stage(const std::function<void(Communicator&)>& function) {
  run_exclusively([&](Communicator& communicator) {
    function(communicator);
    return Status();
  });
}

void ArrayCommunicator::run_loop_callback(const std::function<void()>& callback) {
  const ScopedAssignment scope(is_busy_, false);
  run_recoverable_callback(callback);
}

void ArrayCommunicator::recover() {
  run_exclusively([&](Communicator& communicator) {
    // A wait before the recovery would count as if the program had got the call's failure.
    Status status = communicator.recover();
    wait_for_incomplete_calls();
    return status;
  });
}

void ArrayCommunicator::restore_mark(const py::object& state) {
  py::array array = state.is_none() ? make_array(py::dtype("u1"), std::array<py::ssize_t, 1>{0})
                                    : require_writable_array(state, "state");
  std::vector<std::byte> bytes = copy_without_padding(array);
  const std::string type = state.is_none() ? "" : describe_array(array);
  run_exclusively([&](Communicator& communicator) {
    restore_mark_bytes(communicator, bytes, type);
    return Status();
  });
  array[py::ellipsis()] = make_array(array.dtype(), get_shape(array), bytes.data());
}

void ArrayCommunicator::set_mark(const py::object& state) {
  const py::array array = convert_to_array(state, "state");
  const std::vector<std::byte> bytes = copy_without_padding(array);
  const std::string type = describe_array(array);
  set_mark_bytes(get_communicator(), bytes, type);
}

std::shared_ptr<ArrayCommunicator> ArrayCommunicator::split(int color, int key) {
  std::optional<Communicator> child;
  run_exclusively([&](Communicator& communicator) {
    child = communicator.split(color, key);
    return Status();
  });
  return child ? std::make_shared<ArrayCommunicator>(std::move(*child)) : nullptr;
}

void ArrayCommunicator::close() {
  if (inherited_self_ || (!is_busy_ && !communicator_)) return;
  if (loop_thread_) throw std::runtime_error("the communicator cannot be closed while a step loop uses it");
  run_exclusively([&](Communicator&) {
    wait_for_incomplete_calls();
    communicator_.reset();
    return Status();
  });
}

void ArrayCommunicator::wait_for_incomplete_calls() {
  for (const std::shared_ptr<StartedCall>& call : incomplete_calls_) {
    if (!call->outcome) static_cast<void>(record_outcome(*call, call->request.wait()));
  }
}

}  // namespace rankscan::python
