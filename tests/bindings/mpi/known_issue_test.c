/* Expected to fail: the first call on a derived communicator has no timeout. See journal/mpi-unattached-calls.md.
   One rank of at least 2, with RANKSCAN_TIMEOUT=1s. The argument is `blocking` or `nonblocking`. */
#define _GNU_SOURCE
#include <string.h>
#include <unistd.h>

#include "mpi_checks.h"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm duplicate;
  MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
  MPI_Comm_rank(duplicate, &rank);
  MPI_Comm_set_errhandler(duplicate, MPI_ERRORS_RETURN);
  if (rank == 0) sleep(2);
  int sum = 1;
  int code = MPI_SUCCESS;
  if (strcmp(argv[1], "blocking") == 0) {
    code = MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, duplicate);
  } else {
    MPI_Request request;
    MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, duplicate, &request);
    code = MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  if (code == MPI_SUCCESS) puts("expected failure: the call did not time out");
  MPI_Comm_free(&duplicate);
  return MPI_Finalize();
}
