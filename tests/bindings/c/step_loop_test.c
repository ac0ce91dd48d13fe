/* One rank of the test of the C API's step loop. It runs with at least 3 ranks, and one restart must be allowed. */
#define _XOPEN_SOURCE 700
#include <ftw.h>
#include <rankscan/rankscan.h>
#include <signal.h>
#include <string.h>

#include "digit_map.h"

enum { kStepCount = 300, kNoStep = kStepCount };

typedef struct {
  uint64_t failing_step;
  uint64_t stop_step;
  uint64_t first_step;
  uint64_t step_count;
  uint64_t saved_step_count;
  DigitMap final_carry;
} Context;

static const DigitMap kInitial = {1, 7};
static const Context kDefaultContext = {.failing_step = kNoStep, .stop_step = UINT64_MAX};
static rankscan_communicator* world;
static rankscan_operator* compose;
static int rank;
static int size;

static const char* apply_compose(void* context, const void* lower, const void* upper, void* result, size_t count) {
  CHECK(context == NULL && count == 1);
  *(DigitMap*)result = compose_maps(*(const DigitMap*)lower, *(const DigitMap*)upper);
  return NULL;
}

static uint64_t compute_surcharge(DigitMap carry) { return carry.offset % 13 == 0; }

static DigitMap make_step_input(uint64_t step, uint64_t surcharge, int input_rank) {
  return (DigitMap){3, step + surcharge + (uint64_t)input_rank};
}

static const char* get_parameters(void* context, uint64_t step, const void* carry, void* parameters) {
  CHECK(context != NULL && step < kStepCount && *(uint64_t*)parameters == 0);
  *(uint64_t*)parameters = compute_surcharge(*(const DigitMap*)carry);
  return NULL;
}

static const char* fold_step(void* context, uint64_t step, const void* parameters, void* input) {
  *(DigitMap*)input = make_step_input(step, *(const uint64_t*)parameters, rank);
  return step == ((Context*)context)->failing_step && rank == 1 ? "invalid trade" : NULL;
}

static const char* apply_step(void* context, uint64_t step, const void* parameters, void* state,
                              rankscan_step_output* output) {
  CHECK(context != NULL && step < kStepCount && *(const uint64_t*)parameters <= 1);
  rankscan_add_to_digest(output, ((DigitMap*)state)->offset);
  if (rankscan_is_output_stored(output)) CHECK(rankscan_append_output(output, state, sizeof(DigitMap)) == RANKSCAN_OK);
  return NULL;
}

static int is_stop_requested(void* context) {
  return ((Context*)context)->step_count >= ((Context*)context)->stop_step;
}

static const char* record_progress(void* context, uint64_t step_count, uint64_t saved_step_count) {
  ((Context*)context)->step_count = step_count;
  ((Context*)context)->saved_step_count = saved_step_count;
  return NULL;
}

static const char* record_start(void* context, uint64_t first_step) {
  ((Context*)context)->first_step = first_step;
  return NULL;
}

static const char* finish_after_a_killed_rank(void* context, const rankscan_step_loop_summary* summary,
                                              const void* carry) {
  CHECK(summary->step_count == kStepCount);
  if (rank == 1 && rankscan_get_recovery_count(world) == 0) raise(SIGKILL);
  if (rankscan_barrier(world) != RANKSCAN_OK) return rankscan_get_error_message();
  ((Context*)context)->final_carry = *(const DigitMap*)carry;
  return NULL;
}

/* A job whose ranks can restart accepts equal loops only with an identity. */
static const rankscan_identity_entry kIdentityEntry = {"loop", "repeated"};
static const rankscan_output_options kOutput = {
    .struct_size = sizeof(kOutput), .identity = &kIdentityEntry, .identity_count = 1};

static rankscan_step_loop make_loop(Context* context) {
  return (rankscan_step_loop){.struct_size = sizeof(rankscan_step_loop),
                              .step_count = kStepCount,
                              .operation = compose,
                              .parameter_bytes = sizeof(uint64_t),
                              .output = &kOutput,
                              .context = context,
                              .get_parameters = get_parameters,
                              .fold = fold_step,
                              .apply = apply_step,
                              .is_stop_requested = is_stop_requested,
                              .on_progress = record_progress,
                              .on_start = record_start};
}

