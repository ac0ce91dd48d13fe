#include "dispatch.hpp"

#include <bit>
#include <chrono>
#include <new>

#include "argument_check.hpp"
#include "call_counts.hpp"
#include "forwarding.hpp"
#include "mpi_error.hpp"
#include "nonblocking.hpp"
#include "predefined.hpp"

namespace rankscan::mpi {
namespace {

constexpr std::size_t kMaxMeasuredBytes = std::size_t{64} << 10U;
// MPI sends such vectors without waiting for the receiver.
constexpr std::size_t kMaxEagerBytes = std::size_t{8} << 10U;
// On one host, MPI's copies of a longer vector begin to offset its gain from overlapping consecutive reduces.
constexpr std::size_t kMaxOverlappingReduceBytes = 1024;
// Up to this size the fixed cost of a call dominates.
constexpr std::size_t kMaxInlineBytes = 256;
// The same for an all-reduce that takes MPI several rounds.
constexpr std::size_t kMaxInlineAllReduceBytes = 32;

CommunicatorRegistry* registry = nullptr;
Settings settings;

// Timing may choose the route only if the result's bits do not depend on it. A trial ends with a blocking call.
bool can_measure_routes(const Arguments& arguments, const Reduction& reduction, int rank_count) {
  const bool is_one_addition = rank_count == 2 && arguments.operation == MPI_SUM;
  // Between two ranks, MPI can also be faster on long vectors.
  const bool may_be_slower = reduction.byte_count <= kMaxMeasuredBytes || rank_count == 2;
  return (reduction.is_exact || is_one_addition) && !arguments.request && may_be_slower;
}

// The fixed rule for all other calls.
bool is_short_vector(const Arguments& arguments, const Reduction& reduction, int rank_count) {
  const bool can_overlap = arguments.collective != Collective::kAllReduce;
  if (reduction.is_predefined) {
    const bool is_local_blocking_call = !arguments.request && !registry->has_several_hosts();
    if (is_local_blocking_call && arguments.collective == Collective::kReduce && rank_count > 2) {
      return reduction.byte_count <= kMaxOverlappingReduceBytes;
    }
    if (can_overlap || !is_local_blocking_call) return reduction.byte_count <= kMaxEagerBytes;
  }
  return reduction.byte_count <= (can_overlap || rank_count == 2 ? kMaxInlineBytes : kMaxInlineAllReduceBytes);
}

std::uint64_t estimate_mpi_time_us(const Reduction& reduction, int rank_count) {
  constexpr std::size_t kBytesPerMicrosecond = 1024;
  return std::bit_width(static_cast<std::uint64_t>(rank_count - 1)) * (1 + reduction.byte_count / kBytesPerMicrosecond);
}

// kExecuted means that the communicator is attached, and that only a RouteSelector can still forward the call.
Decision decide_route(const Arguments& arguments, const Reduction& reduction, CommunicatorState& state) {
  if (state.rank_count == 1) return {Route::kSingleRank};
  if (arguments.request && !can_execute_nonblocking_calls()) return {Route::kUnsupportedFunction};
  if (!settings.executes_all && !can_measure_routes(arguments, reduction, state.rank_count) &&
      is_short_vector(arguments, reduction, state.rank_count)) {
    return {Route::kShortVector};
  }
  while (state.next_attachment != Attachment::kNone) {
    const Decision deferral{Route::kUnattachedCommunicator, &state.time_until_attachment_us,
                            estimate_mpi_time_us(reduction, state.rank_count)};
    if (!settings.executes_all && deferral.has_budget()) return deferral;
    state.time_until_attachment_us = 0;
    // Attaching waits for the other ranks, which a nonblocking call must not do.
    if (arguments.request) return {Route::kUnattachedCommunicator};
    registry->attach_communicator(arguments.communicator, state);
  }
  return {state.communicator ? Route::kExecuted : Route::kUnsupportedCommunicator};
}

// The result of MPI_Comm_call_errhandler is ignored, because the caller gets `code` in either case.
int report_error(MPI_Comm communicator, int code) {
  static_cast<void>(PMPI_Comm_call_errhandler(communicator, code));
  return code;
}

int execute_call(const Arguments& arguments, const Reduction& reduction, CommunicatorState& state) {
  count_call(Route::kExecuted);
  if (arguments.request) {
    **arguments.request = start_nonblocking_call(arguments, reduction, state);
    return MPI_SUCCESS;
  }
  wait_for_nonblocking_calls(state);
  const Status status = execute_reduction(arguments, reduction, *state.communicator);
  if (status.ok()) return MPI_SUCCESS;
  state.has_failed = true;
  return report_error(arguments.communicator, make_error_code(status));
}

int run_trial_call(const Arguments& arguments, const Reduction& reduction, CommunicatorState& state,
                   RouteSelector& selector) {
  const auto start_time = std::chrono::steady_clock::now();
  const int code = selector.should_forward() ? forward_decided_call(arguments, {Route::kMeasuredSlower})
                                             : execute_call(arguments, reduction, state);
  if (code == MPI_SUCCESS) {
    selector.record_trial_call(std::chrono::steady_clock::now() - start_time, arguments.communicator);
  }
  return code;
}

int route_call(const Arguments& arguments) {
  const std::optional<Reduction> reduction = classify_reduction(arguments, settings.max_bytes);
  if (!reduction) return forward_decided_call(arguments, {Route::kUnsupportedVector});
  if (!check_arguments(arguments)) return forward_decided_call(arguments, {Route::kUnsupportedCommunicator});
  CommunicatorState& state = registry->get_state(arguments.communicator);
  Decision decision = decide_route(arguments, *reduction, state);
  if (decision.route == Route::kExecuted && !settings.executes_all &&
      can_measure_routes(arguments, *reduction, state.rank_count)) {
    RouteSelector& selector = state.selectors[{arguments.collective, std::bit_ceil(reduction->byte_count)}];
    if (selector.is_in_trial()) return run_trial_call(arguments, *reduction, state, selector);
    decision = {selector.should_forward() ? Route::kMeasuredSlower : Route::kExecuted,
                &selector.get_remaining_call_count(), 1};
  }
  if (decision.route == Route::kExecuted) {
    decision.charge_budget();
    return execute_call(arguments, *reduction, state);
  }
  // The handle of a derived datatype can be reused for one of another size.
  if (find_predefined_type(arguments.datatype) != nullptr) {
    get_cache_entry(arguments) = {arguments.count,        arguments.datatype, arguments.operation,
                                  arguments.communicator, cache_generation,   decision};
  }
  return forward_decided_call(arguments, decision);
}

}  // namespace

void configure_dispatch(CommunicatorRegistry* new_registry, const Settings& new_settings) {
  registry = new_registry;
  settings = new_settings;
  ++cache_generation;
}

int dispatch_uncached_call(const Arguments& arguments) {
  try {
    return registry == nullptr ? forward_decided_call(arguments, {Route::kInactive}) : route_call(arguments);
  } catch (const MpiError& error) {
    return report_error(arguments.communicator, error.get_code());
  } catch (const std::bad_alloc&) {
    return report_error(arguments.communicator, make_error_code({StatusCode::kResourceExhausted, "out of memory"}));
  }
}

}  // namespace rankscan::mpi
