// Keeps the states of communicators that the program has freed, but whose delete callbacks may still run.
#pragma once

#include <mpi.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

namespace rankscan::mpi {

class CommunicatorState;

// MPICH runs the callbacks only when it has released a communicator's last request, and cannot look up an attribute
// meanwhile. Nothing reports the end of the last callback, after which the handle may denote a new communicator. So the
// old one gets a name, which a new one lacks. Thread-safe.
class PostponedStates {
 public:
  // Call it before MPI_Comm_free.
  void insert_state(MPI_Comm handle, std::shared_ptr<CommunicatorState> state);
  // Has no effect if the handle has another state.
  void erase_state(MPI_Comm handle, const CommunicatorState* state);
  // Call it from a delete callback that runs after MPI_Comm_free has returned. Throws MpiError.
  void mark_destruction(MPI_Comm handle);
  // Returns null unless `handle` denotes a freed communicator. Erases the state of an earlier communicator with that
  // handle. Throws MpiError.
  CommunicatorState* find_state(MPI_Comm handle);
  void clear();

 private:
  struct Entry {
    std::shared_ptr<CommunicatorState> state;
    bool is_marked = false;  // Until then, MPI cannot reuse the handle.
  };

  std::mutex mutex_;  // Never held during an MPI call.
  std::map<MPI_Comm, Entry> entries_;
  std::atomic<bool> has_entries_ = false;
};

}  // namespace rankscan::mpi
