/* One rank of a job whose data ports are blocked. Rank 0 leaves each exchange of MPI_Init late, so another rank's
   connect timeout expires before its own. */
#define _GNU_SOURCE
#include <unistd.h>

#include "mpi_checks.h"

int PMPI_Allgatherv(const void* sendbuf, int sendcount, MPI_Datatype sendtype, void* recvbuf, const int recvcounts[],
                    const int displs[], MPI_Datatype recvtype, MPI_Comm comm) {
  __typeof__(&PMPI_Allgatherv) mpi_function = dlsym(RTLD_NEXT, "PMPI_Allgatherv");
  const int code = mpi_function(sendbuf, sendcount, sendtype, recvbuf, recvcounts, displs, recvtype, comm);
  int rank = 0;
  PMPI_Comm_rank(comm, &rank);
  if (rank == 0) sleep(1);
  return code;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  return MPI_Finalize();
}
