// Finds the library's state of each MPI communicator, from its creation until its last delete callback.
#pragma once

#include <mpi.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>

#include "attachment_pool.hpp"
#include "communicator_state.hpp"
#include "postponed_states.hpp"

namespace rankscan::mpi {

// Marks the calling thread as being in a function that duplicates `parent`. Only then does a new communicator inherit
// the parent's members: Open MPI also copies attributes in MPI_Comm_create_group, whose result has other members or
// another order, and which only some members of the parent call.
class ScopedDuplication {
 public:
  explicit ScopedDuplication(MPI_Comm parent);
  ScopedDuplication(const ScopedDuplication&) = delete;
  ScopedDuplication& operator=(const ScopedDuplication&) = delete;
  ~ScopedDuplication();

 private:
  MPI_Comm outer_parent_;  // A copy callback of the program may duplicate another communicator.
};

// Thread-safe. All methods throw MpiError.
class CommunicatorRegistry {
 public:
  // Collective over all ranks. Throws Error if MPI_COMM_WORLD cannot be attached.
  explicit CommunicatorRegistry(Communicator job);
  CommunicatorRegistry(const CommunicatorRegistry&) = delete;
  CommunicatorRegistry& operator=(const CommunicatorRegistry&) = delete;

  // Collective over `handle`, which a blocking function has just created. Its members agree on its descriptor and on an
  // attachment to reuse, so that no call on it needs MPI for that.
  void register_communicator(MPI_Comm handle);

  // It does not communicate.
  CommunicatorState& get_state(MPI_Comm handle);

  // Calls MPI_Comm_free or MPI_Comm_disconnect. The delete callbacks of the program's attributes may still reduce on
  // the communicator, after MPI has deleted the attribute that holds its state, and after this call has returned.
  int free_communicator(int (*mpi_function)(MPI_Comm*), MPI_Comm* handle);

  [[nodiscard]] bool has_several_hosts() const { return has_several_hosts_; }

  // Closes all attachments. The registry must still outlive the MPI communicators that have its attribute.
  void close();

 private:
  static int on_attribute_copied(MPI_Comm parent, int key, void* registry, void* state, void* copy, int* has_copy);
  static int on_attribute_deleted(MPI_Comm handle, int key, void* state, void* registry);

  CommunicatorState& create_state(MPI_Comm handle);
  void create_spare_attachments();

  bool has_several_hosts_;
  int world_rank_;
  int world_size_;
  std::chrono::nanoseconds timeout_;
  AttachmentPool pool_;
  int key_ = MPI_KEYVAL_INVALID;
  std::shared_ptr<CommunicatorState> world_state_;
  CommunicatorState self_state_{pool_, timeout_};
  std::atomic<std::int64_t> registration_count_ = 0;
  PostponedStates postponed_states_;
};

}  // namespace rankscan::mpi
