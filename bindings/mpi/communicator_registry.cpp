#include "communicator_registry.hpp"

#include <algorithm>
#include <array>
#include <cstdio>
#include <numeric>
#include <utility>

#include "mpi_error.hpp"

namespace rankscan::mpi {
namespace {

// Each subgroup holds shared memory and sockets, and MPI programs may keep thousands of communicators.
constexpr std::size_t kMaxSubgroups = 64;
constexpr std::ptrdiff_t kMaxUnusedSubgroups = 8;
constexpr std::int64_t kNoTag = 0;

// Empty if rankscan cannot serve the communicator. Every member gets the same answer: if the members come from several
// MPI_COMM_WORLDs, each finds one outside its own.
std::vector<int> get_world_ranks(MPI_Comm handle) {
  int size = 0;
  RANKSCAN_CALL_MPI(MPI_Comm_size, handle, &size);
  if (size == 1) return {};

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

}  // namespace

CommunicatorRegistry::CommunicatorRegistry(Communicator world) : world_(std::move(world)) {
  RANKSCAN_CALL_MPI(MPI_Comm_create_keyval, MPI_COMM_NULL_COPY_FN, &on_attribute_deleted, &key_, this);
}

Communicator* CommunicatorRegistry::find_communicator(MPI_Comm handle) {
  if (handle == MPI_COMM_WORLD) return &*world_;
  if (handle == MPI_COMM_SELF) return nullptr;
  Subgroup* subgroup = nullptr;
  int is_bound = 0;
  RANKSCAN_CALL_MPI(MPI_Comm_get_attr, handle, key_, &subgroup, &is_bound);
  if (is_bound == 0) {
    subgroup = bind_subgroup(handle);
    RANKSCAN_CALL_MPI(MPI_Comm_set_attr, handle, key_, subgroup);
  }
  return subgroup == nullptr ? nullptr : &subgroup->communicator;
}

void CommunicatorRegistry::mark_failed(const Communicator& communicator) {
  const std::lock_guard lock(mutex_);
  for (Subgroup& subgroup : subgroups_) subgroup.has_failed |= &subgroup.communicator == &communicator;
}

void CommunicatorRegistry::close() {
  const std::lock_guard lock(mutex_);
  subgroups_.clear();
  world_.reset();
}

int CommunicatorRegistry::on_attribute_deleted(MPI_Comm, int, void* subgroup, void* registry) {
  static_cast<CommunicatorRegistry*>(registry)->release_subgroup(static_cast<Subgroup*>(subgroup), true);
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
  if (offer.reusable != nullptr) offer.reusable->is_in_use = true;
  return offer;
}

CommunicatorRegistry::Subgroup* CommunicatorRegistry::create_subgroup(MPI_Comm handle, std::vector<int> world_ranks,
                                                                      std::int64_t tag) {
  std::optional<Communicator> communicator;
  try {
    communicator = world_->create_subgroup(world_ranks, tag);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "rankscan_mpi: rank %d forwards the calls of a communicator of %zu ranks to MPI: %s\n",
                 world_->rank(), world_ranks.size(), error.what());
  }
  if (reduce_to_minimum<1>(handle, {communicator ? 1 : 0})[0] == 0) return nullptr;
  const std::lock_guard lock(mutex_);
  return &subgroups_.emplace_back(Subgroup{std::move(world_ranks), tag, std::move(*communicator)});
}

void CommunicatorRegistry::release_subgroup(const Subgroup* subgroup, bool is_reusable) {
  const std::lock_guard lock(mutex_);
  const auto released = std::ranges::find_if(subgroups_, [&](const Subgroup& other) { return &other == subgroup; });
  if (released == subgroups_.end()) return;
  if (!is_reusable || released->has_failed) {
    subgroups_.erase(released);
    return;
  }
  released->is_in_use = false;
  subgroups_.splice(subgroups_.end(), subgroups_, released);
  if (std::ranges::count(subgroups_, false, &Subgroup::is_in_use) > kMaxUnusedSubgroups) {
    subgroups_.erase(std::ranges::find(subgroups_, false, &Subgroup::is_in_use));
  }
}

}  // namespace rankscan::mpi
