// rankscan.Communicator and rankscan.Request. All state is guarded by the GIL.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <thread>

#include "array_call.hpp"
#include "rankscan/communicator.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::python {

struct StartedCall {
  StartedCall(const CallArguments& arguments, int rank, int rank_count) : arrays(arguments, rank, rank_count) {}

  ArrayCall arrays;
  Request request;  // Reset once there is an outcome, so that destruction never enters the library.
  std::optional<Status> outcome;
  bool is_input_free = false;  // wait_provisional has returned.
};

class ArrayCommunicator : public std::enable_shared_from_this<ArrayCommunicator> {
 public:
  explicit ArrayCommunicator(Communicator communicator);
  ArrayCommunicator(const ArrayCommunicator&) = delete;
  ArrayCommunicator& operator=(const ArrayCommunicator&) = delete;
  ~ArrayCommunicator();  // NOLINT(bugprone-exception-escape)

  // Stops the calls of other threads, and closes every communicator. Python does not destroy all objects at exit, and a
  // process that exits with an open communicator has failed.
  static void close_all();
  // For the child of a fork, which lacks the shared memory and may reuse its addresses. The communicators that it
  // inherited are never used, closed or destroyed.
  static void abandon_all();

  [[nodiscard]] int get_rank() const { return rank_; }
  [[nodiscard]] int get_size() const { return size_; }
  // Throws if the communicator is closed or inherited, or is in a call on another thread or further up the stack.
  Communicator& get_communicator();

  py::object run(const CallArguments& arguments);
  std::shared_ptr<StartedCall> start(const CallArguments& arguments);
  py::object wait(StartedCall& call);
  bool test(StartedCall& call);
  py::object wait_provisional(StartedCall& call);
  void begin_group() { get_communicator().begin_group(); }
  void end_group();
  // Fails the next call of all ranks, and throws the agreed failure.
  [[noreturn]] void fail_call(const std::string& message, bool is_resource_exhausted = false);
  // Likewise, instead of a call whose arguments are invalid.
  [[noreturn]] void refuse_call(const std::string& message);
  StepLoopSummary run_loop(const OperatorView& operation, StepProgram& program, std::span<std::byte> carry,
                           const StepLoopOptions& options);
  // Runs a collective function of the library, which throws Error, without the GIL.
  void run_stage(const std::function<void(Communicator&)>& function);
  // Inside run_loop: lets `callback` make collective calls, and recovers from their transient failures.
  void run_loop_callback(const std::function<void()>& callback);
  void recover();
  void restore_mark(const py::object& state);
  void set_mark(const py::object& state);
  std::shared_ptr<ArrayCommunicator> split(int color, int key);
  // Waits for incomplete requests first.
  void close();

 private:
  template <typename Function>
  void run_exclusively(const Function& function);
  void wait_for_incomplete_calls();
  void check_copied_sources(ArrayCall& arrays);

  std::optional<Communicator> communicator_;
  int rank_;
  int size_;
  bool is_busy_ = false;
  std::optional<std::thread::id> loop_thread_;  // Set during run_loop.
  // Set by abandon_all. The reference cycle prevents destruction.
  std::shared_ptr<ArrayCommunicator> inherited_self_;
  // The library may write the arrays of these calls, so they outlive a Request that Python has dropped.
  std::list<std::shared_ptr<StartedCall>> incomplete_calls_;
};

struct ArrayRequest {
  std::shared_ptr<ArrayCommunicator> communicator;
  std::shared_ptr<StartedCall> call;
};

}  // namespace rankscan::python
