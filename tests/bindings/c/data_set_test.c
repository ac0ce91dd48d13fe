/* One rank of the test of data sets, partitions and the step function in the C API. Rank 1 is killed once. */
#define _POSIX_C_SOURCE 200809L
#include <rankscan/rankscan.h>
#include <signal.h>
#include <string.h>

#include "digit_map.h"

enum { kStepCount = 40, kPartitionCount = 7, kElementCount = 3, kTaskCount = 2 };

static rankscan_communicator* world;
static uint64_t fatal_step = kStepCount;

static const char* compose_elements(void* context, const void* lower, const void* upper, void* result, size_t count) {
  (void)context;
  for (size_t index = 0; index < count; ++index) {
    ((DigitMap*)result)[index] = compose_maps(((const DigitMap*)lower)[index], ((const DigitMap*)upper)[index]);
  }
  return NULL;
}

static uint8_t make_event(uint64_t step, uint64_t partition, size_t task_index) {
  return (uint8_t)(31 * step + 7 * partition + task_index);
}

/* A context makes task 1 append to a partition that does not exist, and ignore the error. */
static const char* write_task(void* context, size_t task_index, rankscan_data_set_writer* writer) {
  for (uint64_t step = 0; step < kStepCount; ++step) {
    for (uint64_t partition = 0; partition < kPartitionCount; ++partition) {
      const uint8_t event = make_event(step, partition, task_index);
      rankscan_append_to_cell(writer, step, partition, &event, 1);
    }
  }
  if (context != NULL && task_index == 1) rankscan_append_to_cell(writer, 0, kPartitionCount, "", 1);
  return NULL;
}

static uint64_t apply_event(uint8_t event, DigitMap* element) {
  *element = compose_maps(*element, (DigitMap){3, event});
  return element->offset;
}

static const char* run_dense_step(void* context, const rankscan_step_context* step, const void* parameters, void* state,
                                  rankscan_step_output* output) {
  (void)context, (void)parameters;
  if (step->step == fatal_step && !step->is_prediction) raise(SIGKILL);
  for (size_t index = 0; index < step->input_bytes; ++index) {
    const uint8_t event = ((const uint8_t*)step->input)[index];
    rankscan_add_to_digest(output, step->partition * apply_event(event, (DigitMap*)state + event % kElementCount));
  }
  return NULL;
}

static const char* run_sparse_step(void* context, const rankscan_step_context* step, const void* parameters,
                                   rankscan_sparse_vector* state, rankscan_step_output* output) {
  (void)context, (void)parameters;
  for (size_t index = 0; index < step->input_bytes; ++index) {
    const uint8_t event = ((const uint8_t*)step->input)[index];
    DigitMap* element = rankscan_touch_element(state, event % kElementCount);
    if (element != NULL) rankscan_add_to_digest(output, step->partition * apply_event(event, element));
  }
  return NULL;
}

static void check_loop(rankscan_step_loop loop, const char* name) {
  DigitMap carry[kElementCount] = {{1, 0}, {1, 1}, {1, 2}};
  DigitMap expected_carry[kElementCount] = {{1, 0}, {1, 1}, {1, 2}};
  uint64_t expected_digest = 0;
  for (uint64_t index = 0; index < kStepCount * kPartitionCount * kTaskCount; ++index) {
    const uint64_t partition = index / kTaskCount % kPartitionCount;
    const uint8_t event = make_event(index / kTaskCount / kPartitionCount, partition, index % kTaskCount);
    expected_digest += partition * apply_event(event, expected_carry + event % kElementCount);
  }
  const rankscan_identity_entry identity = {"loop", name};
  const rankscan_output_options output = {.struct_size = sizeof(output), .identity = &identity, .identity_count = 1};
  rankscan_step_loop_summary summary = {.struct_size = sizeof(summary)};
  loop.output = &output;
  CHECK(rankscan_run_step_loop(world, &loop, carry, kElementCount, &summary) == RANKSCAN_OK);
  CHECK(summary.step_count == kStepCount && summary.digest == expected_digest);
  CHECK(memcmp(carry, expected_carry, sizeof(carry)) == 0);
}

/* Element 1 pays a fee from the 101st partition on. */
static const char* run_deposit(void* context, const rankscan_step_context* step, const void* parameters, void* state,
                               rankscan_step_output* output) {
  (void)context, (void)step, (void)parameters, (void)output;
  double* balances = state;
  balances[1] = balances[1] + 0.05 + (balances[1] > 9.95 ? 0.04 : 0.05);
  return NULL;
}

