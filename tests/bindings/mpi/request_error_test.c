/* One of 2 ranks. A failed nonblocking call raises its error on its own communicator, in each wait and test.
   MPI_COMM_WORLD and MPI_COMM_SELF keep MPI_ERRORS_ARE_FATAL. */
#define _GNU_SOURCE
#include <string.h>

#include "mpi_checks.h"

enum { kWait, kTest, kWaitAny, kTestAny, kWaitAll, kTestAll, kWaitSome, kTestSome, kGetStatus, kFunctionCount };

static int rank;

/* requests[1] fails. Returns its error code, or MPI_SUCCESS while it is incomplete. */
static int complete_request(int function, MPI_Request requests[2]) {
  int flag = 0;
  int index = 0;
  int count = 2;
  int indices[2] = {0, 1};
  MPI_Status statuses[2];
  memset(statuses, 0x55, sizeof(statuses));
  int code = MPI_SUCCESS;
  if (function == kWait) code = MPI_Wait(&requests[1], statuses);
  if (function == kTest) code = MPI_Test(&requests[1], &flag, statuses);
  if (function == kWaitAny) code = MPI_Waitany(2, requests, &index, statuses);
  if (function == kTestAny) code = MPI_Testany(2, requests, &index, &flag, statuses);
  if (function == kWaitAll) code = MPI_Waitall(2, requests, statuses);
  if (function == kTestAll) code = MPI_Testall(2, requests, &flag, statuses);
  if (function == kWaitSome) code = MPI_Waitsome(2, requests, &count, indices, statuses);
  if (function == kTestSome) code = MPI_Testsome(2, requests, &count, indices, statuses);
  if (function == kGetStatus) code = MPI_Request_get_status(requests[1], &flag, statuses);
  if (code == MPI_SUCCESS || function < kWaitAll || function == kGetStatus) return code;
  CHECK(code == MPI_ERR_IN_STATUS);
  for (index = 0; index < count; ++index) {
    if (indices[index] == 1) code = statuses[index].MPI_ERROR;
    CHECK(indices[index] == 1 || statuses[index].MPI_ERROR == MPI_SUCCESS);
  }
  return code;
}

static void test_function(int function, int is_freed) {
  MPI_Comm communicator;
  MPI_Errhandler handler;
  MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  MPI_Comm_create_errhandler(handle_error, &handler);
  MPI_Comm_set_errhandler(communicator, handler);
  MPI_Errhandler_free(&handler);
  int sum = 1;
  int values[2] = {1, 1};
  MPI_Request requests[2];
  MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &requests[0]);
  MPI_Iallreduce(MPI_IN_PLACE, values, rank + 1, MPI_INT, MPI_SUM, communicator, &requests[1]);
  if (is_freed) MPI_Comm_free(&communicator);
  handled_code = MPI_SUCCESS;
  int code = MPI_SUCCESS;
  while (code == MPI_SUCCESS) {
    CHECK(requests[1] != MPI_REQUEST_NULL && handled_code == MPI_SUCCESS);
    code = complete_request(function, requests);
  }
  char text[MPI_MAX_ERROR_STRING];
  int length = 0;
  MPI_Error_string(code, text, &length);
  CHECK(code == handled_code && strstr(text, "rankscan: ") != NULL && values[0] == 1);
  CHECK(MPI_Wait(&requests[1], MPI_STATUS_IGNORE) == (function == kGetStatus ? code : MPI_SUCCESS));
  CHECK(MPI_Wait(&requests[0], MPI_STATUS_IGNORE) == MPI_SUCCESS && sum == 2);
  if (!is_freed) MPI_Comm_free(&communicator);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int function = 0; function < kFunctionCount; ++function) {
    test_function(function, 0);
    test_function(function, 1);
  }
  return MPI_Finalize();
}
