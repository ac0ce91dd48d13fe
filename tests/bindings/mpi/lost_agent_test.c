/* One of 2 ranks on 2 hosts. Rank 1 kills its agent, so both must forward the calls of a new communicator. */
#define _GNU_SOURCE
#include <signal.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "mpi_checks.h"

static void kill_only_child(void) {
  char path[64];
  snprintf(path, sizeof(path), "/proc/self/task/%d/children", getpid());
  FILE* children = fopen(path, "r");
  char process[16] = "";
  CHECK(children != NULL && fgets(process, sizeof(process), children) != NULL && fclose(children) == 0);
  const pid_t child = (pid_t)strtol(process, NULL, 10);
  CHECK(child > 1 && kill(child, SIGKILL) == 0 && waitpid(child, NULL, 0) == child);
}

int main(int argc, char** argv) {
  CHECK(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0); /* The agent then becomes a child of the rank that starts it. */
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm reversed;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &reversed);
  if (rank == 1) kill_only_child();
  MPI_Allreduce(MPI_IN_PLACE, &rank, 1, MPI_INT, MPI_SUM, reversed);
  CHECK(rank == 1);
  check_call_counts(0, 1);
  return MPI_Finalize();
}
