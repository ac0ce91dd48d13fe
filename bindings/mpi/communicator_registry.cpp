#include "communicator_registry.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <numeric>
#include <string>
#include <utility>

#include "address_space.hpp"
#include "job.hpp"
#include "mpi_error.hpp"

namespace rankscan::mpi {
namespace {

// Each subgroup holds shared memory and sockets, and MPI programs may keep thousands of communicators.
constexpr std::size_t kMaxSubgroups = 64;
constexpr std::ptrdiff_t kMaxUnusedSubgroups = 8;
constexpr std::size_t kInitialSubgroupCount = 2;
constexpr std::size_t kMaxDiscardedSizes = 256;
constexpr std::int64_t kNoTag = 0;

// A communicator that this thread is freeing. A delete callback may free another one.
struct FreedCommunicator {
  MPI_Comm handle;
  std::shared_ptr<CommunicatorState> state;
  const FreedCommunicator* outer;
};
thread_local const FreedCommunicator* innermost_freed = nullptr;

const FreedCommunicator* find_freed_communicator(MPI_Comm handle) {
  const FreedCommunicator* freed = innermost_freed;
  while (freed != nullptr && freed->handle != handle) freed = freed->outer;
  return freed;
}

// Empty if rankscan cannot serve the communicator. Every member gets the same answer: if the members come from several
// MPI_COMM_WORLDs, each finds one outside its own.
std::vector<int> get_world_ranks(MPI_Comm handle) {
  int size = 0;
  RANKSCAN_CALL_MPI(MPI_Comm_size, handle, &size);
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Group world_group = MPI_GROUP_NULL;
  RANKSCAN_CALL_MPI(MPI_Comm_group, handle, &group);
  RANKSCAN_CALL_MPI(MPI_Comm_group, MPI_COMM_WORLD, &world_group);
  std::vector<int> ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  std::vector<int> world_ranks(size);
  RANKSCAN_CALL_MPI(MPI_Group_translate_ranks, group, size, ranks.data(), world_group, world_ranks.data());
  RANKSCAN_CALL_MPI(MPI_Group_free, &group);
  RANKSCAN_CALL_MPI(MPI_Group_free, &world_group);
  if (std::ranges::count(world_ranks, MPI_UNDEFINED) > 0) return {};
  return world_ranks;
}

template <std::size_t kCount>
std::array<std::int64_t, kCount> reduce_to_minimum(MPI_Comm handle, std::array<std::int64_t, kCount> values) {
  RANKSCAN_CALL_MPI(MPI_Allreduce, MPI_IN_PLACE, values.data(), kCount, MPI_INT64_T, MPI_MIN, handle);
  return values;
}

// Collective. An attachment maps gigabytes, which under `ulimit -v` the program may need for itself.
bool has_address_space_limit_on_any_rank() {
  rlimit limit{};
  const bool is_unlimited = ::getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur == RLIM_INFINITY;
  return reduce_to_minimum<1>(get_private_world(), {is_unlimited ? 1 : 0})[0] == 0;
}

}  // namespace

CommunicatorRegistry::CommunicatorRegistry(Communicator world)
    : world_(std::make_shared<Communicator>(std::move(world))) {
  world_state_->has_tried_attachment = true;
  world_state_->communicator = world_;
  RANKSCAN_CALL_MPI(MPI_Comm_create_keyval, MPI_COMM_NULL_COPY_FN, &on_attribute_deleted, &key_, this);
  // Most programs and libraries compute on copies of MPI_COMM_WORLD, which then find an attachment to reuse.
  std::vector<Subgroup*> spares(world_->size() > 1 && !has_address_space_limit_on_any_rank() ? kInitialSubgroupCount
                                                                                             : 0);
  try {
    for (Subgroup*& spare : spares) spare = bind_subgroup(get_private_world());
  } catch (const Error& error) {
    if (world_->rank() == 0) std::fprintf(stderr, "rankscan_mpi: warning: %s\n", error.what());
  }
  for (const Subgroup* spare : spares) release_subgroup(spare, true);
}

CommunicatorState& CommunicatorRegistry::get_state(MPI_Comm handle) {
  if (handle == MPI_COMM_WORLD) return *world_state_;
  if (handle == MPI_COMM_SELF) return self_state_;
  if (const FreedCommunicator* freed = find_freed_communicator(handle)) return *freed->state;
  if (CommunicatorState* state = postponed_states_.find_state(handle)) return *state;
  std::shared_ptr<CommunicatorState>* state = nullptr;
  int has_state = 0;
  RANKSCAN_CALL_MPI(MPI_Comm_get_attr, handle, key_, &state, &has_state);
  if (has_state == 0) {
    int size = 0;
    RANKSCAN_CALL_MPI(MPI_Comm_size, handle, &size);
    state = new std::shared_ptr<CommunicatorState>(std::make_shared<CommunicatorState>(size));
    RANKSCAN_CALL_MPI(MPI_Comm_set_attr, handle, key_, state);
  }
  return **state;
}

int CommunicatorRegistry::free_communicator(int (*mpi_function)(MPI_Comm*), MPI_Comm* handle) {
  if (handle == nullptr || *handle == MPI_COMM_NULL || *handle == MPI_COMM_SELF) return mpi_function(handle);
  const FreedCommunicator freed{*handle, get_state(*handle).shared_from_this(), innermost_freed};
  freed.state->is_freed = true;
  arrival_checks_.complete_checks(freed.handle);
  postponed_states_.insert_state(freed.handle, freed.state);
  innermost_freed = &freed;
  const int code = mpi_function(handle);
  innermost_freed = freed.outer;
  if (code != MPI_SUCCESS) postponed_states_.erase_state(freed.handle, freed.state.get());
  return code;
}

void CommunicatorRegistry::attach_communicator(MPI_Comm handle, CommunicatorState& state) {
  state.has_tried_attachment = true;
  // The members of several MPI_COMM_WORLDs may have different timeouts.
  if (const auto timeout = world_->get_timeout(); timeout != kNoTimeout && !get_world_ranks(handle).empty()) {
    // As in an executed call, a quarter of the timeout remains for the agreement.
    const bool has_all_ranks = arrival_checks_.wait_for_ranks(handle, timeout - timeout / 4);
    if (state.is_freed) arrival_checks_.complete_checks(handle);
    if (!has_all_ranks) {
      state.attachment_failure = {
          StatusCode::kTimeout,
          "timeout: a rank was late for the first blocking call on this communicator (RANKSCAN_TIMEOUT)"};
      return;
    }
  }
  Subgroup* subgroup = nullptr;
  try {
    subgroup = bind_subgroup(handle);
  } catch (const Error& error) {
    state.attachment_failure = error.status();
  }
  if (subgroup != nullptr) {
    state.communicator.reset(&subgroup->communicator, [this, subgroup, &state](Communicator*) {
      release_subgroup(subgroup, !state.has_failed);
    });
  }
}

void CommunicatorRegistry::close() {
  arrival_checks_.complete_checks(std::nullopt);
  postponed_states_.clear();
  const std::lock_guard lock(mutex_);
  subgroups_.clear();
  world_state_->communicator.reset();
  world_.reset();
}

int CommunicatorRegistry::on_attribute_deleted(MPI_Comm handle, int, void* state, void* registry) {
  const std::unique_ptr<std::shared_ptr<CommunicatorState>> owner(
      static_cast<std::shared_ptr<CommunicatorState>*>(state));
  PostponedStates& postponed_states = static_cast<CommunicatorRegistry*>(registry)->postponed_states_;
  try {
    if (find_freed_communicator(handle) != nullptr) {
      postponed_states.erase_state(handle, owner->get());
    } else {
      postponed_states.mark_destruction(handle);
    }
  } catch (const MpiError& error) {
    return error.get_code();
  }
  return MPI_SUCCESS;
}

// Members free communicators at different times and belong to different ones, so they agree on every choice.
CommunicatorRegistry::Subgroup* CommunicatorRegistry::bind_subgroup(MPI_Comm handle) {
  std::vector<int> world_ranks = get_world_ranks(handle);
  if (world_ranks.empty()) return nullptr;
  const Offer offer = make_offer(world_ranks);
  const std::int64_t offered_tag = offer.reusable == nullptr ? kNoTag : offer.reusable->tag;
  const auto [least_tag, negated_greatest_tag, new_tag, has_capacity] =
      reduce_to_minimum<4>(handle, {offered_tag, -offered_tag, offer.new_tag, offer.has_capacity ? 1 : 0});
  if (least_tag != kNoTag && least_tag == -negated_greatest_tag) return offer.reusable;
  release_subgroup(offer.reusable, false);
  return has_capacity == 0 ? nullptr : create_subgroup(handle, std::move(world_ranks), new_tag);
}

CommunicatorRegistry::Offer CommunicatorRegistry::make_offer(const std::vector<int>& world_ranks) {
  const std::lock_guard lock(mutex_);
  // No two offers of the job have the same new tag, so neither do two minima over disjoint sets of offers.
  Offer offer{.new_tag = ++tag_count_ * world_->size() + world_->rank(),
              .has_capacity = subgroups_.size() < kMaxSubgroups};
  for (Subgroup& subgroup : subgroups_) {
    if (subgroup.is_in_use || subgroup.world_ranks != world_ranks) continue;
    if (offer.reusable == nullptr || subgroup.tag < offer.reusable->tag) offer.reusable = &subgroup;
  }
  if (offer.reusable != nullptr) {
    offer.reusable->is_in_use = true;
  } else if (!may_fit_address_space(world_ranks)) {
    offer.has_capacity = false;
  }
  return offer;
}

CommunicatorRegistry::Subgroup* CommunicatorRegistry::create_subgroup(MPI_Comm handle, std::vector<int> world_ranks,
                                                                      std::int64_t tag) {
  std::optional<Communicator> communicator;
  std::string cause;
  bool has_resources = true;
  try {
    communicator = connect_subgroup(*world_, world_ranks, tag);
    const std::lock_guard lock(mutex_);
    reclaim_address_space(0).throw_if_failed();
  } catch (const std::exception& error) {
    cause = error.what();
    has_resources = !is_lack_of_resources(error);
  }
  const auto [is_attached, have_all_resources] =
      reduce_to_minimum<2>(handle, {communicator ? 1 : 0, has_resources ? 1 : 0});
  const bool is_forwarded = have_all_resources == 0;
  if (!cause.empty()) {
    std::fprintf(stderr, "rankscan_mpi: rank %d %s the calls of a communicator of %zu ranks%s: %s\n", world_->rank(),
                 is_forwarded ? "forwards" : "fails", world_ranks.size(), is_forwarded ? " to MPI" : "", cause.c_str());
  }
  if (is_forwarded) {
    if (communicator) discard_attachment(communicator, world_ranks);
    return nullptr;
  }
  // Forwarded calls can have other results, which must not depend on a fault or on timing.
  if (is_attached == 0) {
    throw Error(StatusCode::kUnavailable,
                "a communicator cannot be attached, because an agent is lost or does not answer, or because a call on "
                "MPI_COMM_WORLD has failed");
  }
  const std::lock_guard lock(mutex_);
  return &subgroups_.emplace_back(Subgroup{std::move(world_ranks), tag, std::move(*communicator)});
}

void CommunicatorRegistry::release_subgroup(const Subgroup* subgroup, bool is_reusable) {
  const std::lock_guard lock(mutex_);
  const auto released = std::ranges::find_if(subgroups_, [&](const Subgroup& other) { return &other == subgroup; });
  if (released == subgroups_.end()) return;
  over_budget_groups_.clear();
  if (!is_reusable) {
    subgroups_.erase(released);
    return;
  }
  released->is_in_use = false;
  subgroups_.splice(subgroups_.end(), subgroups_, released);
  if (std::ranges::count(subgroups_, false, &Subgroup::is_in_use) > kMaxUnusedSubgroups) {
    subgroups_.erase(std::ranges::find(subgroups_, false, &Subgroup::is_in_use));
  }
}

Status CommunicatorRegistry::reclaim_address_space(std::size_t additional_bytes) {
  while (true) {
    Status status = check_address_space_budget(additional_bytes);
    const auto unused = std::ranges::find(subgroups_, false, &Subgroup::is_in_use);
    if (status.ok() || unused == subgroups_.end()) return status;
    subgroups_.erase(unused);
  }
}

bool CommunicatorRegistry::may_fit_address_space(const std::vector<int>& world_ranks) {
  if (over_budget_groups_.contains(world_ranks)) return false;
  const auto entry = discarded_byte_counts_.find(world_ranks);
  if (entry == discarded_byte_counts_.end() || reclaim_address_space(entry->second).ok()) return true;
  over_budget_groups_.insert(world_ranks);
  return false;
}

void CommunicatorRegistry::discard_attachment(std::optional<Communicator>& communicator,
                                              const std::vector<int>& world_ranks) {
  const std::lock_guard lock(mutex_);
  over_budget_groups_.clear();
  if (discarded_byte_counts_.size() == kMaxDiscardedSizes) discarded_byte_counts_.clear();
  const std::size_t previous_bytes = count_attached_bytes();
  communicator.reset();
  // If another thread attaches meanwhile, the size is too small, which costs one more attempt.
  discarded_byte_counts_[world_ranks] = previous_bytes - std::min(previous_bytes, count_attached_bytes());
}

}  // namespace rankscan::mpi
