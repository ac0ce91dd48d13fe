/* One rank of a job under `ulimit -v`. MPI_Init must map no spare attachment. */
#define _GNU_SOURCE
#include "mpi_checks.h"

static long read_mapped_page_count(void) {
  char line[256];
  FILE* file = fopen("/proc/self/statm", "r");
  CHECK(file != NULL && fgets(line, sizeof(line), file) != NULL);
  fclose(file);
  return strtol(line, NULL, 10);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const long initial_page_count = read_mapped_page_count();
  MPI_Comm duplicate;
  MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
  int sum = 1;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, duplicate);
  check_call_counts(1, 0);
  /* The new attachment is as large as that of MPI_COMM_WORLD, so it is a large part of all mappings. */
  CHECK(read_mapped_page_count() > initial_page_count + initial_page_count / 4);
  MPI_Comm_free(&duplicate);
  return MPI_Finalize();
}
