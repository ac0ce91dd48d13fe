// What a thread does while it waits inside rankscan.
#pragma once

#include <chrono>
#include <functional>
#include <optional>

namespace rankscan::mpi {

// Limits this thread's waits, which otherwise have no timeout, because a program may reach a call arbitrarily late.
// Objects can nest, and the earliest deadline counts.
class ScopedWaitLimit {
 public:
  // `timeout` may be kNoTimeout. It runs from the first time that `has_started` is found to be true.
  explicit ScopedWaitLimit(
      std::chrono::nanoseconds timeout, std::function<bool()> has_started = [] { return true; });
  ScopedWaitLimit(const ScopedWaitLimit&) = delete;
  ScopedWaitLimit& operator=(const ScopedWaitLimit&) = delete;
  ~ScopedWaitLimit();

  [[nodiscard]] bool has_expired() const;
  [[nodiscard]] static bool has_any_expired();

 private:
  const ScopedWaitLimit* outer_;
  std::chrono::nanoseconds timeout_;
  std::function<bool()> has_started_;
  mutable std::optional<std::chrono::steady_clock::time_point> deadline_;
};

// For a thread of this library, which must not call MPI. Its waits then sleep instead.
void mark_library_thread();

// ConnectOptions::on_idle. It calls advance_mpi `probe_count` times. Returning false interrupts the wait.
bool run_idle_work(int probe_count);

// Runs MPI's progress engine once, because another rank may need this one to advance a transfer before it can enter a
// collective. Returns an MPI error code.
int advance_mpi();

}  // namespace rankscan::mpi
