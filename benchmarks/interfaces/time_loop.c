/* rankscan run -n P -- time_loop COUNT STEPS builtin|callable default|in-place|sparse
 * Times a step loop in which each rank adds 1 to 8 of COUNT 64-bit sums, after as many untimed steps, and prints rank
 * 0's mean in µs a step. time_loop.py is the same loop in Python. */
#include <rankscan/rankscan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { kTouchCount = 8 };

static size_t element_count;
static uint64_t rank;

static void check_condition(int is_true, const char* message) {
  if (is_true) return;
  fprintf(stderr, "%s\n", message);
  exit(EXIT_FAILURE);
}

static void check_code(rankscan_code code) { check_condition(code == RANKSCAN_OK, rankscan_get_error_message()); }

static double get_time_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec * 1e6 + (double)now.tv_nsec / 1e3;
}

static const char* add_vectors(void* context, const void* lower, const void* upper, void* result, size_t count) {
  (void)context;
  for (size_t index = 0; index < count; ++index) {
    ((uint64_t*)result)[index] = ((const uint64_t*)lower)[index] + ((const uint64_t*)upper)[index];
  }
  return NULL;
}

static size_t get_first_index(uint64_t step) { return (31 * step + 17 * rank) % (element_count - kTouchCount + 1); }

static const char* fold_dense(void* context, uint64_t step, const void* parameters, void* input) {
  (void)context, (void)parameters;
  uint64_t* elements = (uint64_t*)input + get_first_index(step);
  for (size_t index = 0; index < kTouchCount; ++index) ++elements[index];
  return NULL;
}

static const char* apply_dense(void* context, uint64_t step, const void* parameters, void* state,
                               rankscan_step_output* output) {
  (void)output;
  return fold_dense(context, step, parameters, state);
}

static const char* fold_sparse(void* context, uint64_t step, const void* parameters, rankscan_sparse_vector* input) {
  (void)context, (void)parameters;
  const size_t first_index = get_first_index(step);
  for (size_t index = 0; index < kTouchCount; ++index) ++*(uint64_t*)rankscan_touch_element(input, first_index + index);
  return NULL;
}

int main(int argc, char** argv) {
  check_condition(argc == 5, "usage: time_loop COUNT STEPS builtin|callable default|in-place|sparse");
  element_count = strtoul(argv[1], NULL, 10);
  check_condition(element_count >= kTouchCount, "COUNT must be at least 8");
  const uint64_t zero = 0;
  rankscan_operator* callable_sum = NULL;
  check_code(rankscan_create_operator("sum", add_vectors, NULL, &zero, sizeof(zero),
                                      RANKSCAN_OPERATOR_EXACT | RANKSCAN_OPERATOR_ELEMENT_WISE, &callable_sum));
  rankscan_step_loop loop = {
      .struct_size = sizeof(loop), .step_count = strtoul(argv[2], NULL, 10), .operation = callable_sum};
  if (strcmp(argv[3], "builtin") == 0) loop.operation = rankscan_get_builtin_operator(RANKSCAN_SUM, RANKSCAN_UINT64);
  if (strcmp(argv[4], "sparse") == 0) {
    loop.fold_sparse = fold_sparse;
  } else {
    loop.fold = fold_dense;
    loop.apply = apply_dense;
    loop.is_in_place = strcmp(argv[4], "in-place") == 0;
  }
  rankscan_communicator* communicator = NULL;
  check_code(rankscan_connect(NULL, &communicator));
  rank = rankscan_get_rank(communicator);
  uint64_t* carry = calloc(element_count, sizeof(uint64_t));
  double mean_us = 0;
  for (int pass = 0; pass < 2; ++pass) {
    const double start_us = get_time_us();
    check_code(rankscan_run_step_loop(communicator, &loop, carry, element_count, NULL));
    mean_us = (get_time_us() - start_us) / (double)loop.step_count;
  }
  uint64_t sum = 0;
  for (size_t index = 0; index < element_count; ++index) sum += carry[index];
  check_condition(sum == 2 * loop.step_count * kTouchCount * rankscan_get_size(communicator), "wrong total");
  if (rank == 0) printf("%.1f\n", mean_us);
  rankscan_close(communicator);
  rankscan_destroy_operator(callable_sum);
  free(carry);
  return EXIT_SUCCESS;
}
