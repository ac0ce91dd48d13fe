/* One rank of the test that the first call on a derived communicator has a timeout. It runs with RANKSCAN_TIMEOUT=2s
   and at least 3 ranks. */
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <unistd.h>

#include "mpi_checks.h"

static int rank;
static int size;

static void check_timeout_text(int code) {
  char text[MPI_MAX_ERROR_STRING];
  int length = 0;
  CHECK(code != MPI_SUCCESS);
  MPI_Error_string(code, text, &length);
  CHECK(strstr(text, "timeout") != NULL);
}

static void check_blocking_timeout(MPI_Comm communicator) {
  int sum = 1;
  const int code = MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, communicator);
  check_timeout_text(code);
  CHECK(code == handled_code && sum == 1);
}

static void check_nonblocking_timeout(MPI_Comm communicator) {
  int sum = 1;
  MPI_Request request;
  MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, communicator, &request);
  MPI_Status status;
  CHECK(MPI_Waitall(1, &request, &status) != MPI_SUCCESS && sum == 1);
#ifdef OPEN_MPI /* MPICH replaces the error code of a generalized request with its own. */
  check_timeout_text(status.MPI_ERROR);
#endif
}

/* The members have another order than any unused attachment. */
static MPI_Comm create_unattached_communicator(void) {
  MPI_Comm communicator;
  MPI_Errhandler handler;
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &communicator);
  MPI_Comm_create_errhandler(handle_error, &handler);
  MPI_Comm_set_errhandler(communicator, handler);
  MPI_Errhandler_free(&handler);
  return communicator;
}

static void pause_process(int signal_number) {
  (void)signal_number;
  sleep(3);
}

/* Rank 0 pauses while it waits for the attachment, and the others arrive during that pause. */
static void fail_first_call_by_pause(void) {
  MPI_Comm communicator = create_unattached_communicator();
  if (rank == 0) {
    CHECK(signal(SIGALRM, pause_process) != SIG_ERR);
    ualarm(100000, 0);
  } else {
    usleep(300000);
  }
  check_blocking_timeout(communicator);
  MPI_Barrier(MPI_COMM_WORLD);
}

/* The late rank makes its call only after rank 1 has returned from its own. */
static MPI_Comm fail_first_call(int late_rank, void (*check_first_call)(MPI_Comm)) {
  MPI_Comm communicator = create_unattached_communicator();
  MPI_Request request;
  if (rank == late_rank) MPI_Recv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  check_first_call(communicator);
  if (rank == 1) MPI_Send(NULL, 0, MPI_INT, late_rank, 0, MPI_COMM_WORLD);
  check_blocking_timeout(communicator);
  check_nonblocking_timeout(communicator);
  /* MPI's own collectives still work. */
  int value = rank + 7;
  MPI_Ibcast(&value, 1, MPI_INT, size - 1, communicator, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(value == 7);
  return communicator;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Comm communicator = fail_first_call(0, check_blocking_timeout);
  MPI_Comm_free(&communicator);
  fail_first_call(size - 1, check_blocking_timeout);
  fail_first_call(0, check_nonblocking_timeout);
  fail_first_call_by_pause();
  check_call_counts(10, 0);
  return MPI_Finalize();
}
