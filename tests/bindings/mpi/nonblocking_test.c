/* One rank of the test of nonblocking calls. It runs with at least 3 ranks and RANKSCAN_MPI_EXECUTE=all. */
#define _GNU_SOURCE
#include <fenv.h>
#include <unistd.h>

#include "mpi_checks.h"

enum { kCallCount = 4, kWaitMethodCount = 6, kLongCount = 300001 };

static int rank;
static int size;

static int sum_inputs(int rank_count) { return rank_count * (rank_count + 1) / 2; }

static void complete_requests(int method, int count, MPI_Request* requests) {
  MPI_Status statuses[kCallCount + 1];
  int indices[kCallCount + 1];
  int result = 0;
  switch (method) {
    case 0:
      for (int index = 0; index < count; ++index) MPI_Wait(&requests[(index + rank) % count], MPI_STATUS_IGNORE);
      break;
    case 1:
      MPI_Waitall(count, requests, statuses);
      break;
    case 2:
      while (result != MPI_UNDEFINED) MPI_Waitany(count, requests, &result, statuses);
      break;
    case 3:
      while (result != MPI_UNDEFINED) MPI_Waitsome(count, requests, &result, indices, statuses);
      break;
    case 4:
      while (!result) MPI_Testall(count, requests, &result, statuses);
      break;
    default:
      while (!result) MPI_Request_get_status(requests[0], &result, statuses);
      for (int index = 0; index < count; index += result) MPI_Test(&requests[index], &result, statuses);
  }
  for (int index = 0; index < count; ++index) CHECK(requests[index] == MPI_REQUEST_NULL);
}

static void test_requests_complete_beside_those_of_mpi_in_every_kind_of_wait(void) {
  for (int method = 0; method < kWaitMethodCount; ++method) {
    const int input = rank + 1;
    int outputs[kCallCount] = {-1, input, -1, -1};
    MPI_Request requests[kCallCount + 1];
    MPI_Iexscan(&input, &outputs[0], 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &requests[0]);
    MPI_Iscan(MPI_IN_PLACE, &outputs[1], 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &requests[1]);
    MPI_Ibarrier(MPI_COMM_WORLD, &requests[2]);
    MPI_Ireduce(&input, &outputs[2], 1, MPI_INT, MPI_SUM, 1, MPI_COMM_WORLD, &requests[3]);
    MPI_Iallreduce(&input, &outputs[3], 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD, &requests[4]);
    complete_requests(method, kCallCount + 1, requests);
    CHECK(outputs[0] == (rank == 0 ? -1 : sum_inputs(rank)) && outputs[1] == sum_inputs(rank + 1));
    CHECK(outputs[2] == (rank == 1 ? sum_inputs(size) : -1) && outputs[3] == size);
    check_call_counts(kCallCount, 0);
  }
}

/* Rank 1 starts only after rank 0 has returned from its start, and completes while rank 0 blocks in MPI_Recv. */
static void test_call_starts_without_waiting_and_advances_during_other_calls(void) {
  static int values[kLongCount];
  for (int index = 0; index < kLongCount; ++index) values[index] = index + rank + 1;
  MPI_Request request;
  if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Iallreduce(MPI_IN_PLACE, values, kLongCount, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
  if (rank == 0) MPI_Sendrecv(NULL, 0, MPI_INT, 1, 0, NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  if (rank == 1) MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  for (int index = 0; index < kLongCount; ++index) CHECK(values[index] == size * index + sum_inputs(size));
  check_call_counts(1, 0);
}

/* Rank 1 starts only after rank 0, which waits for the call, has matched its synchronous send. */
static void test_waiting_rank_advances_other_traffic(void) {
  for (int method = 0; method < kWaitMethodCount; ++method) {
    MPI_Request receive = MPI_REQUEST_NULL;
    MPI_Request request;
    int value = 1;
    if (rank == 0) MPI_Irecv(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, &receive);
    if (rank == 1) MPI_Ssend(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    MPI_Iallreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
    complete_requests(method, 1, &request);
    MPI_Wait(&receive, MPI_STATUS_IGNORE);
    CHECK(value == size);
    check_call_counts(1, 0);
  }
}

static void test_call_overlaps_a_blocking_one_and_outlives_its_communicator(void) {
  MPI_Comm duplicate;
  MPI_Request requests[3];
  int values[] = {1, 2, 3, 4, 5};
  MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
  MPI_Iallreduce(MPI_IN_PLACE, &values[0], 1, MPI_INT, MPI_SUM, duplicate, &requests[0]);
  MPI_Allreduce(MPI_IN_PLACE, &values[1], 1, MPI_INT, MPI_SUM, duplicate);
  MPI_Iallreduce(MPI_IN_PLACE, &values[2], 1, MPI_INT, MPI_SUM, duplicate, &requests[1]);
  MPI_Allreduce(MPI_IN_PLACE, &values[3], 1, MPI_INT, MPI_SUM, duplicate);
  MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
  MPI_Iallreduce(MPI_IN_PLACE, &values[4], 1, MPI_INT, MPI_SUM, duplicate, &requests[2]);
  MPI_Comm_free(&duplicate);
  complete_requests(1, 3, requests);
  for (int index = 0; index < 5; ++index) CHECK(values[index] == (index + 1) * size);
  check_call_counts(5, 0);
}

static void test_progress_thread_follows_the_rounding_mode(void) {
  const double input = rank == 0 ? 1 : 1e-30;
  fesetround(FE_UPWARD);
  for (int iteration = 0; iteration < 2 * size; ++iteration) {
    double sum = 0;
    MPI_Request request;
    if (rank == iteration % size) usleep(5000);
    MPI_Iallreduce(&input, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD, &request);
    usleep(20000);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(sum > 1);
  }
  fesetround(FE_TONEAREST);
}

static void test_failure_is_returned_by_the_wait(void) {
  int values[2] = {0};
  MPI_Request request;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Comm duplicate;
  MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
  MPI_Allreduce(MPI_IN_PLACE, values, 1, MPI_INT, MPI_SUM, duplicate);
  MPI_Iallreduce(MPI_IN_PLACE, values, rank == 1 ? 2 : 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
  CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) != MPI_SUCCESS);
  MPI_Iallreduce(MPI_IN_PLACE, values, rank == 1 ? 2 : 1, MPI_INT, MPI_SUM, duplicate, &request);
  int is_complete = 0;
  int code = MPI_SUCCESS;
  while (!is_complete && code == MPI_SUCCESS) code = MPI_Request_get_status(request, &is_complete, MPI_STATUS_IGNORE);
  CHECK(code != MPI_SUCCESS);
  CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE) != MPI_SUCCESS);
}

int main(int argc, char** argv) {
  int thread_level = MPI_THREAD_SINGLE;
  MPI_Init_thread(&argc, &argv, argc > 1 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  test_requests_complete_beside_those_of_mpi_in_every_kind_of_wait();
  test_call_starts_without_waiting_and_advances_during_other_calls();
  test_waiting_rank_advances_other_traffic();
  test_call_overlaps_a_blocking_one_and_outlives_its_communicator();
  test_progress_thread_follows_the_rounding_mode();
  test_failure_is_returned_by_the_wait();
  return MPI_Finalize();
}
