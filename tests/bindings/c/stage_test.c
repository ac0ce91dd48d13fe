/* One rank of the test of a C task's errors and interrupts. The arguments are the case and an empty directory. */
#define _POSIX_C_SOURCE 200809L
#include <errno.h>
#include <rankscan/rankscan.h>
#include <signal.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "digit_map.h"

enum { kTaskCount = 12, kMaxTaskCount = 200000 };

static rankscan_communicator* world;
static int has_faulty_disk;
static volatile sig_atomic_t is_interrupted;

static void sleep_briefly(void) { nanosleep(&(struct timespec){.tv_nsec = 50000000}, NULL); }

static const char* write_index(void* context, size_t task_index, rankscan_data_set_writer* writer) {
  (void)context;
  rankscan_append_to_cell(writer, 0, 0, &(uint8_t){(uint8_t)task_index}, 1);
  return NULL;
}

/* The other hosts wait until the faulty one has a task. */
static const char* write_index_or_fail(void* context, size_t task_index, rankscan_data_set_writer* writer) {
  if (has_faulty_disk) {
    FILE* file = fopen("fault", "w");
    CHECK(file != NULL && fclose(file) == 0);
    errno = EIO;
    return "cannot read the task's file";
  }
  while (access("fault", F_OK) != 0) sleep_briefly();
  return write_index(context, task_index, writer);
}

static const char* request_interrupt(void* context, size_t task_index, rankscan_data_set_writer* writer) {
  (void)context, (void)task_index, (void)writer;
  __atomic_store_n(&is_interrupted, 1, __ATOMIC_RELAXED);
  sleep_briefly();
  return NULL;
}

static int should_continue(void* context) {
  (void)context;
  return !__atomic_load_n(&is_interrupted, __ATOMIC_RELAXED);
}

static rankscan_code write_set(const char* directory, size_t task_count,
                               const char* (*write_task)(void*, size_t, rankscan_data_set_writer*),
                               rankscan_data_set** data_set) {
  static const char* task_names[kMaxTaskCount];
  for (size_t index = 0; index < task_count; ++index) task_names[index] = directory;
  const rankscan_data_set_options options = {.struct_size = sizeof(options),
                                             .directory = directory,
                                             .task_names = task_names,
                                             .task_count = task_count,
                                             .write_task = write_task};
  return rankscan_write_data_set(world, &options, data_set);
}

static const char* write_report(void* context, const rankscan_step_loop_summary* summary, const void* carry) {
  (void)context, (void)summary, (void)carry;
  rankscan_data_set* report = NULL;
  if (write_set("report", kTaskCount, write_index_or_fail, &report) != RANKSCAN_OK) return rankscan_get_error_message();
  rankscan_data_set_description description = {.struct_size = sizeof(description)};
  CHECK(rankscan_get_data_set_description(report, &description) == RANKSCAN_OK && description.byte_count == kTaskCount);
  rankscan_close_data_set(report);
  return NULL;
}

static const char* count_bytes(void* context, const rankscan_step_context* step, const void* parameters, void* state,
                               rankscan_step_output* output) {
  (void)context, (void)parameters, (void)output;
  *(int64_t*)state += (int64_t)step->input_bytes;
  return NULL;
}

/* The stage in on_finish requests a recovery, in which the faulty host loses its rank. */
static void check_disk_error(void) {
  has_faulty_disk = rankscan_get_rank(world) == 2 && rankscan_get_recovery_count(world) == 0;
  rankscan_data_set* input = NULL;
  CHECK(write_set("input", kTaskCount, write_index, &input) == RANKSCAN_OK);
  const rankscan_step_loop loop = {.struct_size = sizeof(loop),
                                   .operation = rankscan_get_builtin_operator(RANKSCAN_SUM, RANKSCAN_INT64),
                                   .on_finish = write_report,
                                   .step = count_bytes,
                                   .input = input};
  int64_t byte_count = 0;
  CHECK(rankscan_run_step_loop(world, &loop, &byte_count, 1, NULL) == RANKSCAN_OK);
  CHECK(byte_count == kTaskCount && rankscan_get_host_count(world) == 2);
  rankscan_close_data_set(input);
}

