/* One rank of the test of in-place steps and touched elements in the C API. Several ranks must share each core. */
#include <rankscan/rankscan.h>
#include <stddef.h>
#include <string.h>

#include "digit_map.h"

enum { kStepCount = 200, kElementCount = 50, kTouchCount = 3 };

/* The bytes after touch_count are padding, which every write fills with another value. */
typedef struct {
  uint8_t touch_count;
  DigitMap map;
} Element;

static const Element kIdentity = {0, {1, 0}};
static rankscan_communicator* world;
static rankscan_operator* compose;
static int rank;
static uint64_t application_count;
static size_t delay_count;                 /* The library skips applications only if they are costly. */
static uint64_t skipped_step = kStepCount; /* Rank 1 leaves the state unchanged in it. */
static size_t extra_index = SIZE_MAX;      /* If set, rank 1 touches it in apply. */

static void write_composition(const Element* lower, const Element* upper, Element* result) {
  static int padding;
  const uint8_t touch_count = (uint8_t)(lower->touch_count + upper->touch_count);
  const DigitMap map = compose_maps(lower->map, upper->map);
  memset(result, ++padding, sizeof(*result));
  result->touch_count = touch_count;
  result->map = map;
}

static const char* compose_elements(void* context, const void* lower, const void* upper, void* result, size_t count) {
  (void)context;
  application_count += count;
  for (volatile size_t iteration = 0; iteration < delay_count * count; ++iteration) {
  }
  for (size_t index = 0; index < count; ++index) {
    write_composition((const Element*)lower + index, (const Element*)upper + index, (Element*)result + index);
  }
  return NULL;
}

/* Neighboring ranks share elements, and in some steps a rank touches one element repeatedly. */
static size_t get_index(uint64_t step, int input_rank, uint64_t touch) {
  return (7 * step + (uint64_t)input_rank + touch * (step % 3)) % kElementCount;
}

static void update_element(uint64_t step, const void* surcharge, int input_rank, Element* element) {
  const Element input = {1, {3, step + *(const uint64_t*)surcharge + (uint64_t)input_rank}};
  write_composition(element, &input, element);
}

static const char* get_surcharge(void* context, uint64_t step, const void* carry, void* surcharge) {
  (void)context, (void)step;
  *(uint64_t*)surcharge = ((const Element*)carry)[4].map.offset % 3;
  return NULL;
}

/* Returns the sum of the offsets that it has read. */
static uint64_t update_vector(uint64_t step, const void* surcharge, int input_rank, Element* vector) {
  uint64_t digest = 0;
  for (uint64_t touch = 0; touch < kTouchCount; ++touch) {
    Element* element = vector + get_index(step, input_rank, touch);
    digest += element->map.offset;
    update_element(step, surcharge, input_rank, element);
  }
  return digest;
}

static const char* fold_dense(void* context, uint64_t step, const void* surcharge, void* input) {
  (void)context;
  update_vector(step, surcharge, rank, input);
  return NULL;
}

static const char* apply_dense(void* context, uint64_t step, const void* surcharge, void* state,
                               rankscan_step_output* output) {
  (void)context;
  if (rank != 1 || step != skipped_step) rankscan_add_to_digest(output, update_vector(step, surcharge, rank, state));
  return NULL;
}

static const char* apply_sparse(void* context, uint64_t step, const void* surcharge, rankscan_sparse_vector* state,
                                rankscan_step_output* output) {
  (void)context;
  if (output != NULL && rank == 1 && extra_index != SIZE_MAX && rankscan_touch_element(state, extra_index) == NULL) {
    return "this message is replaced";
  }
  for (uint64_t touch = 0; touch < kTouchCount; ++touch) {
    Element* element = rankscan_touch_element(state, get_index(step, rank, touch));
    if (output != NULL) rankscan_add_to_digest(output, element->map.offset);
    update_element(step, surcharge, rank, element);
  }
  return NULL;
}

static const char* fold_sparse(void* context, uint64_t step, const void* surcharge, rankscan_sparse_vector* input) {
  return apply_sparse(context, step, surcharge, input, NULL);
}

