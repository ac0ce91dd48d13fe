/* The C API (C99). Within one major version, functions and constants are only added, and structures only grow at
 * their end. The semantics are those of the C++ API in communicator.hpp. */
#ifndef RANKSCAN_RANKSCAN_H
#define RANKSCAN_RANKSCAN_H

#include <stddef.h>
#include <stdint.h>

#include "rankscan/export.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct rankscan_communicator rankscan_communicator;
typedef struct rankscan_data_set rankscan_data_set;
typedef struct rankscan_data_set_reader rankscan_data_set_reader;
typedef struct rankscan_data_set_writer rankscan_data_set_writer;
typedef struct rankscan_operator rankscan_operator;
typedef struct rankscan_output_reader rankscan_output_reader;
typedef struct rankscan_request rankscan_request;
typedef struct rankscan_sparse_vector rankscan_sparse_vector;
typedef struct rankscan_step_output rankscan_step_output;

/* Status */

typedef int32_t rankscan_code;
enum {
  RANKSCAN_OK = 0,
  RANKSCAN_TIMED_OUT = 1,
  RANKSCAN_RANK_FAILED = 2,
  RANKSCAN_INTERRUPTED = 3,
  RANKSCAN_OPERATOR_FAILED = 4,
  RANKSCAN_MISMATCH = 5,
  RANKSCAN_INVALID_ARGUMENT = 6,
  RANKSCAN_RESOURCE_EXHAUSTED = 7,
  RANKSCAN_NO_QUORUM = 8,
  RANKSCAN_EVICTED = 9,
  RANKSCAN_UNAVAILABLE = 10
};

RANKSCAN_EXPORT const char* rankscan_get_code_name(rankscan_code code);
/* Nonzero if rankscan_recover and a rerun with the same arguments can succeed. */
RANKSCAN_EXPORT int rankscan_is_transient(rankscan_code code);

/* These describe the calling thread's latest failure. The pointers are valid until its next failure. */
RANKSCAN_EXPORT const char* rankscan_get_error_message(void);
RANKSCAN_EXPORT uint64_t rankscan_get_error_sequence(void);
RANKSCAN_EXPORT const int* rankscan_get_failed_ranks(size_t* rank_count);

/* Operators */

enum {
  RANKSCAN_SUM = 0,
  RANKSCAN_PRODUCT = 1,
  RANKSCAN_MIN = 2,
  RANKSCAN_MAX = 3,
  RANKSCAN_BITWISE_AND = 4, /* This and the following are defined for integers only. */
  RANKSCAN_BITWISE_OR = 5,
  RANKSCAN_BITWISE_XOR = 6,
  RANKSCAN_LOGICAL_AND = 7,
  RANKSCAN_LOGICAL_OR = 8,
  RANKSCAN_LOGICAL_XOR = 9
};

enum {
  RANKSCAN_INT8 = 0,
  RANKSCAN_INT16 = 1,
  RANKSCAN_INT32 = 2,
  RANKSCAN_INT64 = 3,
  RANKSCAN_UINT8 = 4,
  RANKSCAN_UINT16 = 5,
  RANKSCAN_UINT32 = 6,
  RANKSCAN_UINT64 = 7,
  RANKSCAN_FLOAT32 = 8,
  RANKSCAN_FLOAT64 = 9
};

/* The layout of rankscan::AffineMap: state' = linear * state + translation, on (position, cash, fees). */
typedef struct __attribute__((aligned(64))) rankscan_affine_map {
  int64_t linear[3][3];
  int64_t counter;
  __int128_t translation[3];
} rankscan_affine_map;

/* Writes result = lower·upper over `count` elements; `lower` comes from the lower ranks, and `result` overlaps neither
 * operand. Returns NULL, or an error message that fails the call on all ranks and is copied at once. */
typedef const char* (*rankscan_operator_function)(void* context, const void* lower, const void* upper, void* result,
                                                  size_t count);

