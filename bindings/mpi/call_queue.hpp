// The unfinished nonblocking calls of one communicator. It makes no MPI call, so any thread can advance them.
#pragma once

#include <mpi.h>

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "communicator_state.hpp"

namespace rankscan::mpi {

struct NonblockingCall {
  Call call;
  std::shared_ptr<CommunicatorState> state;
  std::uint64_t index = 0;  // Among the calls of `state`.
  Request request{};
  MPI_Request handle = MPI_REQUEST_NULL;
  Status status{};
  int error_code = MPI_SUCCESS;
  // One is MPI's. The other is the progress engine's, until it has completed the request.
  std::atomic<int> reference_count = 2;
};

class CallQueue {
 public:
  explicit CallQueue(CommunicatorState& state) : state_(state.shared_from_this()) {}

  // Starts the call if the communicator is attached. Throws std::system_error.
  void add_call(NonblockingCall& call);
  // Moves the calls that have an outcome to `finished_calls`. It does not block. Throws std::system_error.
  void advance_calls(std::vector<NonblockingCall*>& finished_calls);
  [[nodiscard]] bool is_empty() const { return calls_.empty(); }

 private:
  // Returns false while the calls wait for an attachment.
  bool start_calls();

  std::shared_ptr<CommunicatorState> state_;  // The program may free the communicator before its calls end.
  std::deque<NonblockingCall*> calls_;
  std::size_t started_count_ = 0;  // The first calls have a request.
  // While it is true, only the thread that waits for the other members uses the state. That thread shares it.
  std::shared_ptr<std::atomic<bool>> is_attaching_;
};

}  // namespace rankscan::mpi
