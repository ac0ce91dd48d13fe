/* Rank 1 is killed after the scan of step 3, and all ranks continue at that step's mark. */
#define _POSIX_C_SOURCE 200809L
#include <rankscan/rankscan.h>
#include <signal.h>

#include "digit_map.h"

typedef struct {
  int64_t step;
  int64_t total;
} State;

static rankscan_code run_steps(rankscan_communicator* world, State* state) {
  const rankscan_operator* sum = rankscan_get_builtin_operator(RANKSCAN_SUM, RANKSCAN_INT64);
  rankscan_code code = rankscan_restore_mark(world, state, sizeof(*state));
  while (code == RANKSCAN_OK && state->step < 6) {
    int64_t value = 100 * state->step;
    CHECK(rankscan_set_mark(world, state, sizeof(*state)) == RANKSCAN_OK);
    code = rankscan_all_reduce(world, &value, &value, 1, sum);
    if (state->step == 3 && rankscan_get_rank(world) == 1 && rankscan_get_recovery_count(world) == 0) raise(SIGKILL);
    state->total += value;
    ++state->step;
  }
  return code == RANKSCAN_OK ? rankscan_barrier(world) : code;
}

int main(void) {
  rankscan_communicator* world = NULL;
  CHECK(rankscan_connect(NULL, &world) == RANKSCAN_OK);
  State state = {0, 0};
  CHECK(rankscan_set_mark(world, &state, sizeof(state)) == RANKSCAN_INVALID_ARGUMENT);
  rankscan_code code = RANKSCAN_OK;
  while (rankscan_is_transient(code = run_steps(world, &state))) CHECK(rankscan_recover(world) == RANKSCAN_OK);
  CHECK(code == RANKSCAN_OK && state.total == 4500 && rankscan_get_recovery_count(world) == 1);
  CHECK(rankscan_set_mark(world, NULL, sizeof(state)) == RANKSCAN_INVALID_ARGUMENT);
  CHECK(rankscan_restore_mark(world, &state, sizeof(state)) == RANKSCAN_INVALID_ARGUMENT);
  rankscan_close(world);
  return EXIT_SUCCESS;
}
