/* One rank of the C API's test. It is compiled as C99, linked to the shared library, and run with at least 3 ranks.
 * Its argument is the number of hosts. */
#define _POSIX_C_SOURCE 200809L
#include <rankscan/rankscan.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#include "digit_map.h"

static const DigitMap kIdentity = {1, 0};
static rankscan_communicator* world;
static rankscan_operator* compose;
static int rank;
static int size;

static const char* apply_compose(void* context, const void* lower, const void* upper, void* result, size_t count) {
  const DigitMap* lower_maps = lower;
  const DigitMap* upper_maps = upper;
  for (size_t index = 0; index < count; ++index) {
    if (upper_maps[index].scale == 0) return context;
    ((DigitMap*)result)[index] = compose_maps(lower_maps[index], upper_maps[index]);
  }
  return NULL;
}

static void check_failure(rankscan_code code, rankscan_code expected_code, const char* expected_text) {
  if (code != expected_code) fprintf(stderr, "%s: %s\n", rankscan_get_code_name(code), rankscan_get_error_message());
  CHECK(code == expected_code && !rankscan_is_transient(code));
  CHECK(strstr(rankscan_get_error_message(), expected_text) != NULL);
}

static void check_vector(const DigitMap* maps, size_t count, int rank_count) {
  for (size_t index = 0; index < count; ++index) CHECK(are_equal(maps[index], fold_inputs(rank_count, index)));
}

static void test_collectives_equal_the_sequential_fold(size_t count) {
  DigitMap* input = calloc(3 * count, sizeof(DigitMap));
  DigitMap* prefix = input + count;
  DigitMap* total = prefix + count;
  for (size_t index = 0; index < count; ++index) input[index] = make_input(rank, index);
  CHECK(rankscan_reduce(world, input, rank == 1 ? total : NULL, count, compose, 1) == RANKSCAN_OK);
  if (rank == 1) check_vector(total, count, size);
  CHECK(rankscan_broadcast(world, total, count * sizeof(DigitMap), 1) == RANKSCAN_OK);
  check_vector(total, count, size);
  CHECK(rankscan_exclusive_scan(world, input, total, count, compose) == RANKSCAN_OK);
  check_vector(total, count, rank);
  CHECK(rankscan_inclusive_scan(world, input, prefix, count, compose) == RANKSCAN_OK);
  check_vector(prefix, count, rank + 1);
  CHECK(rankscan_exclusive_scan_with_total(world, input, prefix, total, count, compose) == RANKSCAN_OK);
  check_vector(prefix, count, rank);
  check_vector(total, count, size);
  CHECK(rankscan_all_reduce(world, input, input, count, compose) == RANKSCAN_OK);
  check_vector(input, count, size);
  free(input);
}

static void test_deferred_call_exposes_its_value_before_the_output(void) {
  const DigitMap input = make_input(rank, 0);
  const DigitMap initial = {1, 7};
  const DigitMap expected = compose_maps(initial, fold_inputs(size, 0));
  DigitMap total = kIdentity;
  const rankscan_call call = {.struct_size = sizeof(call),
                              .collective = RANKSCAN_ALL_REDUCE,
                              .commit = RANKSCAN_COMMIT_DEFERRED,
                              .count = 1,
                              .input = &input,
                              .total = &total,
                              .initial = &initial,
                              .operation = compose};
  rankscan_request* request = NULL;
  const void* view = NULL;
  CHECK(rankscan_start(world, &call, &request) == RANKSCAN_OK);
  CHECK(rankscan_wait_provisional(request, NULL, &view) == RANKSCAN_OK);
  CHECK(are_equal(*(const DigitMap*)view, expected) && are_equal(total, kIdentity));
  for (int is_complete = 0; !is_complete;) CHECK(rankscan_test(request, &is_complete) == RANKSCAN_OK);
  CHECK(rankscan_wait(request) == RANKSCAN_OK && are_equal(total, expected));
  rankscan_destroy_request(request);
}

