/* One rank of the interposition test: an MPI program that is linked to MPI alone, and run with at least 4 ranks and
 * the library preloaded. Every case checks both its results and how many calls the library executed. */
#define _GNU_SOURCE
#include <complex.h>
#include <mpi.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>

#include "c/digit_map.h"
#include "mpi_checks.h"

enum { kCount = 3, kCollectiveCount = 4 };

static const DigitMap kUntouched = {77, 77};
static int world_rank;
static int world_size;
static MPI_Datatype map_type;
static MPI_Datatype swapped_type; /* The same signature without a gap, but `offset` is stored first. */
static MPI_Datatype strided_type; /* The same signature, with a gap of one map after each. */
static MPI_Op compose;

static DigitMap swap_fields(DigitMap map) { return (DigitMap){map.offset, map.scale}; }

static DigitMap load_map(const DigitMap* maps, int index, MPI_Datatype type) {
  return type == swapped_type ? swap_fields(maps[index]) : maps[type == strided_type ? 2 * index : index];
}

static void store_map(DigitMap* maps, int index, MPI_Datatype type, DigitMap map) {
  maps[type == strided_type ? 2 * index : index] = type == swapped_type ? swap_fields(map) : map;
}

static void apply_compose(void* lower, void* upper, int* count, MPI_Datatype* type) {
  for (int index = 0; index < (*type == MPI_UINT64_T ? *count / 2 : *count); ++index) {
    store_map(upper, index, *type, compose_maps(load_map(lower, index, *type), load_map(upper, index, *type)));
  }
}

static void create_types(void) {
  MPI_Type_contiguous(2, MPI_UINT64_T, &map_type);
  MPI_Type_create_indexed_block(2, 1, (int[]){1, 0}, MPI_UINT64_T, &swapped_type);
  MPI_Type_create_resized(map_type, 0, 2 * sizeof(DigitMap), &strided_type);
  MPI_Type_commit(&map_type);
  MPI_Type_commit(&swapped_type);
  MPI_Type_commit(&strided_type);
  MPI_Op_create(apply_compose, 0, &compose);
}

/* Runs collective number `collective`. Returns how many ranks' inputs this rank's output combines, or 0 for none. */
static int run_collective(int collective, int is_in_place, DigitMap* input, DigitMap* output, int count,
                          MPI_Datatype type, MPI_Comm communicator) {
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(communicator, &rank);
  MPI_Comm_size(communicator, &size);
  const void* source = is_in_place ? MPI_IN_PLACE : input;
  switch (collective) {
    case 0:
      MPI_Exscan(source, output, count, type, compose, communicator);
      return rank;
    case 1:
      MPI_Scan(source, output, count, type, compose, communicator);
      return rank + 1;
    case 2:
      MPI_Reduce(rank == 1 ? source : input, rank == 1 ? output : NULL, count, type, compose, 1, communicator);
      return rank == 1 ? size : 0;
    default:
      MPI_Allreduce(source, output, count, type, compose, communicator);
      return size;
  }
}

/* Makes kCollectiveCount calls. Comparing whole buffers also shows that gaps and absent outputs are untouched. */
static void check_collectives(MPI_Comm communicator, MPI_Datatype type, int is_in_place) {
  int rank = 0;
  MPI_Comm_rank(communicator, &rank);
  for (int collective = 0; collective < kCollectiveCount; ++collective) {
    DigitMap input[2 * kCount];
    DigitMap output[2 * kCount];
    DigitMap expected[2 * kCount];
    for (int index = 0; index < 2 * kCount; ++index) input[index] = output[index] = kUntouched;
    for (int index = 0; index < kCount; ++index) store_map(input, index, type, make_input(rank, index));
    if (is_in_place) memcpy(output, input, sizeof(output));
    memcpy(expected, output, sizeof(output));
    const int count = type == MPI_UINT64_T ? 2 * kCount : kCount;
    const int rank_count = run_collective(collective, is_in_place, input, output, count, type, communicator);
    for (int index = 0; index < kCount && rank_count > 0; ++index) {
      store_map(expected, index, type, fold_inputs(rank_count, index));
    }
    CHECK(memcmp(output, expected, sizeof(output)) == 0);
  }
}

