/* One rank of a job under `ulimit -v`. It reduces on more communicators than fit, and then maps the percentage of the
   limit that its argument gives. See journal/bugs/mpi/mpi-attachments-exhausted-address-space.md. */
#define _GNU_SOURCE
#include <sys/mman.h>
#include <sys/resource.h>

#include "mpi_checks.h"

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int index = 0; index < 8; ++index) {
    MPI_Comm duplicate;
    MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
    int sum = 1;
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, duplicate);
    CHECK(sum == 2);
    check_call_counts(1, 0);
  }
  struct rlimit limit;
  CHECK(getrlimit(RLIMIT_AS, &limit) == 0);
  const size_t byte_count = limit.rlim_cur / 100 * strtoul(argv[1], NULL, 10);
  const void* memory = mmap(NULL, byte_count, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  puts(memory == MAP_FAILED ? "the program lacks address space" : "the program has its address space");
  return MPI_Finalize();
}