/* Runs `loop`, and compares its result and its output, if it has any, with those of the sequential program. */
static rankscan_step_loop_summary check_complete_run(const rankscan_step_loop* loop) {
  rankscan_step_loop_summary summary = {.struct_size = sizeof(summary)};
  DigitMap carry = kInitial;
  CHECK(rankscan_run_step_loop(world, loop, &carry, 1, &summary) == RANKSCAN_OK);
  rankscan_output_reader* reader = NULL;
  if (loop->output != NULL && loop->output->directory != NULL) {
    CHECK(rankscan_open_output(&loop->output->directory, 1, &reader) == RANKSCAN_OK);
  }
  DigitMap expected = kInitial;
  uint64_t expected_digest = 0;
  for (uint64_t step = 0; step < kStepCount; ++step) {
    const uint64_t surcharge = compute_surcharge(expected);
    for (int input_rank = 0; input_rank < size; ++input_rank) {
      DigitMap record;
      size_t read_count = 0;
      if (reader != NULL) {
        CHECK(rankscan_read_output(reader, &record, sizeof(record), &read_count) == RANKSCAN_OK);
        CHECK(read_count == sizeof(record) && are_equal(record, expected));
      }
      expected_digest += expected.offset;
      expected = compose_maps(expected, make_step_input(step, surcharge, input_rank));
    }
  }
  rankscan_close_output(reader);
  CHECK(are_equal(carry, expected) && summary.digest == expected_digest && !summary.is_stopped);
  return summary;
}

static void test_loop_recovers_from_a_failed_call_in_a_callback(void) {
  Context context = kDefaultContext;
  rankscan_step_loop loop = make_loop(&context);
  const rankscan_identity_entry name = {"loop", "first"};
  const rankscan_output_options output = {.struct_size = sizeof(output), .identity = &name, .identity_count = 1};
  loop.output = &output;
  loop.on_finish = finish_after_a_killed_rank;
  check_complete_run(&loop);
  CHECK(rankscan_get_recovery_count(world) == 1 && context.final_carry.scale % 2 == 1);
}

static void test_result_is_independent_of_the_window(void) {
  const uint64_t windows[] = {0, 1, 32};
  for (size_t index = 0; index < COUNT_OF(windows); ++index) {
    Context context = kDefaultContext;
    rankscan_step_loop loop = make_loop(&context);
    loop.window = windows[index];
    const rankscan_step_loop_summary summary = check_complete_run(&loop);
    if (loop.window != 0) CHECK((summary.discarded_step_count > 0) == (loop.window > 1));
  }
}

static void test_summary_counts_chained_steps_unless_it_is_from_an_earlier_header(void) {
  Context context = kDefaultContext;
  rankscan_step_loop loop = make_loop(&context);
  loop.window = 32;
  CHECK(check_complete_run(&loop).chained_step_count == 0);
  loop.has_uniform_parameters = 1;
  CHECK(check_complete_run(&loop).chained_step_count > 0);
}

static void test_errors_of_one_rank_reach_all_ranks_and_leave_the_carry(void) {
  Context context = kDefaultContext;
  context.failing_step = 40;
  rankscan_step_loop loop = make_loop(&context);
  DigitMap carry = kInitial;
  CHECK(rankscan_run_step_loop(world, &loop, &carry, 1, NULL) == RANKSCAN_OPERATOR_FAILED);
  CHECK(strstr(rankscan_get_error_message(), "step 40: fold failed on rank 1: invalid trade") != NULL);
  CHECK(are_equal(carry, kInitial) && rankscan_recover(world) == RANKSCAN_OK);
  if (rank == 2) loop.fold = NULL;
  CHECK(rankscan_run_step_loop(world, &loop, &carry, 1, NULL) == RANKSCAN_INVALID_ARGUMENT);
  CHECK(strstr(rankscan_get_error_message(), "loop->fold is NULL") != NULL && rankscan_recover(world) == RANKSCAN_OK);
}

static const char* add_bounded(void* context, const void* lower, const void* upper, void* result, size_t count) {
  CHECK(context == NULL && count == 1);
  *(int*)result = *(const int*)lower + *(const int*)upper;
  return abs(*(int*)result) > 100 ? "the sum exceeds 100" : NULL;
}

/* Ranks 0 to 3 fold 60, 60, -60 and -60, so the total is 0, but the prefix of rank 2 overflows. */
static const char* fold_large_values(void* context, uint64_t step, const void* parameters, void* input) {
  CHECK(context == NULL && step < kStepCount && parameters != NULL);
  if (rank < 4) *(int*)input = rank < 2 ? 60 : -60;
  return NULL;
}

static const char* add_state_to_digest(void* context, uint64_t step, const void* parameters, void* state,
                                       rankscan_step_output* output) {
  CHECK(context == NULL && step < kStepCount && parameters != NULL);
  if (rank == 2) rankscan_add_to_digest(output, (uint64_t)(*(int*)state));
  return NULL;
}

