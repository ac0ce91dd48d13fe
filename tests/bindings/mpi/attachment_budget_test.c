/* One of 2 ranks under `ulimit -v`. It frees and creates communicators after their attachments have reached half of the
   limit. See journal/address-budget-counted-free-attachments.md and journal/address-budget-repeated-attachments.md. */
#define _GNU_SOURCE
#include <string.h>

#include "mpi_checks.h"

enum { kMaxCommunicatorCount = 32 };

static int agreement_count = 0;

/* The library agrees once on whether to create an attachment, and once on the outcome of the creation. */
int PMPI_Allreduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm) {
  __typeof__(&PMPI_Allreduce) mpi_function = dlsym(RTLD_NEXT, "PMPI_Allreduce");
  if (op == MPI_MIN) ++agreement_count;
  return mpi_function(sendbuf, recvbuf, count, datatype, op, comm);
}

static uint64_t get_forwarded_count(void) {
  void (*get_call_counts)(uint64_t*, uint64_t*) = dlsym(RTLD_DEFAULT, "rankscan_mpi_get_call_counts");
  CHECK(get_call_counts != NULL);
  uint64_t executed_count = 0;
  uint64_t forwarded_count = 0;
  get_call_counts(&executed_count, &forwarded_count);
  return forwarded_count;
}

/* `key` orders the ranks. */
static MPI_Comm split_and_reduce(int key) {
  MPI_Comm communicator;
  MPI_Comm_split(MPI_COMM_WORLD, 0, key, &communicator);
  int sum = 1;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, communicator);
  CHECK(sum == 2);
  return communicator;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm communicators[kMaxCommunicatorCount];
  int communicator_count = 0;
  while (get_forwarded_count() == 0) {
    CHECK(communicator_count < kMaxCommunicatorCount);
    communicators[communicator_count++] = split_and_reduce(0);
  }
  CHECK(communicator_count > 1);
  if (strcmp(argv[1], "repeated") == 0) {
    agreement_count = 0;
    split_and_reduce(0);
    CHECK(agreement_count == 1 && get_forwarded_count() == 2);
    return MPI_Finalize();
  }
  for (int index = 0; index < communicator_count; ++index) MPI_Comm_free(&communicators[index]);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  /* A free attachment is reused only for the same order of the ranks, so each order must replace the other's. */
  for (int direction = -1; direction <= 1; direction += 2) {
    for (int index = 1; index < communicator_count; ++index) communicators[index] = split_and_reduce(direction * rank);
    for (int index = 1; index < communicator_count; ++index) MPI_Comm_free(&communicators[index]);
    CHECK(get_forwarded_count() == 1);
  }
  return MPI_Finalize();
}
