/* One rank of the test of unusual and invalid arguments. It runs with at least 3 ranks and the library preloaded.
 * Only `communicator` has an error handler, so an error on MPI_COMM_WORLD or MPI_COMM_SELF aborts the test. */
#define _GNU_SOURCE
#include <mpi.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include "mpi_checks.h"

enum { kRowCount = 256, kColumnCount = 1 << 16 };

#ifdef OPEN_MPI
enum { kAliasedReduceClass = MPI_ERR_ARG };
#else
enum { kAliasedReduceClass = MPI_ERR_BUFFER };
#endif

static MPI_Comm communicator;
static int rank;
static int size;
static MPI_Op compose;

/* For one map at any displacement. */
static void apply_compose(void* lower, void* upper, int* count, MPI_Datatype* type) {
  MPI_Aint displacement = 0;
  MPI_Aint extent = 0;
  MPI_Type_get_true_extent(*type, &displacement, &extent);
  const DigitMap* lower_maps = (const DigitMap*)((uintptr_t)lower + displacement);
  DigitMap* upper_maps = (DigitMap*)((uintptr_t)upper + displacement);
  for (int index = 0; index < *count; ++index) upper_maps[index] = compose_maps(lower_maps[index], upper_maps[index]);
}

static void apply_compose_to_column(void* lower, void* upper, int* count, MPI_Datatype* type) {
  for (size_t row = 0; row < kRowCount; ++row) {
    apply_compose((DigitMap*)lower + row * kColumnCount, (DigitMap*)upper + row * kColumnCount, count, type);
  }
}

static void check_communicator_is_usable(void) {
  int sum = 0;
  CHECK(MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, communicator) == MPI_SUCCESS && sum == size * (size - 1) / 2);
  check_call_counts(1, 0);
}

/* This is the communicator's first call, so it also shows that a refused call does not start the attachment. */
static void test_aliased_buffers_on_one_rank_fail_without_communication(void) {
  int values[2] = {1, 2};
  if (rank == 0) check_error(MPI_Reduce(values, values, 2, MPI_INT, MPI_SUM, 0, communicator), kAliasedReduceClass);
  MPI_Barrier(communicator);
  /* Open MPI raises this error on MPI_COMM_WORLD, whichever communicator the call has. */
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  check_error(MPI_Allreduce(values, values, 2, MPI_INT, MPI_SUM, communicator), MPI_ERR_BUFFER);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_ARE_FATAL);
  CHECK(values[0] == 1 && values[1] == 2);
  check_communicator_is_usable();
}

static void test_aliased_buffers_are_accepted_only_if_mpi_accepts_them(void) {
  int expected = 1;
  int expected_class = MPI_SUCCESS;
  handled_code = MPI_SUCCESS;
  PMPI_Allreduce(&expected, &expected, 1, MPI_INT, MPI_SUM, communicator);
  MPI_Error_class(handled_code, &expected_class);
  int actual = 1;
  int actual_class = MPI_SUCCESS;
  MPI_Error_class(MPI_Allreduce(&actual, &actual, 1, MPI_INT, MPI_SUM, communicator), &actual_class);
  CHECK(actual_class == expected_class && actual == expected);
  check_call_counts(expected_class == MPI_SUCCESS, 0);
}

static void test_partially_overlapping_buffers_give_the_result(void) {
  int values[3] = {1, 2, 0};
  CHECK(MPI_Allreduce(values, values + 1, 2, MPI_INT, MPI_SUM, communicator) == MPI_SUCCESS);
  CHECK(values[0] == 1 && values[1] == size && values[2] == 2 * size);
  check_call_counts(1, 0);
}