enum {
  RANKSCAN_OPERATOR_EXACT = 1,         /* The result does not depend on the parenthesisation. */
  RANKSCAN_OPERATOR_ELEMENT_WISE = 2,  /* A long vector may be cut into segments. */
  RANKSCAN_OPERATOR_INFALLIBLE = 4,    /* The function always returns NULL; the process aborts if it does not. */
  RANKSCAN_OPERATOR_EXACT_IDENTITY = 8 /* x·identity and identity·x have the bits of x. */
};

/* These two live as long as the process. The first returns NULL if `kind` is not defined for `data_type`. */
RANKSCAN_EXPORT const rankscan_operator* rankscan_get_builtin_operator(int kind, int data_type);
RANKSCAN_EXPORT const rankscan_operator* rankscan_get_affine_operator(void);

/* Copies `name` and the element at `identity`. If `identity` is NULL, rank 0's exclusive prefix is left unchanged. */
RANKSCAN_EXPORT rankscan_code rankscan_create_operator(const char* name, rankscan_operator_function function,
                                                       void* context, const void* identity, size_t element_bytes,
                                                       uint32_t flags, rankscan_operator** operation);
/* For an element type with padding. Copies the element at `mask`, whose padding bits are 0 and whose other bits are 1.
 * Comparisons and checksums of elements then ignore the padding. Call it before the operator's first use. */
RANKSCAN_EXPORT rankscan_code rankscan_set_value_mask(rankscan_operator* operation, const void* mask);
RANKSCAN_EXPORT void rankscan_destroy_operator(rankscan_operator* operation);

/* Communicators */

enum { RANKSCAN_AGREEMENT_UNIFORM = 1, RANKSCAN_AGREEMENT_SURVIVORS = 2, RANKSCAN_AGREEMENT_NONE = 3 };

/* Defaults for settings that neither the launcher nor the environment gives. Zero selects the library's default. */
typedef struct rankscan_connect_options {
  size_t struct_size; /* sizeof(rankscan_connect_options) */
  int64_t timeout_ns; /* INT64_MAX for no timeout. */
  int32_t agreement;
  int (*on_idle)(void* context); /* Called every 20 ms of a wait, and during a stage. Returning 0 interrupts it. */
  void* idle_context;
} rankscan_connect_options;

typedef struct rankscan_statistics {
  size_t struct_size; /* sizeof(rankscan_statistics), set by the caller. */
  uint64_t calls, rounds, applications, bytes, messages, retransmission_requests, barriers;
  uint64_t max_rounds, max_hops, max_ports, max_applications, max_shared_memory_steps;
} rankscan_statistics;

/* `options` may be NULL. */
RANKSCAN_EXPORT rankscan_code rankscan_connect(const rankscan_connect_options* options,
                                               rankscan_communicator** communicator);
/* Takes effect once all requests of `communicator` are destroyed, including complete ones. */
RANKSCAN_EXPORT void rankscan_close(rankscan_communicator* communicator);
RANKSCAN_EXPORT rankscan_code rankscan_recover(rankscan_communicator* communicator);
/* See rankscan/recovery.hpp. All `byte_count` bytes of `state` are compared across ranks, so set its padding to zero.
 */
RANKSCAN_EXPORT rankscan_code rankscan_restore_mark(rankscan_communicator* communicator, void* state,
                                                    size_t byte_count);
RANKSCAN_EXPORT rankscan_code rankscan_set_mark(rankscan_communicator* communicator, const void* state,
                                                size_t byte_count);
/* A negative `color` sets *child to NULL. */
RANKSCAN_EXPORT rankscan_code rankscan_split(rankscan_communicator* communicator, int color, int key,
                                             rankscan_communicator** child);
RANKSCAN_EXPORT int rankscan_get_rank(const rankscan_communicator* communicator);
RANKSCAN_EXPORT int rankscan_get_size(const rankscan_communicator* communicator);
RANKSCAN_EXPORT uint64_t rankscan_get_recovery_count(const rankscan_communicator* communicator);
/* The index of this rank's host, and the number of hosts. A recovery can change both. */
RANKSCAN_EXPORT int rankscan_get_host_index(const rankscan_communicator* communicator);
RANKSCAN_EXPORT int rankscan_get_host_count(const rankscan_communicator* communicator);
RANKSCAN_EXPORT rankscan_code rankscan_get_statistics(const rankscan_communicator* communicator,
                                                      rankscan_statistics* statistics);
