// Counts the reductions that are always forwarded: reduce-scatters, and each start of a persistent reduction or scan.
#include <mpi.h>
#ifdef OPEN_MPI
#include <mpi-ext.h>
#endif

#include "call_counts.hpp"
#include "handle_set.hpp"
#include "mpi_library.hpp"
#include "unsigned_extrema.hpp"

namespace rankscan::mpi {
namespace {

// Never destroyed: a program may call MPI from its own exit handlers.
HandleSet<MPI_Request>& get_persistent_requests() {
  static auto& requests = *new HandleSet<MPI_Request>;
  return requests;
}

int count_unsupported_call(int code) {
  count_call(Route::kUnsupportedFunction);
  return code;
}

void count_persistent_starts(const MPI_Request* requests, int request_count) {
  for (int index = 0; requests != nullptr && index < request_count; ++index) {
    if (get_persistent_requests().contains(requests[index])) count_call(Route::kUnsupportedFunction);
  }
}

}  // namespace
}  // namespace rankscan::mpi

using namespace rankscan::mpi;

// NOLINTBEGIN(bugprone-macro-parentheses, readability-inconsistent-declaration-parameter-name)
#define RANKSCAN_COUNT_REDUCE_SCATTER(blocking_name, nonblocking_name, Count)                                         \
  RANKSCAN_OVERRIDE_WITH_PMPI(                                                                                        \
      blocking_name,                                                                                                  \
      (const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm), {           \
        return count_unsupported_call(                                                                                \
            mpi_function(sendbuf, recvbuf, count, datatype, select_forwarded_operator(op, datatype), comm));          \
      })                                                                                                              \
  RANKSCAN_OVERRIDE_WITH_PMPI(                                                                                        \
      nonblocking_name,                                                                                               \
      (const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm,              \
       MPI_Request* request),                                                                                         \
      {                                                                                                               \
        return count_unsupported_call(                                                                                \
            mpi_function(sendbuf, recvbuf, count, datatype, select_forwarded_operator(op, datatype), comm, request)); \
      })

#define RANKSCAN_TRACK_ROOTLESS(name, Count)                                                                      \
  RANKSCAN_OVERRIDE_WITH_PMPI(name,                                                                               \
                              (const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype, MPI_Op op, \
                               MPI_Comm comm, MPI_Info info, MPI_Request* request),                               \
                              {                                                                                   \
                                const int code =                                                                  \
                                    mpi_function(sendbuf, recvbuf, count, datatype,                               \
                                                 select_forwarded_operator(op, datatype), comm, info, request);   \
                                return get_persistent_requests().insert_if_created(code, request);                \
                              })

#define RANKSCAN_TRACK_PERSISTENT(prefix, suffix, Count)                                                              \
  RANKSCAN_TRACK_ROOTLESS(prefix##_Exscan_##suffix, Count)                                                            \
  RANKSCAN_TRACK_ROOTLESS(prefix##_Scan_##suffix, Count)                                                              \
  RANKSCAN_TRACK_ROOTLESS(prefix##_Allreduce_##suffix, Count)                                                         \
  RANKSCAN_TRACK_ROOTLESS(prefix##_Reduce_scatter_block_##suffix, Count)                                              \
  RANKSCAN_TRACK_ROOTLESS(prefix##_Reduce_scatter_##suffix, const Count*)                                             \
  RANKSCAN_OVERRIDE_WITH_PMPI(prefix##_Reduce_##suffix,                                                               \
                              (const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype, MPI_Op op,     \
                               int root, MPI_Comm comm, MPI_Info info, MPI_Request* request),                         \
                              {                                                                                       \
                                const int code =                                                                      \
                                    mpi_function(sendbuf, recvbuf, count, datatype,                                   \
                                                 select_forwarded_operator(op, datatype), root, comm, info, request); \
                                return get_persistent_requests().insert_if_created(code, request);                    \
                              })

RANKSCAN_COUNT_REDUCE_SCATTER(MPI_Reduce_scatter, MPI_Ireduce_scatter, const int*)
RANKSCAN_COUNT_REDUCE_SCATTER(MPI_Reduce_scatter_block, MPI_Ireduce_scatter_block, int)
#if MPI_VERSION >= 4
RANKSCAN_COUNT_REDUCE_SCATTER(MPI_Reduce_scatter_c, MPI_Ireduce_scatter_c, const MPI_Count*)
RANKSCAN_COUNT_REDUCE_SCATTER(MPI_Reduce_scatter_block_c, MPI_Ireduce_scatter_block_c, MPI_Count)
RANKSCAN_TRACK_PERSISTENT(MPI, init_c, MPI_Count)
#endif
#if MPI_VERSION >= 4 || OMPI_MAJOR_VERSION >= 5
RANKSCAN_TRACK_PERSISTENT(MPI, init, int)
#elif defined(OMPI_HAVE_MPI_EXT_PCOLLREQ)
RANKSCAN_TRACK_PERSISTENT(MPIX, init, int)
#endif
// NOLINTEND(bugprone-macro-parentheses, readability-inconsistent-declaration-parameter-name)

RANKSCAN_OVERRIDE_WITH_PMPI(MPI_Start, (MPI_Request * request), {
  count_persistent_starts(request, 1);
  return mpi_function(request);
})

RANKSCAN_OVERRIDE_WITH_PMPI(MPI_Startall, (int count, MPI_Request array_of_requests[]), {
  count_persistent_starts(array_of_requests, count);
  return mpi_function(count, array_of_requests);
})

RANKSCAN_OVERRIDE_WITH_PMPI(MPI_Request_free, (MPI_Request * request), {
  if (request != nullptr) get_persistent_requests().erase(*request);
  return mpi_function(request);
})
