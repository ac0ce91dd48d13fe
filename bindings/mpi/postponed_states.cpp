#include "postponed_states.hpp"

#include <array>
#include <string_view>
#include <utility>

#include "mpi_error.hpp"

namespace rankscan::mpi {
namespace {

constexpr const char* kMarkerName = "freed (rankscan_mpi)";

bool has_marker_name(MPI_Comm handle) {
  std::array<char, MPI_MAX_OBJECT_NAME> name{};
  int length = 0;
  RANKSCAN_CALL_MPI(MPI_Comm_get_name, handle, name.data(), &length);
  return std::string_view(name.data()) == kMarkerName;
}

}  // namespace

void PostponedStates::insert_state(MPI_Comm handle, std::shared_ptr<CommunicatorState> state) {
  const std::lock_guard lock(mutex_);
  entries_[handle] = {std::move(state)};
  has_entries_ = true;
}

void PostponedStates::erase_state(MPI_Comm handle, const CommunicatorState* state) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(handle);
  if (entry != entries_.end() && entry->second.state.get() == state) entries_.erase(entry);
  has_entries_ = !entries_.empty();
}

void PostponedStates::mark_destruction(MPI_Comm handle) {
  {
    const std::lock_guard lock(mutex_);
    const auto entry = entries_.find(handle);
    if (entry == entries_.end()) return;
    entry->second.is_marked = true;
  }
  RANKSCAN_CALL_MPI(MPI_Comm_set_name, handle, kMarkerName);
}

CommunicatorState* PostponedStates::find_state(MPI_Comm handle) {
  if (!has_entries_) return nullptr;
  Entry entry;
  {
    const std::lock_guard lock(mutex_);
    const auto found = entries_.find(handle);
    if (found == entries_.end()) return nullptr;
    entry = found->second;
  }
  if (!entry.is_marked || has_marker_name(handle)) return entry.state.get();
  erase_state(handle, entry.state.get());
  return nullptr;
}

void PostponedStates::clear() {
  const std::lock_guard lock(mutex_);
  entries_.clear();
  has_entries_ = false;
}

}  // namespace rankscan::mpi