static void test_user_operator_keeps_rank_order_in_any_layout(void) {
  const MPI_Datatype types[] = {map_type, swapped_type, strided_type, MPI_UINT64_T};
  for (size_t index = 0; index < COUNT_OF(types); ++index) {
    check_collectives(MPI_COMM_WORLD, types[index], 0);
    check_collectives(MPI_COMM_WORLD, types[index], 1);
    check_collectives(MPI_COMM_WORLD, types[(index + world_rank) % COUNT_OF(types)], 0);
    check_call_counts(3 * kCollectiveCount, 0);
  }
}

static void test_predefined_operators_equal_those_of_mpi(void) {
  const MPI_Op operators[] = {MPI_SUM, MPI_PROD, MPI_MIN,  MPI_MAX, MPI_LAND,
                              MPI_LOR, MPI_LXOR, MPI_BAND, MPI_BOR, MPI_BXOR};
  const long input[] = {world_rank, 3 - 5 * world_rank, 6};
  for (size_t index = 0; index < COUNT_OF(operators); ++index) {
    long actual[kCount];
    long expected[kCount];
    MPI_Allreduce(input, actual, kCount, world_rank % 2 ? MPI_LONG : MPI_INT64_T, operators[index], MPI_COMM_WORLD);
    PMPI_Allreduce(input, expected, kCount, MPI_LONG, operators[index], MPI_COMM_WORLD);
    CHECK(memcmp(actual, expected, sizeof(actual)) == 0);
  }
  struct {
    double value;
    int rank;
  } pairs[] = {{world_rank == 2, world_rank}, {1, world_rank}};
  MPI_Allreduce(MPI_IN_PLACE, pairs, 2, MPI_DOUBLE_INT, MPI_MAXLOC, MPI_COMM_WORLD);
  CHECK(pairs[0].value == 1 && pairs[0].rank == 2 && pairs[1].rank == 0);
  const double complex number = 1 + 2 * I;
  double complex prefix = 0;
  MPI_Exscan(&number, world_rank == 0 ? NULL : &prefix, 1, MPI_C_DOUBLE_COMPLEX, MPI_SUM, MPI_COMM_WORLD);
  CHECK(prefix == world_rank * number);
  check_call_counts(COUNT_OF(operators) + 2, 0);
}

static void test_subcommunicators_survive_frequent_creation(void) {
  enum { kIterationCount = 12 };
  MPI_Comm previous = MPI_COMM_NULL;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    MPI_Comm child;
    MPI_Comm_split(MPI_COMM_WORLD, iteration % 3 == 0 ? 0 : world_rank % 2, iteration % 2 ? -world_rank : 0, &child);
    check_collectives(child, map_type, 0);
    if (previous != MPI_COMM_NULL) MPI_Comm_free(&previous);
    previous = child;
  }
  MPI_Comm_free(&previous);
  check_call_counts(kIterationCount * kCollectiveCount, 0);
}

static void* run_thread(void* communicator) {
  check_collectives(*(MPI_Comm*)communicator, map_type, 0);
  return NULL;
}

static void test_threads_use_duplicates_concurrently(void) {
  MPI_Comm duplicates[2];
  pthread_t threads[2];
  for (int index = 0; index < 2; ++index) MPI_Comm_dup(MPI_COMM_WORLD, &duplicates[index]);
  for (int index = 0; index < 2; ++index) pthread_create(&threads[index], NULL, run_thread, &duplicates[index]);
  for (int index = 0; index < 2; ++index) pthread_join(threads[index], NULL);
  for (int index = 0; index < 2; ++index) MPI_Comm_free(&duplicates[index]);
  check_call_counts(2 * kCollectiveCount, 0);
}

