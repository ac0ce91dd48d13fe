/* mpirun -n P [env LD_PRELOAD=librankscan_mpi.so] time_mpi CALL:OPERATOR:COUNT:ITERATIONS...
 * The loop of time_cpp.cpp as a plain MPI program, once for each argument.
 * CALL is exscan, scan, reduce or allreduce; iexscan or iallreduce, with MPI_Wait; step: MPI_Exscan and MPI_Allreduce,
 * so that scans cannot overlap; or dup: MPI_Comm_dup, MPI_Allreduce and MPI_Comm_free.
 * OPERATOR is sum (MPI_SUM on integers), real (MPI_SUM on doubles) or user (an integer sum as a non-commutative
 * MPI_Op). */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kExscan, kScan, kReduce, kAllreduce, kIexscan, kIallreduce, kStep, kDup, kCallCount };
static const char* const kCallNames[kCallCount] = {"exscan",  "scan",       "reduce", "allreduce",
                                                   "iexscan", "iallreduce", "step",   "dup"};

static int rank;
static int size;
static MPI_Datatype element_type;

static void abort_with_error(const char* argument, const char* message) {
  fprintf(stderr, "%s: %s\n", argument, message);
  MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
}

static void add_vectors(void* lower, void* upper, int* count, MPI_Datatype* datatype) {
  (void)datatype;
  const int element_count = *count;
  for (int index = 0; index < element_count; ++index) ((uint64_t*)upper)[index] += ((const uint64_t*)lower)[index];
}

static uint64_t encode_element(uint64_t value) {
  const double real_value = (double)value;
  if (element_type == MPI_DOUBLE) memcpy(&value, &real_value, sizeof(value));
  return value;
}

/* Returns the number of ranks whose inputs the output combines. */
static int run_call(int call, const uint64_t* input, uint64_t* output, int count, MPI_Op operation) {
  MPI_Comm communicator = MPI_COMM_WORLD;
  MPI_Request request;
  switch (call) {
    case kIexscan:
      MPI_Iexscan(input, output, count, element_type, operation, communicator, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      return rank;
    case kIallreduce:
      MPI_Iallreduce(input, output, count, element_type, operation, communicator, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      return size;
    case kExscan:
      MPI_Exscan(input, output, count, element_type, operation, communicator);
      return rank;
    case kScan:
      MPI_Scan(input, output, count, element_type, operation, communicator);
      return rank + 1;
    case kReduce:
      MPI_Reduce(input, output, count, element_type, operation, 0, communicator);
      return rank == 0 ? size : 0;
    default:
      if (call == kStep) MPI_Exscan(input, output, count, element_type, operation, communicator);
      if (call == kDup) MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
      MPI_Allreduce(input, output, count, element_type, operation, communicator);
      if (call == kDup) MPI_Comm_free(&communicator);
      return size;
  }
}

static double time_calls(const char* argument, int call, MPI_Op operation, int count, int iteration_count) {
  uint64_t* input = calloc(count, sizeof(uint64_t));
  uint64_t* output = calloc(count, sizeof(uint64_t));
  for (int index = 0; index < count; ++index) input[index] = encode_element(1);
  double mean_us = 0;
  uint64_t expected = 0;
  for (int pass = 0; pass < 2; ++pass) {
    MPI_Barrier(MPI_COMM_WORLD);
    const double start_seconds = MPI_Wtime();
    for (int iteration = 0; iteration < iteration_count; ++iteration) {
      expected = run_call(call, input, output, count, operation);
    }
    mean_us = (MPI_Wtime() - start_seconds) * 1e6 / iteration_count;
  }
  for (int index = 0; index < count && expected != 0; ++index) {
    if (output[index] != encode_element(expected)) abort_with_error(argument, "wrong result");
  }
  free(output);
  free(input);
  MPI_Allreduce(MPI_IN_PLACE, &mean_us, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return mean_us;
}

static void run_measurement(const char* argument, MPI_Op user_sum) {
  char call_name[16] = "";
  char operator_name[16] = "";
  int count = 0;
  int iteration_count = 0;
  sscanf(argument, "%15[a-z]:%15[a-z]:%d:%d", call_name, operator_name, &count, &iteration_count);
  int call = 0;
  while (call < kCallCount && strcmp(call_name, kCallNames[call]) != 0) ++call;
  const int is_user_operator = strcmp(operator_name, "user") == 0;
  element_type = strcmp(operator_name, "real") == 0 ? MPI_DOUBLE : MPI_UINT64_T;
  if (call == kCallCount || count <= 0 || iteration_count <= 0 ||
      !(is_user_operator || element_type == MPI_DOUBLE || strcmp(operator_name, "sum") == 0)) {
    abort_with_error(argument, "expected CALL:OPERATOR:COUNT:ITERATIONS");
  }
  const double mean_us = time_calls(argument, call, is_user_operator ? user_sum : MPI_SUM, count, iteration_count);
  if (rank == 0) printf("%s %g\n", argument, mean_us);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Op user_sum;
  MPI_Op_create(add_vectors, 0, &user_sum);
  for (int index = 1; index < argc; ++index) run_measurement(argv[index], user_sum);
  MPI_Op_free(&user_sum);
  return MPI_Finalize();
}
