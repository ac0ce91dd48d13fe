/* The C functions of fortran_test.F90. */
#define _GNU_SOURCE
#include "mpi_checks.h"

void check_executed_count(int expected_count) { check_call_counts(expected_count, 0); }

static void apply_compose(void* lower_operand, void* upper_operand, int* count, MPI_Datatype* datatype) {
  CHECK(*count == 2 && *datatype == MPI_INTEGER);
  const int* lower = lower_operand;
  int* upper = upper_operand;
  upper[1] += upper[0] * lower[1];
  upper[0] *= lower[0];
}

void run_calls_in_c(int* digit_map, int* total) {
  MPI_Op compose;
  MPI_Op_create(apply_compose, 0, &compose);
  MPI_Scan(MPI_IN_PLACE, digit_map, 2, MPI_INTEGER, compose, MPI_COMM_WORLD);
  MPI_Op_free(&compose);
  MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
}