static void test_unsupported_calls_are_forwarded(void) {
  MPI_Comm half;
  MPI_Comm intercommunicator;
  int value = 1;
  int remote_count = 0;
  MPI_Comm_split(MPI_COMM_WORLD, world_rank % 2, 0, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - world_rank % 2, 0, &intercommunicator);
  MPI_Allreduce(&value, &remote_count, 1, MPI_INT, MPI_SUM, intercommunicator);
  CHECK(remote_count == (world_size + world_rank % 2) / 2);
  MPI_Allreduce(&value, &remote_count, 0, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  MPI_Scan(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_SELF);
  MPI_Comm_free(&intercommunicator);
  MPI_Comm_free(&half);
  check_call_counts(0, 3);
}

/* Rank 1 reaches the collective only after rank 0, which waits inside it, has matched its synchronous send. Rank 1 is
 * also later than the library's default timeout of 2 s. */
static void test_waiting_rank_advances_other_traffic_without_timeout(void) {
  static char message[1 << 22];
  MPI_Request request = MPI_REQUEST_NULL;
  if (world_rank == 0) MPI_Irecv(message, sizeof(message), MPI_CHAR, 1, 0, MPI_COMM_WORLD, &request);
  if (world_rank == 1) {
    usleep(2200000);
    MPI_Ssend(message, sizeof(message), MPI_CHAR, 0, 0, MPI_COMM_WORLD);
  }
  int rank_count = 1;
  MPI_Allreduce(MPI_IN_PLACE, &rank_count, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(rank_count == world_size);
  check_call_counts(1, 0);
}

static void check_forwarded_error(int code, int expected_class) {
#if defined(MPICH_NUMVERSION) && MPICH_NUMVERSION >= 50000000
  if (code == MPI_SUCCESS) code = handled_code; /* MPICH 5 returns MPI_SUCCESS after a user's error handler. */
#endif
  check_error(code, expected_class);
}

static void test_errors_reach_the_error_handler(void) {
  MPI_Comm communicator;
  MPI_Errhandler handler;
  MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  MPI_Comm_create_errhandler(handle_error, &handler);
  MPI_Comm_set_errhandler(communicator, handler);
  const double input[2] = {0};
  double output[2];
  check_forwarded_error(MPI_Allreduce(input, output, 1, MPI_DOUBLE, MPI_BAND, communicator), MPI_ERR_OP);
  check_forwarded_error(MPI_Reduce(input, output, 1, MPI_DOUBLE, MPI_SUM, world_size, communicator), MPI_ERR_ROOT);
  const int code = MPI_Allreduce(input, output, world_rank == 1 ? 2 : 1, MPI_DOUBLE, MPI_SUM, communicator);
  CHECK(code != MPI_SUCCESS && handled_code == code);
  char text[MPI_MAX_ERROR_STRING];
  int length = 0;
  MPI_Error_string(handled_code, text, &length);
  CHECK(strstr(text, "count") != NULL);
  check_call_counts(1, 2);
  MPI_Errhandler_free(&handler);
  MPI_Comm_free(&communicator);

  MPI_Comm_dup(MPI_COMM_WORLD, &communicator); /* It must not inherit the failed state. */
  check_collectives(communicator, map_type, 0);
  check_call_counts(kCollectiveCount, 0);
}

/* Rank 0 enters MPI_Finalize with a buffered message that rank 1 can receive only while rank 0 advances MPI. */
static void test_finalizing_rank_advances_its_buffered_send(void) {
  enum { kByteCount = 1 << 20, kTimeoutSeconds = 25 };
  static char message[kByteCount];
  static char buffer[kByteCount + MPI_BSEND_OVERHEAD];
  MPI_Barrier(MPI_COMM_WORLD);
  if (world_rank == 0) {
    MPI_Buffer_attach(buffer, sizeof(buffer));
    MPI_Bsend(message, kByteCount, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
  } else if (world_rank == 1) {
    usleep(200000);
    const double deadline = MPI_Wtime() + kTimeoutSeconds;
    MPI_Recv(message, kByteCount, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    CHECK(MPI_Wtime() < deadline);
  }
}

int main(int argc, char** argv) {
  int thread_level = MPI_THREAD_SINGLE;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &thread_level);
  CHECK(thread_level == MPI_THREAD_MULTIPLE);
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  MPI_Comm_size(MPI_COMM_WORLD, &world_size);
  create_types();

  test_user_operator_keeps_rank_order_in_any_layout();
  test_predefined_operators_equal_those_of_mpi();
  test_subcommunicators_survive_frequent_creation();
  test_threads_use_duplicates_concurrently();
  test_unsupported_calls_are_forwarded();
  test_waiting_rank_advances_other_traffic_without_timeout();
  test_errors_reach_the_error_handler();
  test_finalizing_rank_advances_its_buffered_send();

  MPI_Op_free(&compose);
  MPI_Type_free(&strided_type);
  MPI_Type_free(&swapped_type);
  MPI_Type_free(&map_type);
  return MPI_Finalize();
}