static rankscan_step_loop make_loop(int is_sparse) {
  return (rankscan_step_loop){.struct_size = sizeof(rankscan_step_loop),
                              .step_count = kStepCount,
                              .operation = compose,
                              .parameter_bytes = sizeof(uint64_t),
                              .get_parameters = get_surcharge,
                              .fold = is_sparse ? NULL : fold_dense,
                              .apply = is_sparse ? NULL : apply_dense,
                              .is_in_place = !is_sparse,
                              .fold_sparse = is_sparse ? fold_sparse : NULL,
                              .apply_sparse = is_sparse ? apply_sparse : NULL};
}

/* Compares the result of a loop that succeeds with that of the sequential program. */
static rankscan_code run_checked_loop(const rankscan_step_loop* loop) {
  Element carry[kElementCount];
  Element expected[kElementCount];
  for (uint64_t index = 0; index < kElementCount; ++index) carry[index] = expected[index] = (Element){0, {1, index}};
  rankscan_step_loop_summary summary = {.struct_size = sizeof(summary)};
  const rankscan_code code = rankscan_run_step_loop(world, loop, carry, kElementCount, &summary);
  if (code != RANKSCAN_OK) return code;
  uint64_t digest = 0;
  for (uint64_t step = 0, surcharge = 0; step < kStepCount; ++step) {
    get_surcharge(NULL, step, expected, &surcharge);
    for (int other = 0; other < rankscan_get_size(world); ++other)
      digest += update_vector(step, &surcharge, other, expected);
  }
  CHECK(summary.digest == (loop->apply != NULL || loop->apply_sparse != NULL ? digest : 0));
  for (size_t index = 0; index < kElementCount; ++index) {
    CHECK(are_equal(carry[index].map, expected[index].map) && carry[index].touch_count == expected[index].touch_count);
  }
  return code;
}

static void check_failure(const rankscan_step_loop* loop, const char* message) {
  CHECK(run_checked_loop(loop) != RANKSCAN_OK);
  check_condition(strstr(rankscan_get_error_message(), message) != NULL, rankscan_get_error_message(), __FILE__,
                  __LINE__);
  CHECK(rankscan_recover(world) == RANKSCAN_OK);
}

static void test_results_equal_the_sequential_program_with_and_without_apply(void) {
  for (int is_sparse = 0; is_sparse < 2; ++is_sparse) {
    rankscan_step_loop loop = make_loop(is_sparse);
    CHECK(run_checked_loop(&loop) == RANKSCAN_OK);
    loop.has_uniform_parameters = 1;
    CHECK(run_checked_loop(&loop) == RANKSCAN_OK);
    loop.apply = NULL;
    loop.apply_sparse = NULL;
    CHECK(run_checked_loop(&loop) == RANKSCAN_OK);
  }
}

static void test_a_broken_promise_and_an_invalid_index_fail_on_all_ranks(void) {
  rankscan_step_loop loop = make_loop(0);
  skipped_step = 40;
  check_failure(&loop, "step 40");
  skipped_step = kStepCount;
  loop.apply_sparse = apply_sparse;
  check_failure(&loop, "and also fold_sparse or apply_sparse");
  loop = make_loop(1);
  extra_index = kElementCount;
  check_failure(&loop, "index 50 is out of range");
  extra_index = SIZE_MAX;
}

static const char* subtract_numbers(void* context, const void* lower, const void* upper, void* result, size_t count) {
  (void)context;
  for (size_t index = 0; index < count; ++index) {
    ((int64_t*)result)[index] = ((const int64_t*)lower)[index] - ((const int64_t*)upper)[index];
  }
  return NULL;
}

static const char* fold_one(void* context, uint64_t step, const void* parameters, void* input) {
  (void)context, (void)step, (void)parameters;
  *(int64_t*)input = 1;
  return NULL;
}

static const char* get_rank_surcharge(void* context, uint64_t step, const void* carry, void* surcharge) {
  (void)context, (void)step, (void)carry;
  *(uint64_t*)surcharge = rank == 1;
  return NULL;
}

