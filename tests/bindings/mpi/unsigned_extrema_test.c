/* One of 2 ranks, with RANKSCAN_MPI_EXECUTE=auto. Forwarded calls compare unsigned values as unsigned. */
#define _GNU_SOURCE
#include <string.h>

#include "mpi_checks.h"

/* All bytes of rank 0's values are 1, and those of rank 1 are 0xf0. */
static void test_datatype(MPI_Datatype datatype, int rank) {
  int byte_count = 0;
  MPI_Type_size(datatype, &byte_count);
  for (int is_maximum = 0; is_maximum < 2; ++is_maximum) {
    uint64_t input[2];
    uint64_t results[2] = {0, 0};
    uint64_t expected = 0;
    memset(input, rank == 0 ? 1 : 0xf0, sizeof(input));
    memset(&expected, is_maximum ? 0xf0 : 1, byte_count);
    MPI_Op operation = is_maximum ? MPI_MAX : MPI_MIN;
    MPI_Allreduce(input, &results[0], 1, datatype, operation, MPI_COMM_WORLD);
    MPI_Reduce_scatter_block(input, &results[1], 1, datatype, operation, MPI_COMM_WORLD);
    CHECK(results[0] == expected && results[1] == expected);
    check_call_counts(0, 2);
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Datatype datatypes[] = {MPI_UNSIGNED_CHAR, MPI_UNSIGNED_SHORT,     MPI_UNSIGNED,
                              MPI_UNSIGNED_LONG, MPI_UNSIGNED_LONG_LONG, MPI_UINT8_T,
                              MPI_UINT16_T,      MPI_UINT32_T,           MPI_UINT64_T};
  for (size_t index = 0; index < sizeof(datatypes) / sizeof(MPI_Datatype); ++index)
    test_datatype(datatypes[index], rank);
  return MPI_Finalize();
}