static void test_operator_fails_the_loop_only_if_a_state_overflows(void) {
  const int identity = 0;
  rankscan_operator* bounded_sum = NULL;
  CHECK(rankscan_create_operator("bounded-sum", add_bounded, NULL, &identity, sizeof(identity), RANKSCAN_OPERATOR_EXACT,
                                 &bounded_sum) == RANKSCAN_OK);
  const rankscan_step_loop loop = {.struct_size = sizeof(loop),
                                   .operation = bounded_sum,
                                   .output = &kOutput,
                                   .step_count = 10,
                                   .fold = fold_large_values,
                                   .apply = add_state_to_digest};
  rankscan_step_loop_summary summary = {.struct_size = sizeof(summary)};
  int carry = -50;
  CHECK(rankscan_run_step_loop(world, &loop, &carry, 1, &summary) == RANKSCAN_OK);
  CHECK(carry == -50 && summary.digest == 700);
  carry = 0;
  CHECK(rankscan_run_step_loop(world, &loop, &carry, 1, NULL) == RANKSCAN_OPERATOR_FAILED);
  CHECK(strstr(rankscan_get_error_message(), "step 0: the operator of the scan failed: the sum exceeds 100") != NULL);
  rankscan_destroy_operator(bounded_sum);
}

static int remove_entry(const char* path, const struct stat* status, int type, struct FTW* position) {
  (void)status, (void)type, (void)position;
  return remove(path);
}

static void test_stopped_loop_resumes_from_its_output_directory(void) {
  char directory[] = "c-step-loop-XXXXXX";
  if (rank == 0) CHECK(mkdtemp(directory) != NULL);
  CHECK(rankscan_broadcast(world, directory, sizeof(directory), 0) == RANKSCAN_OK);
  const rankscan_identity_entry identity = {"input", "generated"};
  const rankscan_output_options output = {.struct_size = sizeof(output),
                                          .directory = directory,
                                          .resume = 1,
                                          .identity = &identity,
                                          .identity_count = 1,
                                          .metadata = "[16]"};
  rankscan_output_reader* reader = NULL;
  CHECK(rankscan_open_output(&output.directory, 1, &reader) != RANKSCAN_OK && reader == NULL);
  CHECK(rankscan_open_output(&output.directory, 0, &reader) != RANKSCAN_OK && reader == NULL);

  Context context = kDefaultContext;
  if (rank == 2) context.stop_step = 100;
  rankscan_step_loop loop = make_loop(&context);
  loop.window = 8;
  loop.output = &output;
  rankscan_step_loop_summary summary = {.struct_size = sizeof(summary)};
  DigitMap carry = kInitial;
  CHECK(rankscan_run_step_loop(world, &loop, &carry, 1, &summary) == RANKSCAN_OK);
  CHECK(summary.is_stopped && summary.step_count >= 100 && context.saved_step_count == summary.step_count);

  rankscan_output_description description = {.struct_size = sizeof(description)};
  uint64_t byte_count = 0;
  CHECK(rankscan_open_output(&output.directory, 1, &reader) != RANKSCAN_OK && reader == NULL);
  CHECK(rankscan_open_partial_output(&output.directory, 1, &reader) == RANKSCAN_OK);
  CHECK(rankscan_get_output_description(reader, &description) == RANKSCAN_OK);
  CHECK(description.step_count == kStepCount && description.saved_step_count == summary.step_count);
  CHECK(strcmp(description.identity[0].value, "generated") == 0 && strcmp(description.metadata, "[16]") == 0);
  CHECK(rankscan_skip_output(reader, UINT64_MAX, &byte_count) == RANKSCAN_OK);
  CHECK(byte_count == summary.step_count * (uint64_t)size * sizeof(DigitMap));
  rankscan_close_output(reader);

  context = kDefaultContext;
  check_complete_run(&loop);
  CHECK(context.first_step == summary.step_count && rankscan_barrier(world) == RANKSCAN_OK);
  if (rank == 0) CHECK(nftw(directory, remove_entry, 8, FTW_DEPTH | FTW_PHYS) == 0);
}

/* With an argument, it expects --algorithm chained-tree. */
int main(int argument_count, char** arguments) {
  const DigitMap identity = {1, 0};
  CHECK(rankscan_connect(NULL, &world) == RANKSCAN_OK);
  CHECK(rankscan_create_operator("compose", apply_compose, NULL, &identity, sizeof(identity), RANKSCAN_OPERATOR_EXACT,
                                 &compose) == RANKSCAN_OK);
  rank = rankscan_get_rank(world);
  size = rankscan_get_size(world);

  if (argument_count > 1) {
    CHECK(strcmp(arguments[1], "chained") == 0);
    test_summary_counts_chained_steps_unless_it_is_from_an_earlier_header();
  } else {
    test_loop_recovers_from_a_failed_call_in_a_callback(); /* First, because the restarted rank begins here. */
    test_result_is_independent_of_the_window();
    test_errors_of_one_rank_reach_all_ranks_and_leave_the_carry();
    test_operator_fails_the_loop_only_if_a_state_overflows();
    test_stopped_loop_resumes_from_its_output_directory();
  }

  rankscan_destroy_operator(compose);
  rankscan_close(world);
  return EXIT_SUCCESS;
}
