/* One of 2 ranks on 2 hosts. Rank 1 kills its agent, so the calls of a new communicator must fail on both. With the
   argument `pause`, it stops the agent for longer than MPI_Init would wait, and the call must be executed. With
   `late` and RANKSCAN_TIMEOUT=1s, a call on MPI_COMM_WORLD times out first, and the calls must succeed. */
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "mpi_checks.h"

static pid_t find_only_child(void) {
  char path[64];
  snprintf(path, sizeof(path), "/proc/self/task/%d/children", getpid());
  FILE* children = fopen(path, "r");
  char process[16] = "";
  CHECK(children != NULL && fgets(process, sizeof(process), children) != NULL && fclose(children) == 0);
  const pid_t child = (pid_t)strtol(process, NULL, 10);
  CHECK(child > 1);
  return child;
}

static pid_t agent;

static void resume_agent(int signal_number) {
  (void)signal_number;
  kill(agent, SIGCONT);
}

int main(int argc, char** argv) {
  CHECK(prctl(PR_SET_CHILD_SUBREAPER, 1) == 0); /* The agent then becomes a child of the rank that starts it. */
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm reversed;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &reversed);
  MPI_Comm_set_errhandler(reversed, MPI_ERRORS_RETURN);
  const int is_pause = argc > 1 && strcmp(argv[1], "pause") == 0;
  const int is_late = argc > 1 && !is_pause;
  if (rank == 1) agent = find_only_child();
  if (is_late) {
    int sum = 1;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (rank == 1) sleep(3);
    CHECK(MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD) != MPI_SUCCESS);
    check_call_counts(1, 0);
    MPI_Barrier(reversed);
  } else if (rank == 1 && is_pause) {
    CHECK(signal(SIGALRM, resume_agent) != SIG_ERR && kill(agent, SIGSTOP) == 0);
    alarm(7);
  } else if (rank == 1) {
    CHECK(kill(agent, SIGKILL) == 0 && waitpid(agent, NULL, 0) == agent);
  }
  for (int call = 0; call < 2; ++call) {
    int sum = rank + 1;
    const int code = MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, reversed);
    CHECK(is_pause || is_late ? code == MPI_SUCCESS && sum == 3 : code != MPI_SUCCESS && sum == rank + 1);
    char text[MPI_MAX_ERROR_STRING];
    int length = 0;
    MPI_Error_string(code, text, &length);
    puts(text);
  }
  check_call_counts(2, 0);
  return MPI_Finalize();
}
