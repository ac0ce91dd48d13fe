#include "communicator_registry.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <new>
#include <numeric>
#include <utility>
#include <vector>

#include "idle_work.hpp"
#include "job.hpp"
#include "mpi_error.hpp"
#include "request_completion.hpp"

namespace rankscan::mpi {
namespace {

constexpr std::size_t kSpareAttachmentCount = 2;
constexpr std::int64_t kNoTag = 0;

// The value of the library's attribute.
using StateOwner = std::shared_ptr<CommunicatorState>;

// A communicator that this thread is freeing. A delete callback may free another one.
struct FreedCommunicator {
  MPI_Comm handle;
  std::shared_ptr<CommunicatorState> state;
  const FreedCommunicator* outer;
};
thread_local const FreedCommunicator* innermost_freed = nullptr;

thread_local MPI_Comm duplicated_parent = MPI_COMM_NULL;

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

ScopedDuplication::ScopedDuplication(MPI_Comm parent) : outer_parent_(std::exchange(duplicated_parent, parent)) {}

ScopedDuplication::~ScopedDuplication() { duplicated_parent = outer_parent_; }

CommunicatorRegistry::CommunicatorRegistry(Communicator job)
    : has_several_hosts_(job.get_host_count() > 1),
      world_rank_(job.rank()),
      world_size_(job.size()),
      timeout_(job.get_timeout()),
      pool_(std::move(job)) {
  RANKSCAN_CALL_MPI(MPI_Comm_create_keyval, &on_attribute_copied, &on_attribute_deleted, &key_, this);
  world_state_ = create_state(MPI_COMM_WORLD).shared_from_this();
  if (world_size_ == 1) return;
  const bool has_address_space_limit = has_address_space_limit_on_any_rank();
  const ScopedWaitLimit wait_limit(get_connect_timeout(world_size_));
  world_state_->initialize({kWorldId, get_world_ranks(MPI_COMM_WORLD)}, nullptr);
  world_state_->attach();
  world_state_->get_failure().throw_if_failed();
  if (!has_address_space_limit) create_spare_attachments();
}

// Most programs and libraries compute on copies of MPI_COMM_WORLD, which then find an attachment to reuse.
void CommunicatorRegistry::create_spare_attachments() {
  for (std::size_t index = 0; index < kSpareAttachmentCount; ++index) world_state_->make_duplicate()->attach();
}

// Members free communicators at different times and belong to different ones, so they can offer different attachments.
void CommunicatorRegistry::register_communicator(MPI_Comm handle) {
  int is_intercommunicator = 0;
  int size = 0;
  RANKSCAN_CALL_MPI(MPI_Comm_test_inter, handle, &is_intercommunicator);
  RANKSCAN_CALL_MPI(MPI_Comm_size, handle, &size);
  if (is_intercommunicator != 0 || size == 1) return;
  CommunicatorState& state = get_state(handle);
  std::vector<int> world_ranks = state.get_descriptor().world_ranks;
  if (world_ranks.empty()) world_ranks = get_world_ranks(handle);
  if (world_ranks.empty()) return;
  Attachment* attachment = pool_.take_unused_attachment(world_ranks);
  const std::int64_t tag = attachment == nullptr ? kNoTag : attachment->tag;
  // No two offers of the job are equal, so neither are two minima over disjoint sets of offers.
  const std::int64_t offered_id = ++registration_count_ * world_size_ + world_rank_;
  const auto [least_tag, negated_greatest_tag, id] = reduce_to_minimum<3>(handle, {tag, -tag, offered_id});
  if (least_tag != -negated_greatest_tag) {
    pool_.release_attachment(std::exchange(attachment, nullptr), /*is_reusable=*/false);
  }
  state.initialize({static_cast<std::uint64_t>(id), std::move(world_ranks)}, attachment);
}

CommunicatorState& CommunicatorRegistry::get_state(MPI_Comm handle) {
  if (handle == MPI_COMM_WORLD) return *world_state_;
  if (handle == MPI_COMM_SELF) return self_state_;
  if (const FreedCommunicator* freed = find_freed_communicator(handle)) return *freed->state;
  if (CommunicatorState* state = postponed_states_.find_state(handle)) return *state;
  StateOwner* state = nullptr;
  int has_state = 0;
  RANKSCAN_CALL_MPI(MPI_Comm_get_attr, handle, key_, &state, &has_state);
  return has_state != 0 ? **state : create_state(handle);
}

CommunicatorState& CommunicatorRegistry::create_state(MPI_Comm handle) {
  auto* const state = new StateOwner(std::make_shared<CommunicatorState>(pool_, timeout_));
  RANKSCAN_CALL_MPI(MPI_Comm_set_attr, handle, key_, state);
  return **state;
}

int CommunicatorRegistry::free_communicator(int (*mpi_function)(MPI_Comm*), MPI_Comm* handle) {
  if (handle == nullptr || *handle == MPI_COMM_NULL || *handle == MPI_COMM_SELF) return mpi_function(handle);
  const FreedCommunicator freed{*handle, get_state(*handle).shared_from_this(), innermost_freed};
  retain_error_handler(freed.handle, *freed.state);
  postponed_states_.insert_state(freed.handle, freed.state);
  innermost_freed = &freed;
  const int code = mpi_function(handle);
  innermost_freed = freed.outer;
  if (code != MPI_SUCCESS) postponed_states_.erase_state(freed.handle, freed.state.get());
  return code;
}

void CommunicatorRegistry::close() {
  postponed_states_.clear();
  pool_.close();
}

int CommunicatorRegistry::on_attribute_copied(MPI_Comm parent, int, void*, void* state, void* copy, int* has_copy) {
  *has_copy = 0;
  if (parent != duplicated_parent) return MPI_SUCCESS;
  try {
    *static_cast<StateOwner**>(copy) = new StateOwner((*static_cast<StateOwner*>(state))->make_duplicate());
  } catch (const std::bad_alloc& error) {
    abort_job(error);
  }
  *has_copy = 1;
  return MPI_SUCCESS;
}

int CommunicatorRegistry::on_attribute_deleted(MPI_Comm handle, int, void* state, void* registry) {
  const std::unique_ptr<StateOwner> owner(static_cast<StateOwner*>(state));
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

}  // namespace rankscan::mpi
