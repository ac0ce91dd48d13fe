/* Usage: omitted_loop_test builtin|user
 * Rank 1 is killed in the first loop's on_finish, and its new process begins with the second loop. Only `fold` tells
 * the loops apart, and the operator has no value mask. See journal/c-operators-without-a-mask.md. */
#define _POSIX_C_SOURCE 200809L
#include <rankscan/rankscan.h>
#include <signal.h>
#include <string.h>

#include "digit_map.h"

typedef struct {
  int64_t deposit;
  int is_killed_in_finish;
} LoopContext;

static const char* add_deposits(void* context, const void* lower, const void* upper, void* result, size_t count) {
  (void)context;
  for (size_t index = 0; index < count; ++index) {
    ((int64_t*)result)[index] = ((const int64_t*)lower)[index] + ((const int64_t*)upper)[index];
  }
  return NULL;
}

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

int main(int argument_count, char** arguments) {
  rankscan_communicator* world = NULL;
  CHECK(argument_count == 2 && rankscan_connect(NULL, &world) == RANKSCAN_OK);
  int64_t carry = 0;
  rankscan_operator* user_operator = NULL;
  CHECK(rankscan_create_operator("add", add_deposits, NULL, &carry, sizeof(carry), RANKSCAN_OPERATOR_EXACT,
                                 &user_operator) == RANKSCAN_OK);
  const int is_restarted = rankscan_get_recovery_count(world) > 0;
  LoopContext context = {.deposit = is_restarted ? 2 : 1,
                         .is_killed_in_finish = !is_restarted && rankscan_get_rank(world) == 1};
  const rankscan_step_loop loop = {.struct_size = sizeof(loop),
                                   .operation = strcmp(arguments[1], "user") == 0
                                                    ? user_operator
                                                    : rankscan_get_builtin_operator(RANKSCAN_SUM, RANKSCAN_INT64),
                                   .step_count = 100,
                                   .context = &context,
                                   .fold = fold_deposit,
                                   .on_finish = finish_loop};
  CHECK(rankscan_run_step_loop(world, &loop, &carry, 1, NULL) == RANKSCAN_INVALID_ARGUMENT);
  CHECK(strstr(rankscan_get_error_message(), "has omitted step loop 1") != NULL);
  CHECK(strstr(rankscan_get_error_message(), "elements with padding need an operator with a value mask") != NULL);
  rankscan_destroy_operator(user_operator);
  rankscan_close(world);
  return EXIT_SUCCESS;
}