static void test_grouped_calls_are_sent_as_one(void) {
  DigitMap maps[20];
  rankscan_request* requests[COUNT_OF(maps)];
  rankscan_statistics before = {.struct_size = sizeof(before)};
  rankscan_statistics after = before;
  CHECK(rankscan_get_statistics(world, &before) == RANKSCAN_OK && rankscan_begin_group(world) == RANKSCAN_OK);
  for (size_t index = 0; index < COUNT_OF(maps); ++index) {
    maps[index] = make_input(rank, index);
    const rankscan_call call = {.struct_size = sizeof(call),
                                .collective = RANKSCAN_EXCLUSIVE_SCAN,
                                .count = 1,
                                .input = &maps[index],
                                .prefix = &maps[index],
                                .operation = compose};
    CHECK(rankscan_start(world, &call, &requests[index]) == RANKSCAN_OK);
  }
  CHECK(rankscan_end_group(world) == RANKSCAN_OK);
  for (size_t index = 0; index < COUNT_OF(maps); ++index) {
    CHECK(rankscan_wait(requests[index]) == RANKSCAN_OK);
    rankscan_destroy_request(requests[index]);
  }
  check_vector(maps, COUNT_OF(maps), rank);
  CHECK(rankscan_get_statistics(world, &after) == RANKSCAN_OK && after.calls == before.calls + 1);
  check_failure(rankscan_end_group(world), RANKSCAN_INVALID_ARGUMENT, "group");
}

static void test_exchanges_deliver_equal_and_unequal_blocks(void) {
  enum { kMaxSize = 8 };
  CHECK(size <= kMaxSize);
  int values[kMaxSize * kMaxSize];
  int blocks[kMaxSize];
  CHECK(rankscan_all_gather(world, &rank, blocks, 1, sizeof(int)) == RANKSCAN_OK);
  for (int peer = 0; peer < size; ++peer) blocks[peer] += 10 * rank;
  CHECK(rankscan_all_to_all(world, blocks, blocks, 1, sizeof(int)) == RANKSCAN_OK);
  for (int peer = 0; peer < size; ++peer) CHECK(blocks[peer] == 10 * peer + rank);
  int block = -1;
  CHECK(rankscan_scatter(world, rank == 2 ? blocks : NULL, &block, 1, sizeof(int), 2) == RANKSCAN_OK);
  CHECK(rankscan_gather(world, &block, rank == 1 ? blocks : NULL, 1, sizeof(int), 1) == RANKSCAN_OK);
  for (int peer = 0; rank == 1 && peer < size; ++peer) CHECK(blocks[peer] == 10 * peer + 2);

  /* Each rank sends as many elements as its rank. */
  uint64_t counts[kMaxSize];
  for (int peer = 0; peer < size; ++peer) counts[peer] = (uint64_t)peer;
  for (int index = 0; index < rank; ++index) blocks[index] = rank;
  rankscan_exchange exchange = {.struct_size = sizeof(exchange),
                                .collective = RANKSCAN_ALL_GATHER,
                                .element_bytes = sizeof(int),
                                .input = blocks,
                                .input_count = (size_t)rank,
                                .output = values,
                                .output_count = (size_t)(size * (size - 1) / 2),
                                .receive_counts = counts};
  rankscan_request* request = NULL;
  CHECK(rankscan_start_exchange(world, &exchange, &request) == RANKSCAN_OK && rankscan_wait(request) == RANKSCAN_OK);
  rankscan_destroy_request(request);
  CHECK(values[0] == 1 && values[1] == 2 && values[2] == 2 && values[exchange.output_count - 1] == size - 1);

  if (rank == 2) exchange.input_count = 1;
  check_failure(rankscan_run_exchange(world, &exchange), RANKSCAN_MISMATCH, "rank 2 sends 1 elements");
  CHECK(rankscan_recover(world) == RANKSCAN_OK);
  check_failure(rankscan_run_exchange(world, rank == 0 ? NULL : &exchange), RANKSCAN_INVALID_ARGUMENT,
                "exchange is NULL");
  CHECK(rankscan_recover(world) == RANKSCAN_OK);
  check_failure(rankscan_all_to_all(world, blocks, blocks, SIZE_MAX, 1), RANKSCAN_INVALID_ARGUMENT,
                "exceeds the limit");
  CHECK(rankscan_recover(world) == RANKSCAN_OK);
}

