// MPI's shortest calls take 100 ns, so a repeated call must not be classified again before it is forwarded.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "call_counts.hpp"
#include "reduction.hpp"

namespace rankscan::mpi {

struct Decision {
  Route route = Route::kExecuted;
  // The decision also holds for equal calls, for as long as `budget` covers the `cost` of each.
  std::uint64_t* budget = nullptr;
  std::uint64_t cost = 0;

  [[nodiscard]] bool has_budget() const { return budget == nullptr || *budget >= cost; }
  void charge_budget() const {
    if (budget != nullptr) *budget -= cost;
  }
};

// Incrementing it invalidates all entries.
inline std::atomic<std::uint64_t> cache_generation = 1;

struct CachedDecision {
  MPI_Count count = 0;
  MPI_Datatype datatype{};
  MPI_Op operation{};
  MPI_Comm communicator{};
  std::uint64_t generation = 0;
  Decision decision;

  [[nodiscard, gnu::always_inline]] bool is_valid_for(const Arguments& arguments) const {
    return count == arguments.count && datatype == arguments.datatype && operation == arguments.operation &&
           communicator == arguments.communicator && generation == cache_generation.load(std::memory_order_relaxed) &&
           decision.has_budget();
  }
};

// Each collective has one row for its blocking form and one for its nonblocking form.
using DecisionCache =
    std::array<std::array<CachedDecision, 7>, 2 * (static_cast<std::size_t>(Collective::kAllReduce) + 1)>;
inline constinit DecisionCache process_cache{};
inline constinit thread_local DecisionCache thread_cache{};

[[gnu::always_inline]] inline CachedDecision& get_cache_entry(const Arguments& arguments) {
  DecisionCache& cache = has_concurrent_calls ? thread_cache : process_cache;
  auto& row = cache[2 * static_cast<std::size_t>(arguments.collective) + (arguments.request ? 1 : 0)];
  return row[static_cast<std::size_t>(arguments.count) % row.size()];
}

}  // namespace rankscan::mpi