/* For `rankscan status` and --metrics. Call it on every rank; it does not communicate. The step loop calls it. */
RANKSCAN_EXPORT rankscan_code rankscan_report_progress(rankscan_communicator* communicator,
                                                       uint64_t completed_step_count, uint64_t step_count);
/* Replaces this rank's next call, which then fails on all ranks with `message`. The code is RANKSCAN_RESOURCE_EXHAUSTED
 * if `code` is, else RANKSCAN_INVALID_ARGUMENT. Returns the agreed failure, which is another one if that came first. */
RANKSCAN_EXPORT rankscan_code rankscan_fail_call(rankscan_communicator* communicator, rankscan_code code,
                                                 const char* message);

enum {
  RANKSCAN_JOB_REQUEST_NONE = 0,
  RANKSCAN_JOB_REQUEST_DRAIN = 1, /* A host is leaving. Save the state, and call rankscan_recover on all ranks. */
  RANKSCAN_JOB_REQUEST_STOP = 2   /* The job is stopping. Save the state, and exit. */
};

/* Returns the launchers' request. It does not communicate, so ranks see a request at different times and must agree on
 * it. The step loop calls it. */
RANKSCAN_EXPORT int rankscan_poll_job_request(rankscan_communicator* communicator);
/* States that the work of all ranks is complete and saved, so the launchers exit with status 0 even after a later
 * fault. One rank's call suffices. Call it after the last collective call: no recovery can follow. */
RANKSCAN_EXPORT rankscan_code rankscan_declare_job_complete(rankscan_communicator* communicator);

/* Blocking collectives. An output may be the input buffer. With agreement, it is written only on success. */

RANKSCAN_EXPORT rankscan_code rankscan_exclusive_scan(rankscan_communicator* communicator, const void* input,
                                                      void* prefix, size_t count, const rankscan_operator* operation);
RANKSCAN_EXPORT rankscan_code rankscan_exclusive_scan_with_total(rankscan_communicator* communicator, const void* input,
                                                                 void* prefix, void* total, size_t count,
                                                                 const rankscan_operator* operation);
RANKSCAN_EXPORT rankscan_code rankscan_inclusive_scan(rankscan_communicator* communicator, const void* input,
                                                      void* prefix, size_t count, const rankscan_operator* operation);
RANKSCAN_EXPORT rankscan_code rankscan_reduce(rankscan_communicator* communicator, const void* input, void* total,
                                              size_t count, const rankscan_operator* operation, int root);
RANKSCAN_EXPORT rankscan_code rankscan_all_reduce(rankscan_communicator* communicator, const void* input, void* total,
                                                  size_t count, const rankscan_operator* operation);
RANKSCAN_EXPORT rankscan_code rankscan_broadcast(rankscan_communicator* communicator, void* buffer, size_t byte_count,
                                                 int root);
RANKSCAN_EXPORT rankscan_code rankscan_barrier(rankscan_communicator* communicator);

/* Exchanges. A buffer with a block for each rank has them adjacent and in rank order. `count` is the elements of every
 * block. The input and the output may overlap. gather ignores `output`, and scatter `input`, except on the root. */

RANKSCAN_EXPORT rankscan_code rankscan_all_gather(rankscan_communicator* communicator, const void* input, void* output,
                                                  size_t count, size_t element_bytes);
RANKSCAN_EXPORT rankscan_code rankscan_gather(rankscan_communicator* communicator, const void* input, void* output,
                                              size_t count, size_t element_bytes, int root);
RANKSCAN_EXPORT rankscan_code rankscan_scatter(rankscan_communicator* communicator, const void* input, void* output,
                                               size_t count, size_t element_bytes, int root);
