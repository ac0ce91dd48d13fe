/* One rank of the tests that are expected to fail. It runs with at least 2 ranks. The argument is one of:
   blocking, nonblocking  With RANKSCAN_TIMEOUT=1s, the first call on a derived communicator has no timeout. See
                          journal/mpi-unattached-calls.md.
   capacity               The calls of the 65th communicator are forwarded. See the same file.
   postponed              A reduction in a postponed delete callback crashes. See journal/mpi-delete-callback.md. */
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <unistd.h>

#include "mpi_checks.h"

static void report_crash(int signal_number) {
  (void)signal_number;
  static const char text[] = "expected failure: SIGSEGV in the callback\n";
  _exit(write(STDOUT_FILENO, text, sizeof(text) - 1) < 0);
}

static int reduce_in_callback(MPI_Comm communicator, int key, void* value, void* context) {
  (void)key, (void)value, (void)context;
  int sum = 1;
  signal(SIGSEGV, report_crash);
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, communicator);
  signal(SIGSEGV, SIG_DFL);
  return MPI_SUCCESS;
}

/* MPICH runs the callback when the communicator's last request is freed. */
static void free_communicators_before_their_requests(void) {
  int key = MPI_KEYVAL_INVALID;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, reduce_in_callback, &key, NULL);
  for (int index = 0; index < 80; ++index) {
    MPI_Comm communicator;
    MPI_Request request;
    int sum = 1;
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    MPI_Comm_set_attr(communicator, key, NULL);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, communicator);
    MPI_Recv_init(&sum, 1, MPI_INT, 0, 0, communicator, &request);
    MPI_Comm_free(&communicator);
    MPI_Request_free(&request);
  }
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

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (strcmp(argv[1], "postponed") == 0) {
    free_communicators_before_their_requests();
    return MPI_Finalize();
  }
  if (strcmp(argv[1], "capacity") == 0) {
    reduce_on_many_communicators();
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