static int are_balances_close(void* context, const void* expected, const void* actual) {
  (void)context;
  const double difference = *(const double*)expected - *(const double*)actual;
  return difference > -1e-9 && difference < 1e-9;
}

static void check_rounding_step(void) {
  const rankscan_step_loop loop = {.struct_size = sizeof(loop),
                                   .step_count = 9,
                                   .operation = rankscan_get_builtin_operator(RANKSCAN_SUM, RANKSCAN_FLOAT64),
                                   .step = run_deposit,
                                   .partition_count = 14,
                                   .are_close = are_balances_close};
  double balances[2] = {0, 0};
  CHECK(rankscan_run_step_loop(world, &loop, balances, 2, NULL) == RANKSCAN_INVALID_ARGUMENT);
  CHECK(strstr(rankscan_get_error_message(), "step 7: verification failed on partition 2: element 1") != NULL);
}

static void check_cells(const rankscan_data_set* data_set) {
  rankscan_data_set_description description = {.struct_size = sizeof(description)};
  CHECK(rankscan_get_data_set_description(data_set, &description) == RANKSCAN_OK);
  CHECK(description.step_count == kStepCount && description.partition_count == kPartitionCount);
  CHECK(description.byte_count == (uint64_t)kStepCount * kPartitionCount * kTaskCount);
  CHECK(strcmp(description.metadata, "digits") == 0);
  rankscan_data_set_reader* reader = NULL;
  const void* cell = NULL;
  size_t byte_count = 0;
  const uint8_t expected[kTaskCount] = {make_event(5, 6, 0), make_event(5, 6, 1)};
  CHECK(rankscan_create_data_set_reader(data_set, &reader) == RANKSCAN_OK);
  CHECK(rankscan_read_cell(reader, 5, 6, &cell, &byte_count) == RANKSCAN_OK);
  CHECK(byte_count == kTaskCount && memcmp(cell, expected, kTaskCount) == 0);
  CHECK(rankscan_read_cell(reader, kStepCount, 0, &cell, &byte_count) == RANKSCAN_INVALID_ARGUMENT);
  rankscan_destroy_data_set_reader(reader);
}

int main(int argument_count, char** arguments) {
  CHECK(argument_count == 2 && rankscan_connect(NULL, &world) == RANKSCAN_OK);
  if (rankscan_get_rank(world) == 1 && rankscan_get_recovery_count(world) == 0) fatal_step = kStepCount / 2;
  const char* const task_names[kTaskCount] = {"first", "second"};
  rankscan_data_set_options options = {.struct_size = sizeof(options),
                                       .directory = arguments[1],
                                       .step_count = kStepCount,
                                       .partition_count = kPartitionCount,
                                       .metadata = "digits",
                                       .task_names = task_names,
                                       .task_count = kTaskCount,
                                       .write_task = write_task};
  rankscan_data_set* data_set = NULL;
  CHECK(rankscan_write_data_set(world, &options, &data_set) == RANKSCAN_OK);

  const DigitMap identity = {1, 0};
  const uint32_t flags = RANKSCAN_OPERATOR_EXACT | RANKSCAN_OPERATOR_ELEMENT_WISE;
  rankscan_operator* compose = NULL;
  CHECK(rankscan_create_operator("digits", compose_elements, NULL, &identity, sizeof(identity), flags, &compose) ==
        RANKSCAN_OK);
  rankscan_step_loop loop = {.struct_size = sizeof(loop), .operation = compose, .input = data_set};
  loop.step = run_dense_step;
  check_loop(loop, "dense");
  CHECK(rankscan_get_recovery_count(world) > 0);
  loop.step = NULL;
  loop.step_sparse = run_sparse_step;
  check_loop(loop, "sparse");
  check_rounding_step();

  rankscan_data_set* opened = NULL;
  CHECK(rankscan_open_data_set(world, arguments[1], &opened) == RANKSCAN_OK && opened != NULL);
  check_cells(opened);
  CHECK(rankscan_barrier(world) == RANKSCAN_OK);
  rankscan_close_data_set(opened);
  rankscan_close_data_set(data_set);

  char invalid_directory[4096];
  snprintf(invalid_directory, sizeof(invalid_directory), "%s-invalid", arguments[1]);
  const rankscan_identity_entry invalid_identity = {"case", "invalid"};
  options.directory = options.context = invalid_directory;
  options.identity = &invalid_identity;
  options.identity_count = 1;
  CHECK(rankscan_write_data_set(world, &options, &data_set) == RANKSCAN_INVALID_ARGUMENT && data_set == NULL);
  CHECK(strstr(rankscan_get_error_message(), "partition") != NULL);
  rankscan_destroy_operator(compose);
  rankscan_close(world);
  return 0;
}
