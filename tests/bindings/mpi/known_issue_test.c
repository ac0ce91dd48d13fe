/* One rank of the tests that are expected to fail. It runs with 2 ranks. The argument is one of:
   blocking, nonblocking  With RANKSCAN_TIMEOUT=1s, the first call on a derived communicator has no timeout. See
                          journal/mpi-unattached-calls.md.
   capacity               The calls of the 65th communicator are forwarded. See the same file.
   unsupported            A reduce-scatter is forwarded. See journal/promise-limits.md. */
#define _GNU_SOURCE
#include <string.h>
#include <unistd.h>

#include "mpi_checks.h"

static void reduce_on_many_communicators(void) {
  enum { kCommunicatorCount = 65 };
  for (int index = 0; index < kCommunicatorCount; ++index) {
    MPI_Comm communicator;
    int sum = 1;
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, communicator);
  }
  check_call_counts(kCommunicatorCount - 1, 1);
  puts("expected failure: a call was forwarded");
}

static void reduce_and_scatter(void) {
  const int inputs[2] = {1, 1};
  int sum = 0;
  MPI_Reduce_scatter_block(inputs, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  CHECK(sum == 2);
  check_call_counts(0, 1);
  puts("expected failure: a call was forwarded");
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (strcmp(argv[1], "capacity") == 0) {
    reduce_on_many_communicators();
    return MPI_Finalize();
  }
  if (strcmp(argv[1], "unsupported") == 0) {
    reduce_and_scatter();
    return MPI_Finalize();
  }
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
