#include "dispatch.hpp"

#include <new>

#include "argument_check.hpp"
#include "call_counts.hpp"
#include "forwarding.hpp"
#include "mpi_error.hpp"
#include "nonblocking.hpp"
#include "predefined.hpp"

namespace rankscan::mpi {
namespace {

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

Route decide_route(const Arguments& arguments, const Reduction& reduction, const CommunicatorState& state) {
  int rank_count = 0;
  RANKSCAN_CALL_MPI(MPI_Comm_size, arguments.communicator, &rank_count);
  if (rank_count == 1) return Route::kSingleRank;
  if (arguments.request && !can_execute_nonblocking_calls()) return Route::kUnsupportedFunction;
  if (settings.forwards_short_vectors && is_short_vector(arguments, reduction, rank_count)) return Route::kShortVector;
  return state.get_descriptor().world_ranks.empty() ? Route::kUnsupportedCommunicator : Route::kExecuted;
}

int count_and_forward_call(const Arguments& arguments, Route route) {
  count_call(route);
  return forward_call(arguments);
}

// The result of MPI_Comm_call_errhandler is ignored, because the caller gets `code` in either case.
int report_error(MPI_Comm communicator, int code) {
  static_cast<void>(PMPI_Comm_call_errhandler(communicator, code));
  return code;
}

Status execute_blocking_call(const Arguments& arguments, const Reduction& reduction, CommunicatorState& state) {
  state.await_all_calls();
  wait_for_nonblocking_calls(state);
  if (state.needs_attachment()) state.attach();
  if (!state.get_failure().ok()) return state.get_failure();
  Status outcome;
  try {
    outcome = execute_reduction(arguments, reduction, state.get_communicator());
  } catch (const MpiError&) {
    state.record_outcome({});  // The call has succeeded, and only this rank cannot unpack its result.
    throw;
  }
  state.record_outcome(outcome);
  return outcome;
}

int execute_call(const Arguments& arguments, const Reduction& reduction, CommunicatorState& state) {
  count_call(Route::kExecuted);
  if (arguments.request) {
    **arguments.request = start_nonblocking_call(arguments, reduction, state);
    return MPI_SUCCESS;
  }
  const Status status = execute_blocking_call(arguments, reduction, state);
  return status.ok() ? MPI_SUCCESS : report_error(arguments.communicator, make_error_code(status));
}

int route_call(const Arguments& arguments) {
  const std::optional<Reduction> reduction = classify_reduction(arguments, settings.max_bytes);
  if (!reduction) return count_and_forward_call(arguments, Route::kUnsupportedVector);
  if (!check_arguments(arguments)) return count_and_forward_call(arguments, Route::kUnsupportedCommunicator);
  CommunicatorState& state = registry->get_state(arguments.communicator);
  const Route route = decide_route(arguments, *reduction, state);
  return route == Route::kExecuted ? execute_call(arguments, *reduction, state)
                                   : count_and_forward_call(arguments, route);
}

}  // namespace

void configure_dispatch(CommunicatorRegistry* new_registry, const Settings& new_settings) {
  registry = new_registry;
  settings = new_settings;
}

int dispatch_call(const Arguments& arguments) {
  try {
    return registry == nullptr ? count_and_forward_call(arguments, Route::kInactive) : route_call(arguments);
  } catch (const MpiError& error) {
    return report_error(arguments.communicator, error.get_code());
  } catch (const std::bad_alloc&) {
    return report_error(arguments.communicator, make_error_code({StatusCode::kResourceExhausted, "out of memory"}));
  }
}

int dispatch_creation(int code, const MPI_Comm* handle) {
  if (registry == nullptr || code != MPI_SUCCESS || *handle == MPI_COMM_NULL) return code;
  try {
    registry->register_communicator(*handle);
  } catch (const std::exception& error) {
    abort_job(error);
  }
  return MPI_SUCCESS;
}

int dispatch_free(int (*mpi_function)(MPI_Comm*), MPI_Comm* handle) {
  try {
    return registry == nullptr ? mpi_function(handle) : registry->free_communicator(mpi_function, handle);
  } catch (const MpiError& error) {
    return error.get_code();  // MPI has refused the handle, and has called the error handler.
  } catch (const std::bad_alloc& error) {
    abort_job(error);
  }
}

}  // namespace rankscan::mpi