static void test_null_buffers_are_refused(void) {
  int value = 1;
  check_error(MPI_Allreduce(&value, NULL, 1, MPI_INT, MPI_SUM, communicator), MPI_ERR_BUFFER);
  check_error(MPI_Scan(NULL, &value, 1, MPI_INT, MPI_SUM, communicator), MPI_ERR_BUFFER);
  check_error(MPI_Exscan(MPI_IN_PLACE, NULL, 1, MPI_INT, MPI_SUM, communicator), MPI_ERR_BUFFER);
  check_error(MPI_Allreduce(MPI_IN_PLACE, NULL, 1, MPI_DOUBLE_INT, MPI_MAXLOC, communicator), MPI_ERR_BUFFER);
  if (rank == 1) check_error(MPI_Reduce(&value, NULL, 1, MPI_INT, MPI_SUM, 1, communicator), MPI_ERR_BUFFER);
  check_communicator_is_usable();
}

static void test_datatype_is_refused_until_it_is_committed(void) {
  for (int stride = 1; stride <= 2; ++stride) {
    MPI_Datatype map_type;
    MPI_Datatype type;
    MPI_Type_contiguous(2, MPI_UINT64_T, &map_type);
    MPI_Type_create_resized(map_type, 0, stride * (MPI_Aint)sizeof(DigitMap), &type);
    DigitMap map = make_input(rank, 0);
    check_error(MPI_Allreduce(MPI_IN_PLACE, &map, 1, type, compose, communicator), MPI_ERR_TYPE);
    MPI_Type_commit(&type);
    CHECK(MPI_Allreduce(MPI_IN_PLACE, &map, 1, type, compose, communicator) == MPI_SUCCESS);
    CHECK(are_equal(map, fold_inputs(size, 0)));
    MPI_Type_free(&type);
    MPI_Type_free(&map_type);
    check_call_counts(1, 0);
  }
}

static void test_absolute_addresses_work_with_mpi_bottom(void) {
  DigitMap maps[2] = {make_input(rank, 0), make_input(rank, 1)};
  MPI_Aint address = 0;
  MPI_Datatype type;
  MPI_Get_address(maps, &address);
  MPI_Type_create_hindexed_block(1, 2, &address, MPI_UINT64_T, &type);
  MPI_Type_commit(&type);
  CHECK(MPI_Scan(MPI_IN_PLACE, MPI_BOTTOM, 2, type, compose, communicator) == MPI_SUCCESS);
  CHECK(are_equal(maps[0], fold_inputs(rank + 1, 0)) && are_equal(maps[1], fold_inputs(rank + 1, 1)));
  MPI_Type_free(&type);
  check_call_counts(1, 0);
}

static void test_operator_that_mpi_op_create_did_not_return_is_forwarded(void) {
  MPI_Op operation;
  MPI_Op_create(apply_compose, 0, &operation);
  MPI_Op_free(&operation); /* The next operator usually gets the same handle. */
  Dl_info mpi_library;     /* The interposition library replaces PMPI_Op_create too. */
  CHECK(dladdr(dlsym(RTLD_NEXT, "PMPI_Comm_rank"), &mpi_library) != 0);
  __typeof__(PMPI_Op_create)* create_operator = dlsym(dlopen(mpi_library.dli_fname, RTLD_LAZY), "PMPI_Op_create");
  create_operator(apply_compose, 0, &operation);
  MPI_Datatype type;
  MPI_Type_contiguous(2, MPI_UINT64_T, &type);
  MPI_Type_commit(&type);
  DigitMap map = make_input(rank, 0);
  CHECK(MPI_Allreduce(MPI_IN_PLACE, &map, 1, type, operation, communicator) == MPI_SUCCESS);
  CHECK(are_equal(map, fold_inputs(size, 0)));
  MPI_Type_free(&type);
  MPI_Op_free(&operation);
  check_call_counts(0, 1);
#ifdef MPIX_EQUAL
  const int constant = 0;
  int is_equal = -1;
  CHECK(MPI_Allreduce(&constant, &is_equal, 1, MPI_INT, MPIX_EQUAL, communicator) == MPI_SUCCESS && is_equal == 1);
  CHECK(MPI_Allreduce(&rank, &is_equal, 1, MPI_INT, MPIX_EQUAL, communicator) == MPI_SUCCESS && is_equal == 0);
  check_call_counts(0, 2);
#endif
}

