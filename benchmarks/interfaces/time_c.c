/* rankscan run -n P -- time_c COUNT ITERATIONS. The loop of time_cpp.cpp. */
#include <rankscan/rankscan.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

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

int main(int argc, char** argv) {
  if (argc != 3) exit_with_error("usage: time_c COUNT ITERATIONS");
  const size_t count = strtoul(argv[1], NULL, 10);
  const int iteration_count = atoi(argv[2]);
  uint64_t* input = calloc(count, sizeof(uint64_t));
  uint64_t* prefix = calloc(count, sizeof(uint64_t));
  for (size_t index = 0; index < count; ++index) input[index] = 1;
  const rankscan_operator* sum = rankscan_get_builtin_operator(RANKSCAN_SUM, RANKSCAN_UINT64);
  rankscan_communicator* communicator = NULL;
  check_code(rankscan_connect(NULL, &communicator));
  double mean_us = 0;
  for (int pass = 0; pass < 2; ++pass) {
    check_code(rankscan_barrier(communicator));
    const double start_us = get_time_us();
    for (int iteration = 0; iteration < iteration_count; ++iteration) {
      check_code(rankscan_exclusive_scan(communicator, input, prefix, count, sum));
    }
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
