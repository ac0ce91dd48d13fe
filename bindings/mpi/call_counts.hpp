// Counts this process's reductions and scans by their route, for RANKSCAN_MPI_REPORT.
#pragma once

#include <mpi.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace rankscan::mpi {

// kExecuted, or why a call is forwarded to MPI.
enum class Route : std::uint8_t {
  kExecuted,
  kShortVector,
  kSingleRank,
  kUnsupportedCommunicator,
  kUnsupportedVector,
  kUnsupportedFunction,
  kInactive,
};
inline constexpr std::size_t kRouteCount = static_cast<std::size_t>(Route::kInactive) + 1;

inline std::array<std::atomic<std::uint64_t>, kRouteCount> call_counts{};
// False below MPI_THREAD_MULTIPLE. A locked increment would be a measurable part of MPI's shortest calls.
inline bool has_concurrent_calls = true;

inline void count_call(Route route) {
  std::atomic<std::uint64_t>& count = call_counts[static_cast<std::size_t>(route)];
  if (has_concurrent_calls) {
    count.fetch_add(1, std::memory_order_relaxed);
  } else {
    count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }
}

// Collective, and a barrier. Rank 0 prints the report if it has RANKSCAN_MPI_REPORT. Throws MpiError.
void report_call_counts(MPI_Comm world);

}  // namespace rankscan::mpi
