/* mpirun -n 4 env LD_PRELOAD=librankscan_mpi.so RANKSCAN_MPI_REPORT=1 example_mpi_offsets
 * An MPI program that does not mention rankscan. Preloading or linking the library replaces its MPI_Exscan. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const long record_count = 10L * (rank + 1);
  long offset = 0;
  MPI_Exscan(&record_count, &offset, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  printf("rank %d: offset %ld\n", rank, offset);
  return MPI_Finalize();
}
