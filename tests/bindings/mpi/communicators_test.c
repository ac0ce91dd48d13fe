/* One rank of the test that every communicator executes its calls from the first one on, and after a mismatch. It runs
   with at least 3 ranks. */
#define _GNU_SOURCE
#include <limits.h>
#include <unistd.h>

#include "mpi_checks.h"

enum { kCreationMethodCount = 14, kManyCommunicators = 150 };

static int rank;
static int size;

static MPI_Comm merge_halves(void) {
  MPI_Comm half;
  MPI_Comm intercommunicator;
  MPI_Comm merged;
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - rank % 2, 0, &intercommunicator);
  MPI_Intercomm_merge(intercommunicator, rank % 2, &merged);
  MPI_Comm_free(&intercommunicator);
  MPI_Comm_free(&half);
  return merged;
}

static MPI_Comm duplicate_without_blocking(MPI_Comm parent) {
  MPI_Comm duplicate;
  MPI_Request request;
  MPI_Comm_idup(parent, &duplicate, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  return duplicate;
}

/* The result has all ranks. */
static MPI_Comm create_communicator(int method) {
  static const int kNoEdges[64];
  const int one = 1;
  const int next = (rank + 1) % size;
  const int previous = (rank + size - 1) % size;
  MPI_Comm result = MPI_COMM_NULL;
  MPI_Comm parent = method == 8 || method == 13 ? create_communicator(7) : MPI_COMM_NULL;
  MPI_Group group;
  MPI_Comm_group(MPI_COMM_WORLD, &group);
  if (method == 0) MPI_Comm_dup(MPI_COMM_WORLD, &result);
  if (method == 1) MPI_Comm_dup_with_info(MPI_COMM_WORLD, MPI_INFO_NULL, &result);
  if (method == 2) result = duplicate_without_blocking(MPI_COMM_WORLD);
  if (method == 3) MPI_Comm_create(MPI_COMM_WORLD, group, &result);
  if (method == 4) MPI_Comm_create_group(MPI_COMM_WORLD, group, 0, &result);
  if (method == 5) MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &result);
  if (method == 6) MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &result);
  if (method == 7) MPI_Cart_create(MPI_COMM_WORLD, 1, &size, &one, 0, &result);
  if (method == 8) MPI_Cart_sub(parent, &one, &result);
  if (method == 9) MPI_Graph_create(MPI_COMM_WORLD, size, kNoEdges, kNoEdges, 0, &result);
  if (method == 10) MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &rank, &one, &next, &one, MPI_INFO_NULL, 0, &result);
  if (method == 11) {
    MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, &previous, &one, 1, &next, &one, MPI_INFO_NULL, 0, &result);
  }
  if (method == 12) result = merge_halves();
  if (method == 13) result = duplicate_without_blocking(parent);
  if (parent != MPI_COMM_NULL) MPI_Comm_free(&parent);
  MPI_Group_free(&group);
  return result;
}

/* Open MPI 4.1 and MPICH 4.0 compare these operands as signed. Rank 1 starts only after rank 0 has returned from its
   start, and completes while rank 0 blocks in MPI_Recv. */
