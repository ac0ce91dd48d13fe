/* Assertions that the MPI test programs share. Define _GNU_SOURCE first. */
#ifndef RANKSCAN_TESTS_MPI_CHECKS_H
#define RANKSCAN_TESTS_MPI_CHECKS_H

#include <dlfcn.h>
#include <mpi.h>

#include "c/digit_map.h"

/* Checks the counts since the previous check. */
static inline void check_call_counts(int expected_executed, int expected_forwarded) {
  static uint64_t previous_executed;
  static uint64_t previous_forwarded;
  void (*get_call_counts)(uint64_t*, uint64_t*) = dlsym(RTLD_DEFAULT, "rankscan_mpi_get_call_counts");
  CHECK(get_call_counts != NULL);
  const uint64_t executed = previous_executed + expected_executed;
  const uint64_t forwarded = previous_forwarded + expected_forwarded;
  get_call_counts(&previous_executed, &previous_forwarded);
  CHECK(previous_executed == executed && previous_forwarded == forwarded);
}

static int handled_code = MPI_SUCCESS;

static inline void handle_error(MPI_Comm* communicator, int* code, ...) {
  (void)communicator;
  handled_code = *code;
}

static inline void check_error(int code, int expected_class) {
  int error_class = MPI_SUCCESS;
  MPI_Error_class(code, &error_class);
  CHECK(error_class == expected_class && handled_code == code);
}

#endif /* RANKSCAN_TESTS_MPI_CHECKS_H */
