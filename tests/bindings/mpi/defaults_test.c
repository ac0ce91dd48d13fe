/* One rank of the test of RANKSCAN_MPI_EXECUTE=auto, and of the binding of ranks. It runs with 3 ranks. */
#define _GNU_SOURCE
#include <sched.h>

#include "mpi_checks.h"

#if MPI_VERSION < 4 && OMPI_MAJOR_VERSION < 5
#include <mpi-ext.h>
#define MPI_Allreduce_init MPIX_Allreduce_init
#endif

enum { kLongCount = 16384 };

static int rank;
static int size;

static void check_real_sum(int count, MPI_Comm communicator) {
  static double values[kLongCount];
  for (int index = 0; index < count; ++index) values[index] = index + 1;
  MPI_Allreduce(MPI_IN_PLACE, values, count, MPI_DOUBLE, MPI_SUM, communicator);
  for (int index = 0; index < count; ++index) CHECK(values[index] == size * (index + 1));
}

static void test_route_of_a_rounding_operator_depends_only_on_the_length(void) {
  enum { kCallCount = 18 };
  for (int index = 0; index < kCallCount; ++index) check_real_sum(kLongCount, MPI_COMM_WORLD);
  check_call_counts(kCallCount, 0);
  for (int index = 0; index < kCallCount; ++index) {
    double value = 1;
    MPI_Scan(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    CHECK(value == rank + 1);
  }
  check_call_counts(0, kCallCount);
}

/* The second communicator reuses the handle of the first, and must not inherit its state. */
static void test_equal_calls_on_a_new_communicator_take_equal_routes(void) {
  for (int iteration = 0; iteration < 2; ++iteration) {
    MPI_Comm communicator;
    MPI_Comm_split(MPI_COMM_WORLD, 0, iteration == 0 ? -rank : rank, &communicator);
    for (int index = 0; index < 2; ++index) {
      check_real_sum(1, communicator);
      check_call_counts(0, 1);
      check_real_sum(100, communicator);
      check_real_sum(kLongCount, communicator);
      check_call_counts(2, 0);
    }
    MPI_Comm_free(&communicator);
  }
}

static void test_unsupported_functions_are_counted(void) {
  const int inputs[] = {1, 2, 3};
  int output = 0;
  MPI_Request request;
  MPI_Reduce_scatter_block(inputs, &output, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  CHECK(output == size * (rank + 1));
  MPI_Ireduce_scatter(inputs, &output, (int[]){1, 1, 1}, MPI_INT, MPI_MAX, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(output == rank + 1);
  MPI_Allreduce_init(inputs, &output, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
  MPI_Start(&request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Startall(1, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Request_free(&request);
  CHECK(output == size);
  check_call_counts(0, 4);
}

int main(int argc, char** argv) {
  /* The ranks outnumber their cores, in which case the native API binds each to one. */
  cpu_set_t initial_cores;
  cpu_set_t cores;
  CHECK(sched_getaffinity(0, sizeof(initial_cores), &initial_cores) == 0);
  for (int core = 0; CPU_COUNT(&initial_cores) > 2; ++core) CPU_CLR(core, &initial_cores);
  CHECK(sched_setaffinity(0, sizeof(initial_cores), &initial_cores) == 0);
  MPI_Init(&argc, &argv);
  CHECK(sched_getaffinity(0, sizeof(cores), &cores) == 0 && CPU_EQUAL(&cores, &initial_cores));
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  test_route_of_a_rounding_operator_depends_only_on_the_length();
  test_equal_calls_on_a_new_communicator_take_equal_routes();
  test_unsupported_functions_are_counted();
  return MPI_Finalize();
}