RANKSCAN_EXPORT rankscan_code rankscan_all_to_all(rankscan_communicator* communicator, const void* input, void* output,
                                                  size_t count, size_t element_bytes);

/* The general form of an exchange: unequal blocks, and nonblocking calls */

enum { RANKSCAN_ALL_GATHER = 7, RANKSCAN_GATHER = 8, RANKSCAN_SCATTER = 9, RANKSCAN_ALL_TO_ALL = 10 };

typedef struct rankscan_exchange {
  size_t struct_size; /* sizeof(rankscan_exchange) */
  int32_t collective;
  int32_t root;
  size_t element_bytes;
  const void* input;
  size_t input_count; /* The elements of the whole buffer. */
  void* output;
  size_t output_count;
  /* Each has one entry for each rank, or is NULL if the buffer's blocks are equal. The call fails with
   * RANKSCAN_MISMATCH if a block's sender and receiver disagree on its count. */
  const uint64_t* send_counts;    /* RANKSCAN_ALL_TO_ALL, and RANKSCAN_SCATTER on the root. */
  const uint64_t* receive_counts; /* RANKSCAN_ALL_TO_ALL, RANKSCAN_ALL_GATHER, and RANKSCAN_GATHER on the root. */
} rankscan_exchange;

RANKSCAN_EXPORT rankscan_code rankscan_run_exchange(rankscan_communicator* communicator,
                                                    const rankscan_exchange* exchange);
/* The buffers and the counts belong to the request until it completes. */
RANKSCAN_EXPORT rankscan_code rankscan_start_exchange(rankscan_communicator* communicator,
                                                      const rankscan_exchange* exchange, rankscan_request** request);

/* The general form: initial values, nonblocking calls and deferred commit */

enum {
  RANKSCAN_EXCLUSIVE_SCAN = 0,
  RANKSCAN_EXCLUSIVE_SCAN_WITH_TOTAL = 1,
  RANKSCAN_INCLUSIVE_SCAN = 2,
  RANKSCAN_REDUCE = 3,
  RANKSCAN_ALL_REDUCE = 4,
  RANKSCAN_BROADCAST = 5,
  RANKSCAN_BARRIER = 6
};

enum { RANKSCAN_COMMIT_BLOCKING = 0, RANKSCAN_COMMIT_DEFERRED = 1 };

typedef struct rankscan_call {
  size_t struct_size; /* sizeof(rankscan_call) */
  int32_t collective;
  int32_t commit;
  int32_t root;
  size_t count; /* Elements; bytes for RANKSCAN_BROADCAST. */
  const void* input;
  void* prefix;
  void* total;         /* Also the output of RANKSCAN_BROADCAST. */
  const void* initial; /* Optional: `count` elements that precede rank 0's input. */
  const rankscan_operator* operation;
} rankscan_call;

RANKSCAN_EXPORT rankscan_code rankscan_run(rankscan_communicator* communicator, const rankscan_call* call);
/* The buffers and the operator belong to the request until it completes. The request reports the call's outcome. */
RANKSCAN_EXPORT rankscan_code rankscan_start(rankscan_communicator* communicator, const rankscan_call* call,
                                             rankscan_request** request);
RANKSCAN_EXPORT rankscan_code rankscan_wait(rankscan_request* request);
/* Sets *is_complete, and returns the outcome if it is nonzero. */
RANKSCAN_EXPORT rankscan_code rankscan_test(rankscan_request* request, int* is_complete);
/* Gives views of the value before it is agreed. They are valid until the communicator's next call starts, or the
 * request completes. `prefix` and `total` may be NULL. */
RANKSCAN_EXPORT rankscan_code rankscan_wait_provisional(rankscan_request* request, const void** prefix,
                                                        const void** total);
/* Waits for an incomplete request first. */
RANKSCAN_EXPORT void rankscan_destroy_request(rankscan_request* request);

/* The short calls that are started between these two share their round trips, and succeed or fail together. All ranks
 * group the same calls. Neither function blocks, and groups can nest. */
