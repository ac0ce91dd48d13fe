// Finds out whether rankscan or MPI is faster for one kind of call, in the program's own call pattern. MPI lets
// independent scans and reduces overlap, and may have a faster network, so no fixed rule can tell.
#pragma once

#include <mpi.h>

#include <array>
#include <chrono>
#include <cstdint>

namespace rankscan::mpi {

// A trial executes a block of calls and forwards the next. The faster route then takes the calls of a period, which
// grows while the trials agree. All ranks make the same calls, so all are in the same state.
class RouteSelector {
 public:
  [[nodiscard]] bool is_in_trial() const { return remaining_call_count_ == 0; }
  [[nodiscard]] bool should_forward() const {
    return is_in_trial() ? trial_call_count_ >= kBlockCallCount : is_mpi_faster_;
  }

  // The calls until the next trial. The caller decrements it for each call outside a trial.
  std::uint64_t& get_remaining_call_count() { return remaining_call_count_; }

  // Collective over `communicator` at the last call of a trial. Throws MpiError.
  void record_trial_call(std::chrono::nanoseconds duration, MPI_Comm communicator);

 private:
  static constexpr unsigned kBlockCallCount = 16;

  std::uint64_t remaining_call_count_ = 0;
  std::uint64_t period_call_count_ = 0;
  unsigned trial_call_count_ = 0;
  bool is_mpi_faster_ = false;
  std::array<std::int64_t, 2> total_ns_{};  // Of the executed block and the forwarded block.
  std::array<std::int64_t, 2> max_ns_{};
};

}  // namespace rankscan::mpi