static void test_first_call_is_executed_without_blocking(void) {
  for (int method = 0; method < kCreationMethodCount; ++method) {
    MPI_Comm communicator = create_communicator(method);
    MPI_Request request;
    unsigned long maximum = rank == 1 ? ULONG_MAX : 7;
    if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Iallreduce(MPI_IN_PLACE, &maximum, 1, MPI_UNSIGNED_LONG, MPI_MAX, communicator, &request);
    if (rank == 0) MPI_Sendrecv(NULL, 0, MPI_INT, 1, 0, NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (rank == 1) MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    CHECK(maximum == ULONG_MAX);
    check_call_counts(1, 0);
    MPI_Comm_free(&communicator);
  }
}

static void check_scan_order(MPI_Comm communicator) {
  int member_rank = 0;
  int lower_count = 1;
  MPI_Comm_rank(communicator, &member_rank);
  MPI_Scan(MPI_IN_PLACE, &lower_count, 1, MPI_INT, MPI_SUM, communicator);
  CHECK(lower_count == member_rank + 1);
  check_call_counts(1, 0);
  MPI_Comm_free(&communicator);
}

/* Open MPI copies the parent's attributes in MPI_Comm_create_group. The groups are all ranks in reverse order, and then
   those without rank 0, which therefore has seen fewer copies before the next MPI_Comm_idup. */
static void test_group_determines_members_and_order(void) {
  MPI_Group world_group;
  MPI_Comm_group(MPI_COMM_WORLD, &world_group);
  for (int last_rank = 0; last_rank <= 1; ++last_rank) {
    MPI_Group group;
    MPI_Group_range_incl(world_group, 1, (int[1][3]){{size - 1, last_rank, -1}}, &group);
    if (rank >= last_rank) {
      MPI_Comm communicator;
      MPI_Comm_create_group(MPI_COMM_WORLD, group, 0, &communicator);
      check_scan_order(duplicate_without_blocking(communicator));
      check_scan_order(communicator);
    }
    check_scan_order(duplicate_without_blocking(MPI_COMM_WORLD));
    MPI_Group_free(&group);
  }
  MPI_Group_free(&world_group);
}

/* Each rank starts the communicators' calls in another order, and each call has an operand of its own. */
static void test_many_communicators_keep_their_calls_apart(void) {
  static MPI_Comm communicators[kManyCommunicators];
  static MPI_Request requests[kManyCommunicators][2];
  static int sums[kManyCommunicators][2];
  for (int index = 0; index < kManyCommunicators; ++index) communicators[index] = create_communicator(index % 3);
  for (int round = 0; round < 2; ++round) {
    for (int offset = 0; offset < kManyCommunicators; ++offset) {
      const int index = ((rank % 2 ? kManyCommunicators - 1 - offset : offset) + 17 * rank) % kManyCommunicators;
      for (int call = 0; call < 2; ++call) {
        sums[index][call] = 2 * index + call;
        MPI_Iallreduce(MPI_IN_PLACE, &sums[index][call], 1, MPI_INT, MPI_SUM, communicators[index],
                       &requests[index][call]);
      }
    }
    for (int index = 0; index < kManyCommunicators; ++index) {
      int sum = index;
      MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, communicators[index]);
      MPI_Waitall(2, requests[index], (MPI_Status[2]){0});
      CHECK(sum == size * index && sums[index][0] == size * 2 * index && sums[index][1] == size * (2 * index + 1));
    }
    check_call_counts(3 * kManyCommunicators, 0);
  }
  for (int index = 0; index < kManyCommunicators; ++index) MPI_Comm_free(&communicators[index]);
}

/* Rank 0 starts each call only after the previous one has ended, while the other ranks start all at once. */
static void check_calls_after_nonblocking_mismatch(MPI_Comm communicator) {
  enum { kCallCount = 3 };
  int mismatched[2] = {5, 5};
  int sums[kCallCount];
  MPI_Request mismatch_request;
  MPI_Request requests[kCallCount];
  MPI_Iallreduce(MPI_IN_PLACE, mismatched, rank == 1 ? 2 : 1, MPI_INT, MPI_SUM, communicator, &mismatch_request);
  if (rank == 0) CHECK(MPI_Wait(&mismatch_request, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  for (int call = 0; call < kCallCount; ++call) {
    sums[call] = call + 1;
    MPI_Iallreduce(MPI_IN_PLACE, &sums[call], 1, MPI_INT, MPI_SUM, communicator, &requests[call]);
    if (rank == 0) CHECK(MPI_Wait(&requests[call], MPI_STATUS_IGNORE) == MPI_SUCCESS);
  }
  if (rank != 0) CHECK(MPI_Wait(&mismatch_request, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  for (int call = 0; call < kCallCount; ++call) {
    CHECK(MPI_Wait(&requests[call], MPI_STATUS_IGNORE) == MPI_SUCCESS && sums[call] == size * (call + 1));
  }
  CHECK(mismatched[0] == 5);
  check_call_counts(1 + kCallCount, 0);
}

static void test_valid_calls_succeed_after_a_mismatch(MPI_Comm communicator) {
  for (int late_rank = 0; late_rank < size; ++late_rank) {
    int values[2] = {1, 1};
    if (rank == late_rank) usleep(20000);
    CHECK(MPI_Allreduce(MPI_IN_PLACE, values, rank == 1 ? 2 : 1, MPI_INT, MPI_SUM, communicator) != MPI_SUCCESS);
    MPI_Comm other = duplicate_without_blocking(MPI_COMM_WORLD);
    CHECK(MPI_Allreduce(MPI_IN_PLACE, &values[0], 1, MPI_INT, MPI_SUM, other) == MPI_SUCCESS && values[0] == size);
    MPI_Comm_free(&other);
    CHECK(MPI_Scan(MPI_IN_PLACE, &values[1], 1, MPI_INT, MPI_SUM, communicator) == MPI_SUCCESS);
    CHECK(values[1] == rank + 1);
    check_call_counts(3, 0);
    check_calls_after_nonblocking_mismatch(communicator);
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  test_first_call_is_executed_without_blocking();
  test_group_determines_members_and_order();
  test_many_communicators_keep_their_calls_apart();
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  test_valid_calls_succeed_after_a_mismatch(MPI_COMM_WORLD);
  test_valid_calls_succeed_after_a_mismatch(create_communicator(0));
  return MPI_Finalize();
}