RANKSCAN_EXPORT rankscan_code rankscan_begin_group(rankscan_communicator* communicator);
RANKSCAN_EXPORT rankscan_code rankscan_end_group(rankscan_communicator* communicator);

/* Data sets: a job's replicated input, which maps a step and a partition to a cell of bytes */

typedef struct rankscan_identity_entry {
  const char* name;
  const char* value;
} rankscan_identity_entry;

/* The fields are those of rankscan::DataSetOptions in data_set.hpp. Zero selects the default. */
typedef struct rankscan_data_set_options {
  size_t struct_size; /* sizeof(rankscan_data_set_options) */
  const char* directory;
  int32_t resume;
  const rankscan_identity_entry* identity;
  size_t identity_count;
  uint64_t step_count;
  uint64_t partition_count;
  int32_t copy_count;
  const char* metadata;
  int64_t io_timeout_ns;
  size_t thread_count;
  const char* const* task_names; /* Such as the paths of files. */
  size_t task_count;
  void* context;
  /* Both run on threads of the library, in one process of each host. write_task runs concurrently for different tasks,
   * and must append the same bytes whenever it is repeated. It returns NULL or an error message. If errno then has
   * a disk's error, such as EIO or ENOSPC, other hosts take over the work. To recover from a transient failure of
   * rankscan_read_cell, return the pointer that rankscan_get_error_message gives. */
  const char* (*write_task)(void* context, size_t task_index, rankscan_data_set_writer* writer);
  int (*is_task_available)(void* context, size_t task_index); /* Without it, any host can run any task. */
} rankscan_data_set_options;

/* `metadata` is valid until the set is closed. */
typedef struct rankscan_data_set_description {
  size_t struct_size; /* sizeof(rankscan_data_set_description), set by the caller. */
  uint64_t step_count, partition_count, byte_count, fingerprint;
  const char* metadata;
} rankscan_data_set_description;

/* Collective, and recovers from transient failures. An earlier job's set is refused unless `resume` is set. */
RANKSCAN_EXPORT rankscan_code rankscan_write_data_set(rankscan_communicator* communicator,
                                                      const rankscan_data_set_options* options,
                                                      rankscan_data_set** data_set);
/* For write_task. A cell is what the tasks have appended to it, in task order. A failed append fails the task. */
RANKSCAN_EXPORT rankscan_code rankscan_append_to_cell(rankscan_data_set_writer* writer, uint64_t step,
                                                      uint64_t partition, const void* bytes, size_t byte_count);
/* Collective. Sets *data_set to NULL unless the hosts' directories together have a whole, committed set. */
RANKSCAN_EXPORT rankscan_code rankscan_open_data_set(rankscan_communicator* communicator, const char* directory,
                                                     rankscan_data_set** data_set);
RANKSCAN_EXPORT rankscan_code rankscan_get_data_set_description(const rankscan_data_set* data_set,
                                                                rankscan_data_set_description* description);
/* This host serves its copies to the others until then. */
RANKSCAN_EXPORT void rankscan_close_data_set(rankscan_data_set* data_set);

/* A reader is for one thread at a time. A cell is valid until the reader's next call. */
RANKSCAN_EXPORT rankscan_code rankscan_create_data_set_reader(const rankscan_data_set* data_set,
                                                              rankscan_data_set_reader** reader);
RANKSCAN_EXPORT rankscan_code rankscan_read_cell(rankscan_data_set_reader* reader, uint64_t step, uint64_t partition,
                                                 const void** bytes, size_t* byte_count);
RANKSCAN_EXPORT void rankscan_destroy_data_set_reader(rankscan_data_set_reader* reader);

/* The step loop: a chain of dependent scans, with speculation, recovery, checkpoints and ordered output */

/* The fields are those of rankscan::OutputOptions in output.hpp. Zero selects the default. */
typedef struct rankscan_output_options {
  size_t struct_size; /* sizeof(rankscan_output_options) */
  const char* directory;
  int32_t resume;
  int32_t allows_other_rank_count;
  const rankscan_identity_entry* identity;
  size_t identity_count;
  const char* metadata; /* A JSON value. */
  int64_t checkpoint_interval_ns;
  int64_t io_timeout_ns;
  int32_t copy_count;
} rankscan_output_options;