static void test_affine_map_has_the_library_layout(void) {
  rankscan_affine_map map = {{{1, 0, 0}, {0, 10, 0}, {0, 0, 1}}, 1, {0, rank + 1, 0}};
  CHECK(rankscan_all_reduce(world, &map, &map, 1, rankscan_get_affine_operator()) == RANKSCAN_OK);
  CHECK(map.counter == size && map.translation[1] == fold_inputs(size, 0).offset);
}

static void test_split_orders_by_key(void) {
  rankscan_communicator* child = NULL;
  CHECK(rankscan_split(world, rank == 0 ? -1 : 0, -rank, &child) == RANKSCAN_OK);
  CHECK((child == NULL) == (rank == 0));
  if (child != NULL) {
    CHECK(rankscan_get_rank(child) == size - 1 - rank && rankscan_get_size(child) == size - 1);
    CHECK(rankscan_barrier(child) == RANKSCAN_OK);
  }
  rankscan_close(child);
}

static void test_failures_reach_all_ranks_and_leave_the_output(void) {
  const DigitMap input = {rank == size - 1 ? 0 : 1, 5};
  DigitMap total = kIdentity;
  check_failure(rankscan_all_reduce(world, &input, &total, 1, compose), RANKSCAN_OPERATOR_FAILED, "scale is zero");
  CHECK(are_equal(total, kIdentity) && rankscan_recover(world) == RANKSCAN_OK);

  check_failure(rankscan_all_reduce(world, &kIdentity, &total, 1, rank == 1 ? NULL : compose),
                RANKSCAN_INVALID_ARGUMENT, "operation is NULL");
  size_t failed_count = 0;
  const int* failed_ranks = rankscan_get_failed_ranks(&failed_count);
  CHECK(failed_count == 1 && failed_ranks[0] == 1 && rankscan_get_error_sequence() == 1);
  CHECK(rankscan_recover(world) == RANKSCAN_OK && rankscan_get_recovery_count(world) == 2);
}

static void test_invalid_local_arguments_are_refused(void) {
  rankscan_operator* operation = NULL;
  rankscan_communicator* communicator = NULL;
  const rankscan_connect_options options = {.struct_size = 1};
  CHECK(rankscan_get_builtin_operator(RANKSCAN_BITWISE_OR, RANKSCAN_FLOAT64) == NULL);
  CHECK(rankscan_get_builtin_operator(-1, RANKSCAN_INT8) == NULL);
  check_failure(rankscan_create_operator("empty", apply_compose, NULL, NULL, 0, 0, &operation),
                RANKSCAN_INVALID_ARGUMENT, "element_bytes is 0");
  check_failure(rankscan_connect(&options, &communicator), RANKSCAN_INVALID_ARGUMENT, "struct_size is 1");
  check_failure(rankscan_barrier(NULL), RANKSCAN_INVALID_ARGUMENT, "communicator is NULL");
}

/* If rank 1 only skipped its call, its next call would match this one of the other ranks. */
static void test_null_result_pointer_fails_the_call_on_all_ranks(void) {
  const rankscan_call barrier = {.struct_size = sizeof(barrier), .collective = RANKSCAN_BARRIER};
  check_failure(rank == 1 ? rankscan_start(world, &barrier, NULL) : rankscan_barrier(world), RANKSCAN_INVALID_ARGUMENT,
                "request is NULL");
  CHECK(rankscan_recover(world) == RANKSCAN_OK);
  rankscan_communicator* child = NULL;
  check_failure(rankscan_split(world, 0, 0, rank == 1 ? NULL : &child), RANKSCAN_INVALID_ARGUMENT, "child is NULL");
  CHECK(rankscan_recover(world) == RANKSCAN_OK);
}

