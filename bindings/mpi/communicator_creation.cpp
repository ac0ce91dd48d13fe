// Registers each intra-communicator that a blocking function creates. MPI_Comm_idup copies the parent's attribute
// instead. The parameter names are those of the MPI standard.
#include <mpi.h>

#include "dispatch.hpp"
#include "mpi_library.hpp"

// NOLINTBEGIN(bugprone-macro-parentheses, readability-inconsistent-declaration-parameter-name)
#define RANKSCAN_REGISTER_RESULT(name, parameters, ...) \
  RANKSCAN_OVERRIDE_WITH_PMPI(                          \
      name, parameters, { return rankscan::mpi::dispatch_creation(mpi_function(__VA_ARGS__, newcomm), newcomm); })

#define RANKSCAN_MARK_DUPLICATION(name, parameters, result)   \
  RANKSCAN_OVERRIDE_WITH_PMPI(name, parameters, {             \
    const rankscan::mpi::ScopedDuplication duplication(comm); \
    return result;                                            \
  })

RANKSCAN_MARK_DUPLICATION(MPI_Comm_dup, (MPI_Comm comm, MPI_Comm* newcomm),
                          rankscan::mpi::dispatch_creation(mpi_function(comm, newcomm), newcomm))
RANKSCAN_MARK_DUPLICATION(MPI_Comm_dup_with_info, (MPI_Comm comm, MPI_Info info, MPI_Comm* newcomm),
                          rankscan::mpi::dispatch_creation(mpi_function(comm, info, newcomm), newcomm))
RANKSCAN_MARK_DUPLICATION(MPI_Comm_idup, (MPI_Comm comm, MPI_Comm* newcomm, MPI_Request* request),
                          mpi_function(comm, newcomm, request))
RANKSCAN_REGISTER_RESULT(MPI_Comm_create, (MPI_Comm comm, MPI_Group group, MPI_Comm* newcomm), comm, group)
RANKSCAN_REGISTER_RESULT(MPI_Comm_create_group, (MPI_Comm comm, MPI_Group group, int tag, MPI_Comm* newcomm), comm,
                         group, tag)
RANKSCAN_REGISTER_RESULT(MPI_Comm_split, (MPI_Comm comm, int color, int key, MPI_Comm* newcomm), comm, color, key)
RANKSCAN_REGISTER_RESULT(MPI_Comm_split_type,
                         (MPI_Comm comm, int split_type, int key, MPI_Info info, MPI_Comm* newcomm), comm, split_type,
                         key, info)
RANKSCAN_REGISTER_RESULT(MPI_Intercomm_merge, (MPI_Comm intercomm, int high, MPI_Comm* newcomm), intercomm, high)
RANKSCAN_REGISTER_RESULT(MPI_Cart_create,
                         (MPI_Comm comm, int ndims, const int dims[], const int periods[], int reorder,
                          MPI_Comm* newcomm),
                         comm, ndims, dims, periods, reorder)
RANKSCAN_REGISTER_RESULT(MPI_Cart_sub, (MPI_Comm comm, const int remain_dims[], MPI_Comm* newcomm), comm, remain_dims)
RANKSCAN_REGISTER_RESULT(MPI_Graph_create,
                         (MPI_Comm comm, int nnodes, const int index[], const int edges[], int reorder,
                          MPI_Comm* newcomm),
                         comm, nnodes, index, edges, reorder)
RANKSCAN_REGISTER_RESULT(MPI_Dist_graph_create,
                         (MPI_Comm comm, int n, const int sources[], const int degrees[], const int destinations[],
                          const int weights[], MPI_Info info, int reorder, MPI_Comm* newcomm),
                         comm, n, sources, degrees, destinations, weights, info, reorder)
RANKSCAN_REGISTER_RESULT(MPI_Dist_graph_create_adjacent,
                         (MPI_Comm comm, int indegree, const int sources[], const int sourceweights[], int outdegree,
                          const int destinations[], const int destweights[], MPI_Info info, int reorder,
                          MPI_Comm* newcomm),
                         comm, indegree, sources, sourceweights, outdegree, destinations, destweights, info, reorder)
#if MPI_VERSION >= 4 || OMPI_MAJOR_VERSION >= 5
RANKSCAN_MARK_DUPLICATION(MPI_Comm_idup_with_info,
                          (MPI_Comm comm, MPI_Info info, MPI_Comm* newcomm, MPI_Request* request),
                          mpi_function(comm, info, newcomm, request))
RANKSCAN_REGISTER_RESULT(MPI_Comm_create_from_group,
                         (MPI_Group group, const char* stringtag, MPI_Info info, MPI_Errhandler errhandler,
                          MPI_Comm* newcomm),
                         group, stringtag, info, errhandler)
#endif
// NOLINTEND(bugprone-macro-parentheses, readability-inconsistent-declaration-parameter-name)
