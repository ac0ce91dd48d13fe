// Gives each MPI communicator a rankscan communicator at its first call.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "rankscan/communicator.hpp"

namespace rankscan::mpi {

// Thread-safe. Creating a rankscan communicator costs far more than creating an MPI one, so that of a freed MPI
// communicator is kept for the next with the same members.
class CommunicatorRegistry {
 public:
  explicit CommunicatorRegistry(Communicator world);
  CommunicatorRegistry(const CommunicatorRegistry&) = delete;
  CommunicatorRegistry& operator=(const CommunicatorRegistry&) = delete;

  // Collective at the first call for `handle`, an intra-communicator. Returns null, on all its ranks, if its calls are
  // to be forwarded. Throws MpiError.
  Communicator* find_communicator(MPI_Comm handle);

  // Prevents the reuse of `communicator`, which a call has left in the failed state.
  void mark_failed(const Communicator& communicator);

  // Closes all communicators. The registry must still outlive the MPI communicators that have its attribute.
  void close();

 private:
  struct Subgroup {
    std::vector<int> world_ranks;
    std::int64_t tag = 0;
    Communicator communicator;
    bool is_in_use = true;
    bool has_failed = false;
  };

  // What one member can offer for a new MPI communicator.
  struct Offer {
    Subgroup* reusable = nullptr;
    std::int64_t new_tag = 0;
    bool has_capacity = false;
  };

  static int on_attribute_deleted(MPI_Comm handle, int key, void* subgroup, void* registry);

  Subgroup* bind_subgroup(MPI_Comm handle);
  Offer make_offer(const std::vector<int>& world_ranks);
  Subgroup* create_subgroup(MPI_Comm handle, std::vector<int> world_ranks, std::int64_t tag);
  void release_subgroup(const Subgroup* subgroup, bool is_reusable);

  std::optional<Communicator> world_;
  int key_ = MPI_KEYVAL_INVALID;
  std::mutex mutex_;               // Guards the following; never held during a collective.
  std::list<Subgroup> subgroups_;  // Unused ones are in the order of their release.
  std::int64_t tag_count_ = 0;
};

}  // namespace rankscan::mpi
