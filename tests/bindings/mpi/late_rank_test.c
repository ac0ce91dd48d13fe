/* One rank of the test that the first call on a derived communicator has a timeout. It runs with RANKSCAN_TIMEOUT=2s
   and at least 3 ranks. */
#define _GNU_SOURCE
#include <string.h>

#include "mpi_checks.h"

static int rank;
static int size;

static void check_timeout(int code) {
  char text[MPI_MAX_ERROR_STRING];
  int length = 0;
  CHECK(code != MPI_SUCCESS && code == handled_code);
  MPI_Error_string(code, text, &length);
  CHECK(strstr(text, "timeout") != NULL);
}

/* The late rank makes its call only after rank 1 has returned from its own. */
static MPI_Comm fail_first_call(int late_rank) {
  MPI_Comm communicator;
  MPI_Errhandler handler;
  MPI_Request request;
  int sum = 1;
  MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  MPI_Comm_create_errhandler(handle_error, &handler);
  MPI_Comm_set_errhandler(communicator, handler);
  MPI_Errhandler_free(&handler);
  if (rank == late_rank) MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  check_timeout(MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, communicator));
  if (rank == 1) MPI_Send(NULL, 0, MPI_INT, late_rank, 0, MPI_COMM_WORLD);
  check_timeout(MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, communicator));
  check_timeout(MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, communicator, &request));
  CHECK(sum == 1);
  /* The library's pending collectives must not match the program's. */
  int value = rank + 7;
  MPI_Ibcast(&value, 1, MPI_INT, 0, communicator, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(value == 7);
  return communicator;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm communicator = fail_first_call(0);
  MPI_Comm_free(&communicator);
  fail_first_call(size - 1);
  check_call_counts(6, 0);
  return MPI_Finalize();
}
