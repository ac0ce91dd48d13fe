/* rankscan run -n P -- time_c COUNT ITERATIONS [calls|group|loop|lockstep]. The loop of time_cpp.cpp. */
#include <rankscan/rankscan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { kGroupSize = 100 };

typedef struct {
  rankscan_communicator* communicator;
  const rankscan_operator* sum;
  int scan_count;
  size_t count;
  const uint64_t* input;
  uint64_t* prefix; /* Has room for the results of a group. */
} Workload;

static void exit_with_error(const char* message) {
  fprintf(stderr, "%s\n", message);
  exit(EXIT_FAILURE);
}

static void check_code(rankscan_code code) {
  if (code != RANKSCAN_OK) exit_with_error(rankscan_get_error_message());
}

static double get_time_us(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec * 1e6 + (double)now.tv_nsec / 1e3;
}

static void run_group(const Workload* workload, int call_count) {
  rankscan_request* requests[kGroupSize];
  check_code(rankscan_begin_group(workload->communicator));
  for (int index = 0; index < call_count; ++index) {
    const rankscan_call call = {.struct_size = sizeof(call),
                                .collective = RANKSCAN_EXCLUSIVE_SCAN,
                                .count = workload->count,
                                .input = workload->input,
                                .prefix = workload->prefix + index * workload->count,
                                .operation = workload->sum};
    check_code(rankscan_start(workload->communicator, &call, &requests[index]));
  }
  check_code(rankscan_end_group(workload->communicator));
  for (int index = 0; index < call_count; ++index) {
    check_code(rankscan_wait(requests[index]));
    rankscan_destroy_request(requests[index]);
  }
}

static const char* fold_step(void* context, uint64_t step, const void* parameters, void* input) {
  (void)step, (void)parameters;
  const size_t count = ((const Workload*)context)->count;
  for (size_t index = 0; index < count; ++index) ((uint64_t*)input)[index] = 1;
  return NULL;
}

static const char* apply_step(void* context, uint64_t step, const void* parameters, void* state,
                              rankscan_step_output* output) {
  (void)parameters, (void)output;
  const Workload* workload = context;
  if (step + 1 != (uint64_t)workload->scan_count) return NULL;
  const uint64_t carry = step * rankscan_get_size(workload->communicator);
  for (size_t index = 0; index < workload->count; ++index) workload->prefix[index] = ((uint64_t*)state)[index] - carry;
  return NULL;
}

static void run_scans(Workload* workload, const char* mode) {
  if (strcmp(mode, "calls") == 0) {
    for (int index = 0; index < workload->scan_count; ++index) {
      check_code(rankscan_exclusive_scan(workload->communicator, workload->input, workload->prefix, workload->count,
                                         workload->sum));
    }
  } else if (strcmp(mode, "group") == 0) {
    for (int remaining_count = workload->scan_count; remaining_count > 0; remaining_count -= kGroupSize) {
      run_group(workload, remaining_count < kGroupSize ? remaining_count : kGroupSize);
    }
  } else if (strcmp(mode, "loop") == 0 || strcmp(mode, "lockstep") == 0) {
    const rankscan_step_loop loop = {.struct_size = sizeof(loop),
                                     .step_count = workload->scan_count,
                                     .window = strcmp(mode, "lockstep") == 0,
                                     .operation = workload->sum,
                                     .context = workload,
                                     .fold = fold_step,
                                     .apply = apply_step};
    uint64_t* carry = calloc(workload->count, sizeof(uint64_t));
    check_code(rankscan_run_step_loop(workload->communicator, &loop, carry, workload->count, NULL));
    free(carry);
  } else {
    exit_with_error("unknown mode");
  }
}

int main(int argc, char** argv) {
  if (argc != 3 && argc != 4) exit_with_error("usage: time_c COUNT ITERATIONS [MODE]");
  const size_t count = strtoul(argv[1], NULL, 10);
  const int iteration_count = atoi(argv[2]);
  uint64_t* input = calloc(count, sizeof(uint64_t));
  uint64_t* prefix = calloc(count * kGroupSize, sizeof(uint64_t));
  for (size_t index = 0; index < count; ++index) input[index] = 1;
  const rankscan_operator* sum = rankscan_get_builtin_operator(RANKSCAN_SUM, RANKSCAN_UINT64);
  rankscan_communicator* communicator = NULL;
  check_code(rankscan_connect(NULL, &communicator));
  Workload workload = {communicator, sum, iteration_count, count, input, prefix};
  double mean_us = 0;
  for (int pass = 0; pass < 2; ++pass) {
    check_code(rankscan_barrier(communicator));
    const double start_us = get_time_us();
    run_scans(&workload, argc == 4 ? argv[3] : "calls");
    mean_us = (get_time_us() - start_us) / iteration_count;
  }
  const int rank = rankscan_get_rank(communicator);
  for (size_t index = 0; index < count; ++index) {
    if (prefix[index] != (uint64_t)rank) exit_with_error("wrong prefix");
  }
  const rankscan_operator* maximum = rankscan_get_builtin_operator(RANKSCAN_MAX, RANKSCAN_FLOAT64);
  check_code(rankscan_all_reduce(communicator, &mean_us, &mean_us, 1, maximum));
  if (rank == 0) printf("%g\n", mean_us);
  rankscan_close(communicator);
  free(prefix);
  free(input);
  return EXIT_SUCCESS;
}
