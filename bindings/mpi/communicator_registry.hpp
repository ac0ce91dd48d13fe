// Keeps the library's state for each MPI communicator, and attaches rankscan communicators to them.
#pragma once

#include <mpi.h>

#include <atomic>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "arrival_checks.hpp"
#include "postponed_states.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::mpi {

// MPI forbids concurrent collectives on one communicator, so one thread at a time decides its routes.
struct CommunicatorState : std::enable_shared_from_this<CommunicatorState> {
  explicit CommunicatorState(int size) : rank_count(size) {}

  int rank_count;
  bool has_tried_attachment = false;
  Status attachment_failure;                // Equal on all ranks. Every later call returns it.
  bool is_freed = false;                    // Only a delete callback can still make a call.
  bool has_failed = false;                  // Prevents the reuse of `communicator` for a later MPI communicator.
  std::atomic<int> running_call_count = 0;  // Of nonblocking calls.
  // Null on all ranks or on none. It is the last member because its deleter reads `has_failed`.
  std::shared_ptr<Communicator> communicator;
};

// Thread-safe. Creating a rankscan communicator costs far more than creating an MPI one, so that of a freed MPI
// communicator is kept for the next with the same members.
class CommunicatorRegistry {
 public:
  // Collective over all ranks.
  explicit CommunicatorRegistry(Communicator world);
  CommunicatorRegistry(const CommunicatorRegistry&) = delete;
  CommunicatorRegistry& operator=(const CommunicatorRegistry&) = delete;

  // `handle` is an intra-communicator. It does not communicate. Throws MpiError.
  CommunicatorState& get_state(MPI_Comm handle);

  // Calls MPI_Comm_free or MPI_Comm_disconnect. The delete callbacks of the program's attributes may still reduce on
  // the communicator, after MPI has deleted the attribute that holds its state, and after this call has returned.
  // Throws MpiError.
  int free_communicator(int (*mpi_function)(MPI_Comm*), MPI_Comm* handle);

  // Collective. Sets state.has_tried_attachment, on success state.communicator, and after a fault
  // state.attachment_failure. Throws MpiError.
  void attach_communicator(MPI_Comm handle, CommunicatorState& state);

  [[nodiscard]] bool has_several_hosts() const { return has_several_hosts_; }

  // Closes all communicators. The registry must still outlive the MPI communicators that have its attribute.
  void close();

 private:
  struct Subgroup {
    std::vector<int> world_ranks;
    std::int64_t tag = 0;
    Communicator communicator;
    bool is_in_use = true;
  };

  // What one member can offer for a new MPI communicator.
  struct Offer {
    Subgroup* reusable = nullptr;
    std::int64_t new_tag = 0;
    bool has_capacity = false;
  };

  static int on_attribute_deleted(MPI_Comm handle, int key, void* state, void* registry);

  // Both return null if the calls must be forwarded, and throw Error on all ranks after a fault.
  Subgroup* bind_subgroup(MPI_Comm handle);
  Subgroup* create_subgroup(MPI_Comm handle, std::vector<int> world_ranks, std::int64_t tag);
  Offer make_offer(const std::vector<int>& world_ranks);
  void release_subgroup(const Subgroup* subgroup, bool is_reusable);
  // Closes unused subgroups, oldest first, until check_address_space_budget succeeds. The caller holds `mutex_`.
  Status reclaim_address_space(std::size_t additional_bytes);
  // False if an attachment for `world_ranks` is known to exceed the budget. The caller holds `mutex_`.
  bool may_fit_address_space(const std::vector<int>& world_ranks);
  // Resets `communicator`, and records the size of its attachment.
  void discard_attachment(std::optional<Communicator>& communicator, const std::vector<int>& world_ranks);

  std::shared_ptr<Communicator> world_;
  bool has_several_hosts_ = world_->get_host_count() > 1;
  std::shared_ptr<CommunicatorState> world_state_ = std::make_shared<CommunicatorState>(world_->size());
  CommunicatorState self_state_{1};
  int key_ = MPI_KEYVAL_INVALID;
  std::mutex mutex_;               // Guards the following; never held during a collective.
  std::list<Subgroup> subgroups_;  // Unused ones are in the order of their release.
  std::int64_t tag_count_ = 0;
  // By world ranks. The size of an attachment is known only after its creation.
  std::map<std::vector<int>, std::size_t> discarded_byte_counts_;
  // Those of its keys that did not fit, with no release since then. A check reads all mappings of the process.
  std::set<std::vector<int>> over_budget_groups_;
  // These have their own mutexes.
  PostponedStates postponed_states_;
  ArrivalChecks arrival_checks_;
};

}  // namespace rankscan::mpi
