/* Rank 1 is killed in the first loop's on_finish, and its new process begins with the second loop. */
#define _POSIX_C_SOURCE 200809L
#include <rankscan/rankscan.h>
#include <signal.h>
#include <string.h>

#include "digit_map.h"

typedef struct {
  int64_t deposit;
  int is_killed_in_finish;
} LoopContext;

static const char* fold_deposit(void* context, uint64_t step, const void* parameters, void* input) {
  (void)step;
  (void)parameters;
  *(int64_t*)input = ((const LoopContext*)context)->deposit;
  return NULL;
}

static const char* finish_loop(void* context, const rankscan_step_loop_summary* summary, const void* carry) {
  (void)summary;
  (void)carry;
  if (((const LoopContext*)context)->is_killed_in_finish) raise(SIGKILL);
  return NULL;
}

int main(void) {
  rankscan_communicator* world = NULL;
  CHECK(rankscan_connect(NULL, &world) == RANKSCAN_OK);
  int64_t carry = 0;
  const int is_restarted = rankscan_get_recovery_count(world) > 0;
  LoopContext context = {.deposit = is_restarted ? 2 : 1,
                         .is_killed_in_finish = !is_restarted && rankscan_get_rank(world) == 1};
  const rankscan_identity_entry day = {"day", is_restarted ? "2" : "1"};
  const rankscan_output_options output = {.struct_size = sizeof(output), .identity = &day, .identity_count = 1};
  const rankscan_step_loop loop = {.struct_size = sizeof(loop),
                                   .operation = rankscan_get_builtin_operator(RANKSCAN_SUM, RANKSCAN_INT64),
                                   .output = &output,
                                   .step_count = 100,
                                   .context = &context,
                                   .fold = fold_deposit,
                                   .on_finish = finish_loop};
  CHECK(rankscan_run_step_loop(world, &loop, &carry, 1, NULL) == RANKSCAN_INVALID_ARGUMENT);
  CHECK(strstr(rankscan_get_error_message(), "the day is 1 on rank 0, but 2 on rank 1") != NULL);
  rankscan_close(world);
  return EXIT_SUCCESS;
}
