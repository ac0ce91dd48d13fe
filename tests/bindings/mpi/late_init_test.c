/* One of two ranks. Rank 1 leaves the last exchange before the connect of MPI_Init only after rank 0 has timed out. */
#define _GNU_SOURCE
#include "mpi_checks.h"

static int exchange_count = 0;

static void synchronize_after_last_exchange(MPI_Comm comm, int selected_rank) {
  int rank = 0;
  PMPI_Comm_rank(comm, &rank);
  if (exchange_count == 2 && rank == selected_rank) PMPI_Barrier(comm);
}

int PMPI_Allgatherv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, const int recvcounts[],
                    const int displs[], MPI_Datatype recvtype, MPI_Comm comm) {
  __typeof__(&PMPI_Allgatherv) mpi_function = dlsym(RTLD_NEXT, "PMPI_Allgatherv");
  const int code = mpi_function(sendbuf, sendcount, sendtype, recvbuf, recvcounts, displs, recvtype, comm);
  ++exchange_count;
  synchronize_after_last_exchange(comm, 1);
  return code;
}

/* After the exchanges, the ranks agree on the outcome with this call. */
int PMPI_Allgather(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, int recvcount,
                   MPI_Datatype recvtype, MPI_Comm comm) {
  __typeof__(&PMPI_Allgather) mpi_function = dlsym(RTLD_NEXT, "PMPI_Allgather");
  synchronize_after_last_exchange(comm, 0);
  return mpi_function(sendbuf, sendcount, sendtype, recvbuf, recvcount, recvtype, comm);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  return MPI_Finalize();
}
