/* One rank of the test that all ranks take one route for a call, and equal calls take equal routes. It runs with the
   default settings and 5 ranks, or with the argument `auto`, RANKSCAN_MPI_EXECUTE=auto and at least 3 ranks. */
#define _GNU_SOURCE
#include <limits.h>
#include <string.h>
#include <unistd.h>

#include "mpi_checks.h"

static int rank;
static int size;

/* Rank 0 is late first in early calls and then in later ones, which would change a choice of the route by timing. Only
   the other ranks use the subgroup, so a route that depended on a rank's other calls would differ between the ranks. */
static void test_route_depends_neither_on_timing_nor_on_other_communicators(int is_forwarded) {
  enum { kStepCount = 3000, kSubgroupInterval = 100 };
  MPI_Comm subgroup;
  MPI_Comm_split(MPI_COMM_WORLD, rank > 0, rank, &subgroup);
  for (long step = 0; step < kStepCount; ++step) {
    if (rank == 0 && (step < 16 || (step >= 2096 && step < 2112))) usleep(10000);
    long prefix = -1;
    MPI_Exscan(&step, &prefix, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    CHECK(rank == 0 || prefix == step * rank);
    if (rank > 0 && step % kSubgroupInterval == 0) {
      MPI_Exscan(&step, &prefix, 1, MPI_LONG, MPI_SUM, subgroup);
      CHECK(rank == 1 || prefix == step * (rank - 1));
    }
  }
  const int call_count = kStepCount + (rank > 0 ? kStepCount / kSubgroupInterval : 0);
  check_call_counts(is_forwarded ? 0 : call_count, is_forwarded ? call_count : 0);
  MPI_Comm_free(&subgroup);
}

/* Open MPI 4.1 and MPICH 4.0 compare these operands as signed. */
static void test_unsigned_minimum_is_exact_from_the_first_call_of_a_communicator(void) {
  enum { kCallCount = 100 };
  MPI_Comm communicators[] = {MPI_COMM_WORLD, MPI_COMM_NULL};
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &communicators[1]);
  for (int index = 0; index < 2 * kCallCount; ++index) {
    unsigned long minimum = rank == 1 ? ULONG_MAX : 7UL + rank;
    MPI_Allreduce(MPI_IN_PLACE, &minimum, 1, MPI_UNSIGNED_LONG, MPI_MIN, communicators[index % 2]);
    CHECK(minimum == 7);
  }
  check_call_counts(2 * kCallCount, 0);
  MPI_Comm_free(&communicators[1]);
}

static double get_operand(int source_rank, int index) {
  return (source_rank % 2 ? -1e3 : 1.0) / (3 + index + source_rank);
}

static void test_rounding_follows_the_canonical_tree(void) {
  enum { kCount = 64 };
  CHECK(size == 5);
  double sums[kCount];
  for (int index = 0; index < kCount; ++index) sums[index] = get_operand(rank, index);
  MPI_Allreduce(MPI_IN_PLACE, sums, kCount, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  for (int index = 0; index < kCount; ++index) {
    const double lower_pair = get_operand(0, index) + get_operand(1, index);
    const double upper_pair = get_operand(2, index) + get_operand(3, index);
    CHECK(sums[index] == (lower_pair + upper_pair) + get_operand(4, index));
  }
}

/* Without agreement, the low ranks of a scan need nothing from the last rank, and would succeed. */
static void test_mismatch_on_the_last_rank_fails_on_all(void) {
  MPI_Comm duplicate;
  MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
  MPI_Comm_set_errhandler(duplicate, MPI_ERRORS_RETURN);
  const int inputs[] = {1, 1};
  int outputs[] = {-1, -1};
  if (rank == size - 1) usleep(100000);
  CHECK(MPI_Scan(inputs, outputs, rank == size - 1 ? 2 : 1, MPI_INT, MPI_SUM, duplicate) != MPI_SUCCESS);
  CHECK(outputs[0] == -1);
  MPI_Comm_free(&duplicate);
}

static int sum_ranks(MPI_Comm communicator, int key, void* value, void* context) {
  (void)key, (void)value, (void)context;
  int member_count = 0;
  int sum = 1;
  MPI_Comm_size(communicator, &member_count);
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, communicator);
  CHECK(sum == member_count);
  return MPI_SUCCESS;
}

/* MPI may delete the library's attribute before the program's. A state that leaked then would keep an attachment, or
   lack the communicator's identity, so that its calls would be forwarded. */
static void test_reduction_in_the_delete_callback_of_an_attribute(void) {
  enum { kCommunicatorCount = 100 };
  int key = MPI_KEYVAL_INVALID;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, sum_ranks, &key, NULL);
  for (int index = 0; index < kCommunicatorCount; ++index) {
    MPI_Comm communicator;
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    if (index % 4 == 0) sum_ranks(communicator, key, NULL, NULL);
    MPI_Comm_set_attr(communicator, key, NULL);
    if (index % 4 != 0 && index != 1) sum_ranks(communicator, key, NULL, NULL);
    MPI_Comm_free(&communicator);
    sum_ranks(MPI_COMM_WORLD, key, NULL, NULL);
  }
  check_call_counts(3 * kCommunicatorCount - 1, 0);
}

/* MPICH runs the callbacks when the communicator's last request is freed, and gives its handle to the next one, which
   has other members. In every third round, only rank 0 has such a request. */
static void test_reduction_in_a_postponed_delete_callback(void) {
  enum { kCommunicatorCount = 72, kKeyCount = 3 };
  int keys[kKeyCount];
  for (int index = 0; index < kKeyCount; ++index)
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, sum_ranks, &keys[index], NULL);
  for (int index = 0; index < kCommunicatorCount; ++index) {
    MPI_Comm communicator;
    MPI_Request request = MPI_REQUEST_NULL;
    int unused = 0;
    MPI_Comm_split(MPI_COMM_WORLD, index % 2 == 0 || rank < 2, rank, &communicator);
    for (int key_index = 0; key_index < kKeyCount; ++key_index) {
      if (key_index == index % 4) sum_ranks(communicator, MPI_KEYVAL_INVALID, NULL, NULL);
      MPI_Comm_set_attr(communicator, keys[key_index], NULL);
    }
    if (index % 3 != 0 || rank == 0) MPI_Recv_init(&unused, 1, MPI_INT, 0, 0, communicator, &request);
    MPI_Comm_free(&communicator);
    if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
    check_call_counts(kKeyCount + (index % 4 < kKeyCount), 0);
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int forwards_short_vectors = argc > 1 && strcmp(argv[1], "auto") == 0;
  test_route_depends_neither_on_timing_nor_on_other_communicators(forwards_short_vectors);
  if (!forwards_short_vectors) {
    test_unsigned_minimum_is_exact_from_the_first_call_of_a_communicator();
    test_reduction_in_the_delete_callback_of_an_attribute();
    test_reduction_in_a_postponed_delete_callback();
    test_rounding_follows_the_canonical_tree();
    test_mismatch_on_the_last_rank_fails_on_all();
  }
  return MPI_Finalize();
}
