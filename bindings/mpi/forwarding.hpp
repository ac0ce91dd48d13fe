// Passes a call to the MPI library.
#pragma once

#include <mpi.h>

#include <utility>

#include "reduction.hpp"
#include "unsigned_extrema.hpp"

namespace rankscan::mpi {

template <auto kExscan, auto kScan, auto kReduce, auto kAllreduce, typename Count, typename... RequestPointer>
[[gnu::always_inline]] inline int call_collective(const Arguments& arguments, Count count, RequestPointer... request) {
  const auto call_function = [&](auto function, auto... root) {
    return function(arguments.send_buffer, arguments.receive_buffer, count, arguments.datatype,
                    select_forwarded_operator(arguments.operation, arguments.datatype), root..., arguments.communicator,
                    request...);
  };
  switch (arguments.collective) {
    case Collective::kExclusiveScan:
      return call_function(kExscan);
    case Collective::kInclusiveScan:
      return call_function(kScan);
    case Collective::kReduce:
      return call_function(kReduce, arguments.root);
    default:
      return call_function(kAllreduce);
  }
}

[[gnu::always_inline]] inline int forward_call(const Arguments& arguments) {
#if MPI_VERSION >= 4
  if (!std::in_range<int>(arguments.count)) {
    return arguments.request ? call_collective<PMPI_Iexscan_c, PMPI_Iscan_c, PMPI_Ireduce_c, PMPI_Iallreduce_c>(
                                   arguments, arguments.count, *arguments.request)
                             : call_collective<PMPI_Exscan_c, PMPI_Scan_c, PMPI_Reduce_c, PMPI_Allreduce_c>(
                                   arguments, arguments.count);
  }
#endif
  const auto count = static_cast<int>(arguments.count);
  return arguments.request ? call_collective<PMPI_Iexscan, PMPI_Iscan, PMPI_Ireduce, PMPI_Iallreduce>(
                                 arguments, count, *arguments.request)
                           : call_collective<PMPI_Exscan, PMPI_Scan, PMPI_Reduce, PMPI_Allreduce>(arguments, count);
}

}  // namespace rankscan::mpi