/* Equal on all ranks. */
typedef struct rankscan_step_loop_summary {
  size_t struct_size;  /* sizeof(rankscan_step_loop_summary), set by the caller. */
  uint64_t step_count; /* The completed steps, to which the carry and the digest belong. */
  int32_t is_stopped;  /* A stop request ended the loop before it was complete. */
  uint64_t digest;
  uint64_t batch_count, rollback_count, discarded_step_count, parameter_change_count;
  double mean_window;
  uint64_t chained_step_count;
} rankscan_step_loop_summary;

typedef struct rankscan_step_context {
  uint64_t step;
  uint64_t partition;
  const void* input; /* The cell of the loop's `input`. It is valid during the call, and may have any alignment. */
  size_t input_bytes;
  int32_t is_prediction; /* The vector is not the partition's state, and the output is discarded. */
} rankscan_step_context;

/* Only `operation`, and one of `step`, `step_sparse`, `fold` and `fold_sparse`, are required. A callback that returns a
 * string returns NULL or an error message, which is copied at once. Vectors and parameters are aligned to 64 bytes, and
 * are valid until the callback returns. */
typedef struct rankscan_step_loop {
  size_t struct_size; /* sizeof(rankscan_step_loop) */
  uint64_t step_count;
  uint64_t window;             /* The most steps in flight: 0 adapts it, and 1 is lockstep. */
  int32_t has_blocking_commit; /* Nonzero gives each batch its own agreement. */
  const rankscan_operator* operation;
  const rankscan_output_options* output;
  size_t parameter_bytes;
  void* context;

  /* Pure. Writes all that the step takes from earlier steps to `parameters`, which starts as zeros. */
  const char* (*get_parameters)(void* context, uint64_t step, const void* carry, void* parameters);
  /* Without it, parameters are compared byte by byte, so their type must have no padding. */
  int (*are_equal)(void* context, const void* first_parameters, const void* second_parameters);
  /* Pure. Writes this rank's vector to `input`, which starts as the identity. */
  const char* (*fold)(void* context, uint64_t step, const void* parameters, void* input);
  /* Gets true arguments only, in step order. `state` is carry·prefix, and may be overwritten. */
  const char* (*apply)(void* context, uint64_t step, const void* parameters, void* state, rankscan_step_output* output);

  /* Both are called once for each batch. After a stop request on any rank, all ranks save a checkpoint and return. */
  int (*is_stop_requested)(void* context);
  const char* (*on_progress)(void* context, uint64_t step_count, uint64_t saved_step_count);
  /* A recovery can call these two again. They may make collective calls. If one fails, return the pointer that
   * rankscan_get_error_message gives, so that the loop recovers from a transient failure. */
  const char* (*on_start)(void* context, uint64_t first_step);
  const char* (*on_finish)(void* context, const rankscan_step_loop_summary* summary, const void* carry);

  /* Nonzero, with an exact operator: each rank gets the state that the previous rank's `apply` has left. `fold` and
   * `apply` must both replace any vector v with v·input, which the loop verifies. The ranks that share a core then work
   * in turn on one vector. If `apply` is NULL, the loop calls `fold` on the state. */
  int32_t is_in_place;
  /* Instead of `fold` and `apply`, for steps that touch few elements. They imply is_in_place. */
  const char* (*fold_sparse)(void* context, uint64_t step, const void* parameters, rankscan_sparse_vector* input);
  const char* (*apply_sparse)(void* context, uint64_t step, const void* parameters, rankscan_sparse_vector* state,
                              rankscan_step_output* output);
  /* Nonzero gives all ranks the parameters of rank 0. Ranks then reuse parameters, and compare their bytes, so those
   * must hold no address. It has no effect with `are_equal`. */
  int32_t has_uniform_parameters;

  /* Instead of `fold` and `apply`. Pure. It updates `state` with the partition's events, and appends their output. The
   * loop also runs it on the identity, to predict the states. Both imply is_in_place and has_uniform_parameters. */
  const char* (*step)(void* context, const rankscan_step_context* step, const void* parameters, void* state,
                      rankscan_step_output* output);
  const char* (*step_sparse)(void* context, const rankscan_step_context* step, const void* parameters,
                             rankscan_sparse_vector* state, rankscan_step_output* output);
  /* These two need `step` or `step_sparse`. The result depends on partition_count, and not on the rank count. With
   * `input`, a step_count or partition_count of 0 is that of the data set. Otherwise each rank has one partition. */
  uint64_t partition_count;
  const rankscan_data_set* input;
  /* `step` and `step_sparse` need it if the operator is not exact. Pure. Nonzero if two elements differ only by
   * rounding. The loop fails unless that holds for what `step` makes of each state, and state·input. */
  int (*are_close)(void* context, const void* expected_element, const void* actual_element);
} rankscan_step_loop;

