/* One of 2 ranks under `ulimit -v`. It frees and creates communicators after their attachments have reached half of the
   limit. */
#define _GNU_SOURCE
#include <string.h>

#include "mpi_checks.h"

enum { kCommunicatorCount = 16 };

static int count_attachments(void) {
  char line[512];
  unsigned long previous_inode = 0;
  int attachment_count = 0;
  FILE* mappings = fopen("/proc/self/maps", "r");
  CHECK(mappings != NULL);
  while (fgets(line, sizeof(line), mappings) != NULL) {
    if (strstr(line, "/memfd:rankscan (deleted)") == NULL) continue;
    const unsigned long inode = strtoul(strchr(strchr(line, ':'), ' '), NULL, 10);
    attachment_count += inode != previous_inode;
    previous_inode = inode;
  }
  fclose(mappings);
  return attachment_count;
}

/* `key` orders the ranks. */
static MPI_Comm split_and_reduce(int key) {
  MPI_Comm communicator;
  MPI_Comm_split(MPI_COMM_WORLD, 0, key, &communicator);
  for (int call = 1; call <= 2; ++call) {
    int sum = call;
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, communicator);
    CHECK(sum == 2 * call);
  }
  check_call_counts(2, 0);
  return communicator;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const int initial_count = count_attachments();
  int first_count = 0;
  /* A free attachment is reused only for the same order of the ranks, so each order must replace the other's. */
  for (int round = 0; round < 3; ++round) {
    MPI_Comm communicators[kCommunicatorCount];
    for (int index = 0; index < kCommunicatorCount; ++index) {
      communicators[index] = split_and_reduce(round % 2 ? -rank : rank);
    }
    const int count = count_attachments();
    if (round == 0) first_count = count;
    CHECK(count == first_count && count > initial_count && count < initial_count + kCommunicatorCount);
    for (int index = 0; index < kCommunicatorCount; ++index) MPI_Comm_free(&communicators[index]);
  }
  return MPI_Finalize();
}