static const char* write_two_cells(void* context, size_t task_index, rankscan_data_set_writer* writer) {
  (void)context, (void)task_index;
  for (uint64_t partition = 0; partition < 2; ++partition) rankscan_append_to_cell(writer, 0, partition, "x", 1);
  return NULL;
}

static int is_on_rank_1(void* context, size_t task_index) {
  (void)context, (void)task_index;
  return rankscan_get_rank(world) == 1;
}

static const char* interrupt_and_read(void* reader, size_t task_index, rankscan_data_set_writer* writer) {
  const void* cell = NULL;
  size_t byte_count = 0;
  request_interrupt(NULL, task_index, writer);
  CHECK(rankscan_read_cell(reader, 0, 1, &cell, &byte_count) == RANKSCAN_INTERRUPTED);
  return rankscan_get_error_message();
}

static int is_process_stopped(pid_t process) {
  char path[64];
  char state = 0;
  snprintf(path, sizeof(path), "/proc/%d/stat", (int)process);
  FILE* file = fopen(path, "r");
  CHECK(file != NULL && fscanf(file, "%*s %*s %c", &state) == 1 && fclose(file) == 0);
  return state == 'T';
}

/* A task of rank 0 waits for a cell that only the stopped rank 1 has. */
static void check_interrupted_read(void) {
  const int rank = rankscan_get_rank(world);
  const char* task_name = "cells";
  rankscan_data_set_options options = {.struct_size = sizeof(options),
                                       .directory = rank == 0 ? "input0" : "input1",
                                       .copy_count = 1,
                                       .task_names = &task_name,
                                       .task_count = 1,
                                       .write_task = write_two_cells,
                                       .is_task_available = is_on_rank_1};
  rankscan_data_set* input = NULL;
  rankscan_communicator* group = NULL;
  pid_t other_process = getpid();
  CHECK(rankscan_write_data_set(world, &options, &input) == RANKSCAN_OK);
  CHECK(rankscan_split(world, rank, 0, &group) == RANKSCAN_OK);
  CHECK(rankscan_broadcast(world, &other_process, sizeof(other_process), 1) == RANKSCAN_OK);
  if (rank == 0) {
    rankscan_data_set_reader* reader = NULL;
    rankscan_data_set* copy = NULL;
    while (!is_process_stopped(other_process)) sleep_briefly();
    CHECK(rankscan_create_data_set_reader(input, &reader) == RANKSCAN_OK);
    options.directory = "copy";
    options.context = reader;
    options.write_task = interrupt_and_read;
    options.is_task_available = NULL;
    CHECK(rankscan_write_data_set(group, &options, &copy) == RANKSCAN_INTERRUPTED);
    __atomic_store_n(&is_interrupted, 0, __ATOMIC_RELAXED);
    rankscan_destroy_data_set_reader(reader);
    CHECK(kill(other_process, SIGCONT) == 0);
  } else {
    CHECK(raise(SIGSTOP) == 0);
  }
  CHECK(rankscan_barrier(world) == RANKSCAN_OK);
  rankscan_close(group);
  rankscan_close_data_set(input);
}

int main(int argument_count, char** arguments) {
  const rankscan_connect_options options = {.struct_size = sizeof(options), .on_idle = should_continue};
  CHECK(argument_count == 3 && chdir(arguments[2]) == 0 && rankscan_connect(&options, &world) == RANKSCAN_OK);
  if (strcmp(arguments[1], "disk_error") == 0) {
    check_disk_error();
  } else if (strcmp(arguments[1], "interrupted_read") == 0) {
    check_interrupted_read();
  } else { /* Only the leader runs tasks, and all of them would take hours. */
    rankscan_data_set* data_set = NULL;
    CHECK(write_set("input", kMaxTaskCount, request_interrupt, &data_set) == RANKSCAN_INTERRUPTED);
  }
  rankscan_close(world);
  return 0;
}
