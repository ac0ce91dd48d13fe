/* One of 2 ranks. While rank 0 waits in an executed call, it must poll MPI far more often than once a millisecond. The
 * test looks for one burst of polls and not at their mean rate, so other load on the machine does not fail it. */
#define _GNU_SOURCE
#include "mpi_checks.h"

enum { kBurstProbeCount = 12, kTimeoutSeconds = 20 };

static int is_waiting;
static int has_seen_burst;
static double deadline;

/* The library polls through this definition. */
__attribute__((visibility("default"))) int PMPI_Iprobe(int source, int tag, MPI_Comm comm, int* flag,
                                                       MPI_Status* status) {
  static unsigned probe_count;
  static double burst_start_time = -1;
  __typeof__(PMPI_Iprobe)* mpi_function = dlsym(RTLD_NEXT, "PMPI_Iprobe");
  if (is_waiting && probe_count++ % kBurstProbeCount == 0) {
    const double now = MPI_Wtime();
    has_seen_burst = now - burst_start_time < 1e-3;
    burst_start_time = now;
    is_waiting = !has_seen_burst && now < deadline;
    if (!is_waiting) MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
  }
  return mpi_function(source, tag, comm, flag, status);
}

int main(int argc, char** argv) {
  int rank = 0;
  int value = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  deadline = MPI_Wtime() + kTimeoutSeconds;
  is_waiting = rank == 0;
  if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  CHECK(value == 2 && (rank == 1 || has_seen_burst));
  check_call_counts(1, 0);
  return MPI_Finalize();
}
