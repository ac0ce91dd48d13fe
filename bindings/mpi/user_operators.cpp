#include "user_operators.hpp"

#include <mutex>
#include <set>

#include "mpi_error.hpp"

namespace rankscan::mpi {
namespace {

std::mutex handles_mutex;

// Never destroyed: a program may call MPI from its own exit handlers.
std::set<MPI_Op>& get_handles() {
  static auto& handles = *new std::set<MPI_Op>;
  return handles;
}

}  // namespace

void register_user_operator(MPI_Op handle) noexcept {
  try {
    const std::lock_guard lock(handles_mutex);
    get_handles().insert(handle);
  } catch (const std::exception& error) {
    abort_job(error);
  }
}

void unregister_user_operator(MPI_Op handle) {
  const std::lock_guard lock(handles_mutex);
  get_handles().erase(handle);
}

bool is_user_operator(MPI_Op handle) {
  const std::lock_guard lock(handles_mutex);
  return get_handles().contains(handle);
}

}  // namespace rankscan::mpi