static void test_fail_call_reaches_all_ranks(void) {
  check_failure(
      rank == 1 ? rankscan_fail_call(world, RANKSCAN_RESOURCE_EXHAUSTED, "disk is full") : rankscan_barrier(world),
      RANKSCAN_RESOURCE_EXHAUSTED, "disk is full");
  CHECK(rankscan_recover(world) == RANKSCAN_OK);
  check_failure(rank == 1 ? rankscan_fail_call(world, RANKSCAN_OK, NULL) : rankscan_barrier(world),
                RANKSCAN_INVALID_ARGUMENT, "message is NULL");
  CHECK(rankscan_recover(world) == RANKSCAN_OK);
}

static void test_host_indices_ascend_with_the_ranks(int host_count) {
  CHECK(rankscan_get_host_count(world) == host_count);
  CHECK(rank != 0 || rankscan_get_host_index(world) == 0);
  CHECK(rank != size - 1 || rankscan_get_host_index(world) == host_count - 1);
}

static void test_forked_child_cannot_use_but_may_destroy_inherited_handles(void) {
  const rankscan_call barrier = {.struct_size = sizeof(barrier), .collective = RANKSCAN_BARRIER};
  rankscan_request* request = NULL;
  CHECK(rankscan_start(world, &barrier, &request) == RANKSCAN_OK);
  const pid_t child = fork();
  if (child == 0) {
    check_failure(rankscan_barrier(world), RANKSCAN_INVALID_ARGUMENT, "inherited through fork");
    check_failure(rankscan_wait(request), RANKSCAN_INVALID_ARGUMENT, "inherited through fork");
    rankscan_statistics statistics = {.struct_size = sizeof(statistics)};
    check_failure(rankscan_get_statistics(world, &statistics), RANKSCAN_INVALID_ARGUMENT, "inherited through fork");
    rankscan_destroy_request(request);
    rankscan_close(world);
    _Exit(EXIT_SUCCESS);
  }
  int wait_status = -1;
  CHECK(waitpid(child, &wait_status, 0) == child && wait_status == 0);
  CHECK(rankscan_wait(request) == RANKSCAN_OK);
  rankscan_destroy_request(request);
}

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 2);
  static char error_message[] = "scale is zero";
  CHECK(rankscan_connect(NULL, &world) == RANKSCAN_OK);
  CHECK(rankscan_create_operator("compose", apply_compose, error_message, &kIdentity, sizeof(DigitMap),
                                 RANKSCAN_OPERATOR_EXACT | RANKSCAN_OPERATOR_ELEMENT_WISE, &compose) == RANKSCAN_OK);
  rank = rankscan_get_rank(world);
  size = rankscan_get_size(world);

  test_collectives_equal_the_sequential_fold(3);
  rankscan_statistics statistics = {.struct_size = sizeof(statistics)};
  CHECK(rankscan_get_statistics(world, &statistics) == RANKSCAN_OK && statistics.calls == 6);
  test_collectives_equal_the_sequential_fold(100003);
  test_deferred_call_exposes_its_value_before_the_output();
  test_grouped_calls_are_sent_as_one();
  test_affine_map_has_the_library_layout();
  test_split_orders_by_key();
  test_host_indices_ascend_with_the_ranks((int)strtol(arguments[1], NULL, 10));
  test_failures_reach_all_ranks_and_leave_the_output();
  test_null_result_pointer_fails_the_call_on_all_ranks();
  test_fail_call_reaches_all_ranks();
  test_exchanges_deliver_equal_and_unequal_blocks();
  test_forked_child_cannot_use_but_may_destroy_inherited_handles();
  test_collectives_equal_the_sequential_fold(1);
  test_invalid_local_arguments_are_refused();

  CHECK(rankscan_poll_job_request(world) == RANKSCAN_JOB_REQUEST_NONE);
  CHECK(rankscan_declare_job_complete(NULL) == RANKSCAN_INVALID_ARGUMENT);
  rankscan_destroy_operator(compose);
  rankscan_close(world);
  return EXIT_SUCCESS;
}