static void test_a_false_exactness_or_uniformity_fails_on_all_ranks(void) {
  int64_t carry = 0;
  rankscan_operator* subtract = NULL;
  CHECK(rankscan_create_operator("subtract", subtract_numbers, NULL, &carry, sizeof(carry), RANKSCAN_OPERATOR_EXACT,
                                 &subtract) == RANKSCAN_OK);
  rankscan_step_loop loop = {.struct_size = sizeof(loop), .step_count = 3, .operation = subtract, .fold = fold_one};
  CHECK(rankscan_run_step_loop(world, &loop, &carry, 1, NULL) == RANKSCAN_INVALID_ARGUMENT);
  CHECK(strstr(rankscan_get_error_message(), "step 0: verification failed") != NULL);
  CHECK(rankscan_recover(world) == RANKSCAN_OK);
  rankscan_destroy_operator(subtract);

  loop = make_loop(0);
  loop.get_parameters = get_rank_surcharge;
  loop.has_uniform_parameters = 1;
  check_failure(&loop, "different values on different ranks");
}

static void test_a_structure_of_another_size_is_refused(void) {
  rankscan_step_loop loop = make_loop(1);
  loop.struct_size -= sizeof(uint64_t);
  check_failure(&loop, "loop->struct_size");
  loop.struct_size = 168; /* That of release 0.3, whose fields have other offsets. */
  check_failure(&loop, "recompile a program");
  loop.struct_size = sizeof(loop) + sizeof(uint64_t);
  check_failure(&loop, "loop->struct_size");

  loop.struct_size = sizeof(loop);
  Element carry[kElementCount] = {{0}};
  rankscan_step_loop_summary summary = {.struct_size = sizeof(summary) - sizeof(uint64_t), .digest = 7};
  CHECK(rankscan_run_step_loop(world, &loop, carry, kElementCount, &summary) == RANKSCAN_INVALID_ARGUMENT);
  CHECK(strstr(rankscan_get_error_message(), "summary->struct_size") != NULL);
  CHECK(summary.digest == 7);
  CHECK(rankscan_recover(world) == RANKSCAN_OK);
}

static rankscan_operator* create_operator(uint32_t flags) {
  Element mask;
  memset(&mask, 0, sizeof(mask));
  memset(&mask.touch_count, 0xff, sizeof(mask.touch_count));
  memset(&mask.map, 0xff, sizeof(mask.map));
  rankscan_operator* operation = NULL;
  CHECK(rankscan_create_operator("compose", compose_elements, NULL, &kIdentity, sizeof(Element),
                                 flags | RANKSCAN_OPERATOR_ELEMENT_WISE, &operation) == RANKSCAN_OK);
  CHECK(rankscan_set_value_mask(operation, NULL) == RANKSCAN_INVALID_ARGUMENT);
  CHECK(rankscan_set_value_mask(operation, &mask) == RANKSCAN_OK);
  return operation;
}

static uint64_t count_applications(uint32_t flags) {
  rankscan_operator* operation = create_operator(flags);
  rankscan_step_loop loop = make_loop(0);
  loop.operation = operation;
  loop.is_in_place = 0;
  loop.window = 4;
  application_count = 0;
  CHECK(run_checked_loop(&loop) == RANKSCAN_OK);
  rankscan_destroy_operator(operation);
  uint64_t total = 0;
  CHECK(rankscan_all_reduce(world, &application_count, &total, 1,
                            rankscan_get_builtin_operator(RANKSCAN_SUM, RANKSCAN_UINT64)) == RANKSCAN_OK);
  return total;
}

static void test_an_exact_identity_saves_applications(void) {
  delay_count = 5000;
  /* It saves those of the prediction, but the verification applies a C operator to whole vectors. */
  const uint64_t verification_count = (uint64_t)kStepCount * kElementCount * (uint64_t)rankscan_get_size(world);
  const uint64_t prediction_count = count_applications(RANKSCAN_OPERATOR_EXACT) - verification_count;
  CHECK(2 * (count_applications(RANKSCAN_OPERATOR_EXACT | RANKSCAN_OPERATOR_EXACT_IDENTITY) - verification_count) <
        prediction_count);
  delay_count = 0;
}

int main(void) {
  CHECK(rankscan_connect(NULL, &world) == RANKSCAN_OK);
  rank = rankscan_get_rank(world);
  compose = create_operator(RANKSCAN_OPERATOR_EXACT);

  test_results_equal_the_sequential_program_with_and_without_apply();
  test_a_structure_of_another_size_is_refused();
  test_an_exact_identity_saves_applications();
  test_a_false_exactness_or_uniformity_fails_on_all_ranks();
  test_a_broken_promise_and_an_invalid_index_fail_on_all_ranks();

  rankscan_destroy_operator(compose);
  rankscan_close(world);
  return EXIT_SUCCESS;
}
