#include "rank/wait_policy.hpp"

#include <algorithm>

namespace rankscan::runtime {
namespace {

// The time that the ranks of one core take for an execution, at most.
Nanoseconds estimate_core_execution_time(const protocol::SharedRegion& region) {
  constexpr double kRankExecutionNs = 80'000;
  const plan::EndpointLayout& endpoint = region.get_topology().endpoints.front();
  return static_cast<Nanoseconds>(kRankExecutionNs * region.get_settings().costs.lanes_per_core * endpoint.rank_count /
                                  endpoint.lane_count);
}

// Waking an idle core takes about 50 µs, so a leader spins for a multiple of that. On a slow network the wake-up is a
// small part of a hop, and the core is better left to the network stack.
Nanoseconds choose_spin_duration(const protocol::SharedRegion& region) {
  constexpr Nanoseconds kLongSpinNs = 1'000'000;
  constexpr Nanoseconds kShortSpinNs = 20'000;
  constexpr double kSlowLatencyNs = 200'000;
  const protocol::EpochSettings& settings = region.get_settings();
  const bool is_one_machine = protocol::is_loopback(region.get_agent_address(0));
  if (settings.costs.latency_ns > kSlowLatencyNs && !is_one_machine)
    return settings.has_exclusive_cores ? kShortSpinNs : 0;
  // Lanes drift apart in proportion to their ranks, and a leader that sleeps makes its lane waste its yields.
  return std::max(kLongSpinNs, estimate_core_execution_time(region));
}

// While its leader spins, a lane's core runs each rank once an execution in turn, so one sched_yield usually spans the
// whole wait, at half the cost of a futex sleep and wake-up. If the leader sleeps on a socket, the yields would be
// wasted.
unsigned choose_yield_count(const protocol::SharedRegion& region) {
  constexpr unsigned kMaxYieldCount = 3;
  const bool leader_spins =
      region.get_settings().has_exclusive_cores && region.get_topology().get_endpoint_count() == 1;
  return leader_spins ? kMaxYieldCount : 0;
}

}  // namespace

WaitPolicy choose_wait_policy(const protocol::SharedRegion& region) {
  // A yield to a busy process loses a time slice, which is many executions of a short lane. In a long lane it is few,
  // and each rank's reading of the clock would miss the cache.
  constexpr Nanoseconds kMaxTimedExecutionNs = 1'500'000;
  const Nanoseconds core_execution_ns = estimate_core_execution_time(region);
  return {.core_execution_ns = core_execution_ns,
          .spin_ns = choose_spin_duration(region),
          .max_yield_count = choose_yield_count(region),
          .are_yields_timed = core_execution_ns <= kMaxTimedExecutionNs};
}

}  // namespace rankscan::runtime