/* Collective. `carry` holds `count` initial elements, of which rank 0's count, and receives the final ones on success.
 * Recovers from transient failures. `summary` may be NULL. */
RANKSCAN_EXPORT rankscan_code rankscan_run_step_loop(rankscan_communicator* communicator,
                                                     const rankscan_step_loop* loop, void* carry, size_t count,
                                                     rankscan_step_loop_summary* summary);

/* Returns the address of element `index`, which is valid until the callback returns. Returns NULL, and fails the step,
 * if `index` is out of range. It can do so too if `apply_sparse` touches an element that `fold_sparse` has not. */
RANKSCAN_EXPORT void* rankscan_touch_element(rankscan_sparse_vector* vector, size_t index);

/* For `step` and `apply`. Bytes and digest values count exactly once in spite of recoveries. A failed append fails the
 * step. */
RANKSCAN_EXPORT rankscan_code rankscan_append_output(rankscan_step_output* output, const void* bytes,
                                                     size_t byte_count);
RANKSCAN_EXPORT void rankscan_add_to_digest(rankscan_step_output* output, uint64_t value);
/* Zero if appended bytes would be discarded. */
RANKSCAN_EXPORT int rankscan_is_output_stored(const rankscan_step_output* output);

/* Reading a loop's saved output as one stream of verified bytes: step by step, and within a step by partition */

/* The pointers are valid until the reader is closed. */
typedef struct rankscan_output_description {
  size_t struct_size; /* sizeof(rankscan_output_description), set by the caller. */
  uint64_t step_count;
  uint64_t saved_step_count; /* The steps that the reader reads. Fewer than step_count if the run is unfinished. */
  const rankscan_identity_entry* identity;
  size_t identity_count;
  const char* metadata;
} rankscan_output_description;

/* Both take one directory, or those of a job's hosts in any order. Only the second accepts an unfinished run. */
RANKSCAN_EXPORT rankscan_code rankscan_open_output(const char* const* directories, size_t directory_count,
                                                   rankscan_output_reader** reader);
RANKSCAN_EXPORT rankscan_code rankscan_open_partial_output(const char* const* directories, size_t directory_count,
                                                           rankscan_output_reader** reader);
RANKSCAN_EXPORT rankscan_code rankscan_get_output_description(const rankscan_output_reader* reader,
                                                              rankscan_output_description* description);
/* Both give a count that is less than `byte_count` only at the end of the saved output. */
RANKSCAN_EXPORT rankscan_code rankscan_read_output(rankscan_output_reader* reader, void* buffer, size_t byte_count,
                                                   size_t* read_count);
RANKSCAN_EXPORT rankscan_code rankscan_skip_output(rankscan_output_reader* reader, uint64_t byte_count,
                                                   uint64_t* skipped_count);
RANKSCAN_EXPORT void rankscan_close_output(rankscan_output_reader* reader);

#ifdef __cplusplus
}
#endif

#endif /* RANKSCAN_RANKSCAN_H */