static struct rusage get_resource_usage(void) {
  struct rusage usage;
  CHECK(getrusage(RUSAGE_SELF, &usage) == 0);
  return usage;
}

/* A column of 4 KiB in a matrix of 256 MiB. Each of the two operands needs one page a row, and only once. */
static void test_cost_of_a_column_is_independent_of_its_extent(void) {
  enum { kCallCount = 8, kMaxPageCount = 8 * kRowCount };
  const size_t matrix_bytes = sizeof(DigitMap) * kRowCount * kColumnCount;
  DigitMap(*matrix)[kColumnCount] =
      mmap(NULL, matrix_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(matrix != MAP_FAILED);
  madvise(matrix, matrix_bytes, MADV_NOHUGEPAGE);
  MPI_Datatype type;
  MPI_Op operation;
  MPI_Type_vector(kRowCount, 2, 2 * kColumnCount, MPI_UINT64_T, &type);
  MPI_Type_commit(&type);
  MPI_Op_create(apply_compose_to_column, 0, &operation);
  const struct rusage before = get_resource_usage();
  for (size_t call = 0; call < kCallCount; ++call) {
    for (size_t row = 0; row < kRowCount; ++row) matrix[row][0] = make_input(rank, row + call);
    CHECK(MPI_Allreduce(MPI_IN_PLACE, matrix, 1, type, operation, communicator) == MPI_SUCCESS);
    for (size_t row = 0; row < kRowCount; ++row) CHECK(are_equal(matrix[row][0], fold_inputs(size, row + call)));
  }
  const struct rusage after = get_resource_usage();
  CHECK(after.ru_minflt - before.ru_minflt < kMaxPageCount);
  CHECK((after.ru_maxrss - before.ru_maxrss) * 1024 < kMaxPageCount * sysconf(_SC_PAGESIZE));
  MPI_Op_free(&operation);
  MPI_Type_free(&type);
  munmap(matrix, matrix_bytes);
  check_call_counts(kCallCount, 0);
}

/* The extent of rank 1's datatype exceeds the address space. This leaves the communicator in the failed state. */
static void test_allocation_failure_on_one_rank_fails_the_call_on_all(void) {
  MPI_Datatype type;
  MPI_Type_create_hvector(2, 1, rank == 1 ? (MPI_Aint)1 << 60 : (MPI_Aint)sizeof(uint64_t), MPI_UINT64_T, &type);
  MPI_Type_commit(&type);
  DigitMap map = make_input(rank, 0);
  MPI_Barrier(communicator); /* Without agreement, the failure could also reach a rank that is in the previous call. */
  char text[MPI_MAX_ERROR_STRING];
  int length = 0;
  MPI_Error_string(MPI_Allreduce(MPI_IN_PLACE, &map, 1, type, compose, communicator), text, &length);
  CHECK(strstr(text, "cannot allocate") != NULL);
  MPI_Type_free(&type);
}

int main(int argc, char** argv) {
  MPI_Errhandler handler;
  MPI_Init(&argc, &argv);
  MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
  MPI_Comm_create_errhandler(handle_error, &handler);
  MPI_Comm_set_errhandler(communicator, handler);
  MPI_Comm_rank(communicator, &rank);
  MPI_Comm_size(communicator, &size);
  MPI_Op_create(apply_compose, 0, &compose);

  test_aliased_buffers_on_one_rank_fail_without_communication();
  test_aliased_buffers_are_accepted_only_if_mpi_accepts_them();
  test_partially_overlapping_buffers_give_the_result();
  test_null_buffers_are_refused();
  test_datatype_is_refused_until_it_is_committed();
  test_absolute_addresses_work_with_mpi_bottom();
  test_operator_that_mpi_op_create_did_not_return_is_forwarded();
  test_cost_of_a_column_is_independent_of_its_extent();
  test_allocation_failure_on_one_rank_fails_the_call_on_all();

  MPI_Op_free(&compose);
  MPI_Errhandler_free(&handler);
  MPI_Comm_free(&communicator);
  return MPI_Finalize();
}
