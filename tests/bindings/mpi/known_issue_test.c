/* One rank of the tests that are expected to fail. It runs with 2 ranks. The argument is one of:
   nonblocking            With RANKSCAN_TIMEOUT=2s, the first call on a derived communicator has no timeout if it is
                          nonblocking. See journal/mpi-unattached-calls.md.
   paused                 Nor has a blocking one while a rank is paused in the attachment. See the same file.
   capacity               The calls of the 65th communicator are forwarded. See the same file.
   unsupported            A reduce-scatter is forwarded. See journal/promise-limits.md. */
#define _GNU_SOURCE
#include <string.h>
#include <unistd.h>

#include "mpi_checks.h"

enum { kDelaySeconds = 3 };

static int must_pause = 0;

/* The library's first blocking all-reduce on a communicator follows the arrival of all ranks. */
int PMPI_Allreduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm) {
  __typeof__(&PMPI_Allreduce) mpi_function = dlsym(RTLD_NEXT, "PMPI_Allreduce");
  if (must_pause) sleep(kDelaySeconds);
  must_pause = 0;
  return mpi_function(sendbuf, recvbuf, count, datatype, op, comm);
}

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
  int sum = 1;
  int code = MPI_SUCCESS;
  if (strcmp(argv[1], "paused") == 0) {
    must_pause = rank == 0;
    code = MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, duplicate);
    CHECK(!must_pause);
  } else {
    if (rank == 0) sleep(kDelaySeconds);
    MPI_Request request;
    MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, duplicate, &request);
    code = MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  if (code == MPI_SUCCESS) puts("expected failure: the call did not time out");
  MPI_Comm_free(&duplicate);
  return MPI_Finalize();
}
