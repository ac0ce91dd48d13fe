/* One rank of a program that calls mlockall. The program's own mappings must become resident, and no attachment.
   An optional argument selects another scenario:
   attach   A communicator is attached after mlockall. See journal/bugs/mpi/mremap-hook-unmapped-the-program.md.
   stack    A default thread stack exceeds a limit. See journal/bugs/mpi/progress-thread-exceeded-lock-limit.md.
   result   A staged result exceeds `ulimit -l`. It is expected to fail; see the same file.
   libc     The call bypasses the library. It is expected to fail; see journal/bugs/mpi/mlockall-through-libc-handle.md.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <linux/capability.h>
#include <pthread.h>
#include <stddef.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "mpi_checks.h"

enum { kMaxResidentKibibytes = 700 << 10 };

static void* map_page(void) {
  void* page = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(page != MAP_FAILED);
  return page;
}

static int is_resident(void* page) {
  unsigned char residency = 0;
  CHECK(mincore(page, 1, &residency) == 0);
  return residency & 1;
}

static void check_resident_memory(void) {
  struct rusage usage;
  CHECK(getrusage(RUSAGE_SELF, &usage) == 0);
  if (usage.ru_maxrss < kMaxResidentKibibytes) return;
  fputs("the resident memory exceeds kMaxResidentKibibytes\n", stderr);
  _exit(1);
}

/* Ends the process long before populated attachments exhaust the machine's memory. */
static void* watch_resident_memory(void* argument) {
  for (;; usleep(2000)) check_resident_memory();
  return argument;
}

enum { kStrideBytes = 1 << 27 };

static void add_sparse_elements(void* lower, void* upper, int* count, MPI_Datatype* datatype) {
  (void)datatype;
  for (ptrdiff_t index = 0; index < *count; ++index) {
    ((unsigned char*)upper)[index * kStrideBytes] += ((unsigned char*)lower)[index * kStrideBytes];
  }
}

/* The library maps storage for the gap between the two elements. */
static void reduce_sparse_vector(unsigned char* vector) {
  MPI_Datatype datatype;
  MPI_Op operation;
  MPI_Type_create_resized(MPI_UNSIGNED_CHAR, 0, kStrideBytes, &datatype);
  MPI_Type_commit(&datatype);
  MPI_Op_create(add_sparse_elements, 0, &operation);
  vector[0] = vector[kStrideBytes] = 1;
  MPI_Allreduce(MPI_IN_PLACE, vector, 2, datatype, operation, MPI_COMM_WORLD);
  CHECK(vector[0] == 2 && vector[kStrideBytes] == 2);
  MPI_Op_free(&operation);
  MPI_Type_free(&datatype);
}

static void attach_after_locking(void) {
  CHECK(mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) == 0 || errno == ENOMEM || errno == EPERM);
  MPI_Comm duplicate;
  MPI_Comm_dup(MPI_COMM_WORLD, &duplicate);
  int sum = 1;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, duplicate);
  CHECK(sum == 2);
  MPI_Comm_free(&duplicate);
}

/* The stack exceeds `ulimit -v`, which unlike `ulimit -l` also applies to a privileged process. */
static void reduce_without_default_stack(void) {
  pthread_attr_t attributes;
  CHECK(pthread_attr_init(&attributes) == 0 && pthread_attr_setstacksize(&attributes, (size_t)8 << 30) == 0);
  CHECK(pthread_setattr_default_np(&attributes) == 0);
  int sum = 1;
  MPI_Request request;
  MPI_Iallreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(sum == 2);
  check_call_counts(1, 0);
}

static void reduce_above_lock_limit(void) {
  enum { kLockLimitBytes = 8 << 20, kElementCount = 4 << 20 };
  static int inputs[kElementCount];
  static int sums[kElementCount];
  /* Without CAP_IPC_LOCK, the limit applies to root too. */
  struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
  const struct __user_cap_data_struct no_capabilities[2] = {{0}};
  const struct rlimit limit = {kLockLimitBytes, kLockLimitBytes};
  if (setrlimit(RLIMIT_MEMLOCK, &limit) != 0 || syscall(SYS_capset, &header, no_capabilities) != 0 ||
      mlockall(MCL_FUTURE) != 0 ||
      mmap(NULL, sizeof(sums), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED) {
    puts("not applicable: the process cannot limit its locked memory to kLockLimitBytes");
    return;
  }
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Request request;
  MPI_Iallreduce(inputs, sums, kElementCount, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &request);
  const int code = MPI_Wait(&request, MPI_STATUS_IGNORE);
  CHECK(munlockall() == 0);
  char message[MPI_MAX_ERROR_STRING];
  int length = 0;
  MPI_Error_string(code, message, &length);
  puts(message);
}

static void lock_through_libc_handle(void) {
  __typeof__(&mlockall) libc_function = dlsym(dlopen("libc.so.6", RTLD_NOW), "mlockall");
  CHECK(libc_function != NULL);
  if (libc_function(MCL_CURRENT) != 0) {
    CHECK(errno == ENOMEM || errno == EPERM);
    fputs("the mapped memory exceeds ulimit -l\n", stderr);
    _exit(1);
  }
  check_resident_memory();
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  pthread_t watchdog;
  CHECK(pthread_create(&watchdog, NULL, watch_resident_memory, NULL) == 0);
  if (argc > 1) {
    if (strcmp(argv[1], "attach") == 0) attach_after_locking();
    if (strcmp(argv[1], "stack") == 0) reduce_without_default_stack();
    if (strcmp(argv[1], "result") == 0) reduce_above_lock_limit();
    if (strcmp(argv[1], "libc") == 0) lock_through_libc_handle();
    return MPI_Finalize();
  }
  unsigned char* vector = mmap(NULL, kStrideBytes + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(vector != MAP_FAILED && munmap(vector + getpagesize(), kStrideBytes - getpagesize()) == 0);
  reduce_sparse_vector(vector);
  void* earlier_page = map_page();
  if (mlockall(MCL_CURRENT | MCL_FUTURE) == 0) {
    CHECK(is_resident(earlier_page) && is_resident(map_page()));
  } else {
    CHECK(errno == ENOMEM || errno == EPERM); /* The process lacks CAP_IPC_LOCK, and `ulimit -l` is too low. */
  }
  reduce_sparse_vector(vector);
  check_call_counts(2, 0);
  check_resident_memory();
  return MPI_Finalize();
}
