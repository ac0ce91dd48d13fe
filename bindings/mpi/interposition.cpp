// The C forms of the four collectives. The parameter names are those of the MPI standard.
#include <mpi.h>

#include "dispatch.hpp"
#include "mpi_library.hpp"

using enum rankscan::Collective;
using rankscan::mpi::dispatch_call;

#define RANKSCAN_DEFINE_ROOTLESS(collective, blocking_name, nonblocking_name, Count)                                   \
  RANKSCAN_EXPORT int blocking_name(const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype, MPI_Op op, \
                                    MPI_Comm comm) {                                                                   \
    return dispatch_call({collective, sendbuf, recvbuf, count, datatype, op, comm});                                   \
  }                                                                                                                    \
  RANKSCAN_EXPORT int nonblocking_name(const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype,         \
                                       MPI_Op op, MPI_Comm comm, MPI_Request* request) {                               \
    return dispatch_call({collective, sendbuf, recvbuf, count, datatype, op, comm, 0, request});                       \
  }

#define RANKSCAN_DEFINE_REDUCE(blocking_name, nonblocking_name, Count)                                                 \
  RANKSCAN_EXPORT int blocking_name(const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype, MPI_Op op, \
                                    int root, MPI_Comm comm) {                                                         \
    return dispatch_call({kReduce, sendbuf, recvbuf, count, datatype, op, comm, root});                                \
  }                                                                                                                    \
  RANKSCAN_EXPORT int nonblocking_name(const void* sendbuf, void* recvbuf, Count count, MPI_Datatype datatype,         \
                                       MPI_Op op, int root, MPI_Comm comm, MPI_Request* request) {                     \
    return dispatch_call({kReduce, sendbuf, recvbuf, count, datatype, op, comm, root, request});                       \
  }

extern "C" {

RANKSCAN_DEFINE_ROOTLESS(kExclusiveScan, MPI_Exscan, MPI_Iexscan, int)
RANKSCAN_DEFINE_ROOTLESS(kInclusiveScan, MPI_Scan, MPI_Iscan, int)
RANKSCAN_DEFINE_ROOTLESS(kAllReduce, MPI_Allreduce, MPI_Iallreduce, int)
RANKSCAN_DEFINE_REDUCE(MPI_Reduce, MPI_Ireduce, int)

// A large-count call on one rank may match an ordinary call on another, so both forms make the same choice.
#if MPI_VERSION >= 4
RANKSCAN_DEFINE_ROOTLESS(kExclusiveScan, MPI_Exscan_c, MPI_Iexscan_c, MPI_Count)
RANKSCAN_DEFINE_ROOTLESS(kInclusiveScan, MPI_Scan_c, MPI_Iscan_c, MPI_Count)
RANKSCAN_DEFINE_ROOTLESS(kAllReduce, MPI_Allreduce_c, MPI_Iallreduce_c, MPI_Count)
RANKSCAN_DEFINE_REDUCE(MPI_Reduce_c, MPI_Ireduce_c, MPI_Count)
#endif

}  // extern "C"

RANKSCAN_OVERRIDE_WITH_PMPI(MPI_Comm_free, (MPI_Comm * comm),
                            { return rankscan::mpi::dispatch_free(mpi_function, comm); })
RANKSCAN_OVERRIDE_WITH_PMPI(MPI_Comm_disconnect, (MPI_Comm * comm),
                            { return rankscan::mpi::dispatch_free(mpi_function, comm); })
