// A thread-safe set of MPI handles. It takes no lock while it is empty.
#pragma once

#include <mpi.h>

#include <atomic>
#include <mutex>
#include <set>

#include "mpi_error.hpp"

namespace rankscan::mpi {

template <typename Handle>
class HandleSet {
 public:
  // Returns `creation_code`. Aborts the job if memory is exhausted: this rank would treat the handle unlike the others.
  int insert_if_created(int creation_code, const Handle* handle) noexcept {
    if (creation_code != MPI_SUCCESS) return creation_code;
    try {
      const std::lock_guard lock(mutex_);
      handles_.insert(*handle);
      is_empty_ = false;
    } catch (const std::exception& error) {
      abort_job(error);
    }
    return creation_code;
  }

  // Call it before the handle is freed, because another thread may then get the same handle.
  void erase(Handle handle) {
    if (is_empty_) return;
    const std::lock_guard lock(mutex_);
    handles_.erase(handle);
    is_empty_ = handles_.empty();
  }

  bool contains(Handle handle) {
    if (is_empty_) return false;
    const std::lock_guard lock(mutex_);
    return handles_.contains(handle);
  }

 private:
  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  std::set<Handle> handles_;
};

}  // namespace rankscan::mpi
