/* One of 2 ranks, with a timeout of 5 s. A nonblocking call's timeout starts only when the program waits for it. */
#define _GNU_SOURCE
#include <unistd.h>

#include "mpi_checks.h"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm communicators[2] = {MPI_COMM_WORLD, MPI_COMM_NULL};
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &communicators[1]); /* It has no attachment yet. */
  int sums[2] = {1, 1};
  MPI_Request requests[2];
  if (rank == 1) sleep(6); /* The program's computation, which exceeds the timeout. */
  for (int index = 0; index < 2; ++index)
    MPI_Iallreduce(MPI_IN_PLACE, &sums[index], 1, MPI_INT, MPI_SUM, communicators[index], &requests[index]);
  /* Rank 0 meanwhile waits for another request. */
  MPI_Request barrier;
  MPI_Ibarrier(MPI_COMM_WORLD, &barrier);
  MPI_Wait(&barrier, MPI_STATUS_IGNORE);
  MPI_Status statuses[2];
  CHECK(MPI_Waitall(2, requests, statuses) == MPI_SUCCESS && sums[0] == 2 && sums[1] == 2);
  check_call_counts(2, 0);
  return MPI_Finalize();
}
