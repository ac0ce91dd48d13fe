// Decides whether a call is executed or forwarded to MPI. The ranks of a call must decide alike, or they deadlock, so a
// decision depends only on agreed values and on the communicator's earlier calls. See journal/mpi-short-calls.md.
#pragma once

#include "communicator_registry.hpp"
#include "decision_cache.hpp"
#include "forwarding.hpp"
#include "job.hpp"
#include "reduction.hpp"

namespace rankscan::mpi {

// All calls are forwarded while the registry is null.
void configure_dispatch(CommunicatorRegistry* new_registry, const Settings& new_settings);

int dispatch_uncached_call(const Arguments& arguments);

// A call that MPI refuses on this rank alone must leave the state equal to that of the other ranks.
[[gnu::always_inline]] inline int forward_decided_call(const Arguments& arguments, const Decision decision) {
  count_call(decision.route);
  const int code = forward_call(arguments);
  if (code == MPI_SUCCESS) decision.charge_budget();
  return code;
}

// Returns an MPI error code, after it has called the communicator's error handler.
[[gnu::always_inline]] inline int dispatch_call(const Arguments& arguments) {
  const CachedDecision& entry = get_cache_entry(arguments);
  if (entry.is_valid_for(arguments)) return forward_decided_call(arguments, entry.decision);
  // The copy lets the compiler keep `arguments` in registers on the path above.
  return dispatch_uncached_call({arguments.collective, arguments.send_buffer, arguments.receive_buffer, arguments.count,
                                 arguments.datatype, arguments.operation, arguments.communicator, arguments.root,
                                 arguments.request});
}

}  // namespace rankscan::mpi
