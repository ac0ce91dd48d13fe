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
typedef struct rankscan_operator rankscan_operator;
typedef struct rankscan_request rankscan_request;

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
  RANKSCAN_OPERATOR_EXACT = 1,        /* The result does not depend on the parenthesisation. */
  RANKSCAN_OPERATOR_ELEMENT_WISE = 2, /* A long vector may be cut into segments. */
  RANKSCAN_OPERATOR_INFALLIBLE = 4    /* The function always returns NULL; the process aborts if it does not. */
};

/* These two live as long as the process. The first returns NULL if `kind` is not defined for `data_type`. */
RANKSCAN_EXPORT const rankscan_operator* rankscan_get_builtin_operator(int kind, int data_type);
RANKSCAN_EXPORT const rankscan_operator* rankscan_get_affine_operator(void);

/* Copies `name` and the element at `identity`. If `identity` is NULL, rank 0's exclusive prefix is left unchanged. */
RANKSCAN_EXPORT rankscan_code rankscan_create_operator(const char* name, rankscan_operator_function function,
                                                       void* context, const void* identity, size_t element_bytes,
                                                       uint32_t flags, rankscan_operator** operation);
RANKSCAN_EXPORT void rankscan_destroy_operator(rankscan_operator* operation);

/* Communicators */

enum { RANKSCAN_AGREEMENT_UNIFORM = 1, RANKSCAN_AGREEMENT_SURVIVORS = 2, RANKSCAN_AGREEMENT_NONE = 3 };

/* Defaults for settings that neither the launcher nor the environment gives. Zero selects the library's default. */
typedef struct rankscan_connect_options {
  size_t struct_size; /* sizeof(rankscan_connect_options) */
  int64_t timeout_ns; /* INT64_MAX for no timeout. */
  int32_t agreement;
  int (*on_idle)(void* context); /* Called every 20 ms of a wait. Returning 0 interrupts the wait. */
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
RANKSCAN_EXPORT void rankscan_close(rankscan_communicator* communicator);
RANKSCAN_EXPORT rankscan_code rankscan_recover(rankscan_communicator* communicator);
/* A negative `color` sets *child to NULL. */
RANKSCAN_EXPORT rankscan_code rankscan_split(rankscan_communicator* communicator, int color, int key,
                                             rankscan_communicator** child);
RANKSCAN_EXPORT int rankscan_get_rank(const rankscan_communicator* communicator);
RANKSCAN_EXPORT int rankscan_get_size(const rankscan_communicator* communicator);
RANKSCAN_EXPORT uint64_t rankscan_get_recovery_count(const rankscan_communicator* communicator);
RANKSCAN_EXPORT rankscan_code rankscan_get_statistics(const rankscan_communicator* communicator,
                                                      rankscan_statistics* statistics);

/* Blocking collectives. An output may be the input buffer itself, and is written only on success. */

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

#ifdef __cplusplus
}
#endif

#endif /* RANKSCAN_RANKSCAN_H */
