// The MPI functions that this library replaces. Each one executes the call or forwards it to its PMPI_ counterpart.
#include <mpi.h>

#include <atomic>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <new>
#include <string>
#include <string_view>
#include <utility>

#include "argument_check.hpp"
#include "communicator_registry.hpp"
#include "datatype.hpp"
#include "job.hpp"
#include "mpi_error.hpp"
#include "operand_storage.hpp"
#include "rankscan/rankscan_mpi.h"
#include "reduction.hpp"
#include "user_operators.hpp"

namespace rankscan::mpi {
namespace {

// Null before MPI_Init, after MPI_Finalize, and if the job is not connected. Never deleted: MPI_Finalize may delete
// attributes late.
CommunicatorRegistry* registry = nullptr;
MPI_Comm private_world = MPI_COMM_NULL;
std::size_t max_bytes = 0;
std::atomic<std::uint64_t> executed_calls = 0;
std::atomic<std::uint64_t> forwarded_calls = 0;

void print_report() {
  const char* variable = std::getenv("RANKSCAN_MPI_REPORT");
  int rank = 0;
  RANKSCAN_CALL_MPI(MPI_Comm_rank, MPI_COMM_WORLD, &rank);
  if (rank != 0 || variable == nullptr || std::string_view(variable) == "0") return;
  std::fprintf(stderr, "rankscan_mpi: rank 0 executed %" PRIu64 " calls and forwarded %" PRIu64 "\n",
               executed_calls.load(), forwarded_calls.load());
}

int on_finalize(MPI_Comm, int, void*, void*) {
  try {
    print_report();
    // Closing waits for the other hosts without advancing MPI, and one of their ranks may still need this rank to
    // advance a transfer, such as that of an MPI_Bsend.
    RANKSCAN_CALL_MPI(MPI_Barrier, private_world);
    if (registry != nullptr) std::exchange(registry, nullptr)->close();
    cache_operand_storage(nullptr);
    finalize_datatypes();
  } catch (const MpiError& error) {
    return error.get_code();
  }
  return PMPI_Comm_free(&private_world);
}

void initialize_library() {
  RANKSCAN_CALL_MPI(MPI_Comm_dup, MPI_COMM_WORLD, &private_world);
  // A rank that left the start-up exchange alone would block the others.
  RANKSCAN_CALL_MPI(MPI_Comm_set_errhandler, private_world, MPI_ERRORS_ARE_FATAL);
  initialize_datatypes();
  max_bytes = agree_on_max_bytes(private_world);
  if (auto world = max_bytes == 0 ? std::nullopt : connect_job(private_world)) {
    registry = new CommunicatorRegistry(std::move(*world));
  }
  // MPI_Finalize deletes the attributes of MPI_COMM_SELF in reverse order, so this one follows the program's own,
  // whose callbacks may still call collectives.
  int key = MPI_KEYVAL_INVALID;
  RANKSCAN_CALL_MPI(MPI_Comm_create_keyval, MPI_COMM_NULL_COPY_FN, &on_finalize, &key, nullptr);
  RANKSCAN_CALL_MPI(MPI_Comm_set_attr, MPI_COMM_SELF, key, nullptr);
  RANKSCAN_CALL_MPI(MPI_Comm_free_keyval, &key);
}

int finish_initialization(int init_result) {
  try {
    if (init_result == MPI_SUCCESS) initialize_library();
  } catch (const std::exception& error) {
    abort_job(error);
  }
  return init_result;
}

int finish_operator_creation(int create_result, const MPI_Op* handle) {
  if (create_result == MPI_SUCCESS) register_user_operator(*handle);
  return create_result;
}

// Codes cannot be freed and their number is limited, so there is one, whose text is the latest failure's. It has a
// class of its own, because MPICH 4.0 loses the text of a code that is added to a predefined class.
int make_error_code(const Status& status) {
  static std::mutex mutex;
  static int code = MPI_SUCCESS;
  const std::lock_guard lock(mutex);
  if (code == MPI_SUCCESS) {
    int error_class = MPI_ERR_OTHER;
    int added_code = MPI_ERR_OTHER;
    if (PMPI_Add_error_class(&error_class) != MPI_SUCCESS) return MPI_ERR_OTHER;
    if (PMPI_Add_error_code(error_class, &added_code) != MPI_SUCCESS) return MPI_ERR_OTHER;
    code = added_code;
  }
  const std::string text = ("rankscan: " + status.message()).substr(0, MPI_MAX_ERROR_STRING - 1);
  return PMPI_Add_error_string(code, text.c_str()) == MPI_SUCCESS ? code : MPI_ERR_OTHER;
}

// The result of MPI_Comm_call_errhandler is ignored, because the caller gets `code` in either case.
int report_error(MPI_Comm communicator, int code) {
  static_cast<void>(PMPI_Comm_call_errhandler(communicator, code));
  return code;
}

// Returns nullopt if the call is to be forwarded.
std::optional<Status> try_execute_call(const Arguments& arguments) {
  if (registry == nullptr) return std::nullopt;
  const std::optional<Reduction> reduction = classify_reduction(arguments, max_bytes);
  if (!reduction || !check_arguments(arguments)) return std::nullopt;
  Communicator* communicator = registry->find_communicator(arguments.communicator);
  if (communicator == nullptr) return std::nullopt;
  Status status = execute_reduction(arguments, *reduction, *communicator);
  if (!status.ok()) registry->mark_failed(*communicator);
  return status;
}

template <typename Forward>
int dispatch_call(const Arguments& arguments, const Forward& forward_call) {
  std::optional<Status> status;
  try {
    status = try_execute_call(arguments);
  } catch (const MpiError& error) {
    return report_error(arguments.communicator, error.get_code());
  } catch (const std::bad_alloc&) {
    status.emplace(StatusCode::kResourceExhausted, "out of memory");
  }
  (status ? executed_calls : forwarded_calls).fetch_add(1, std::memory_order_relaxed);
  if (!status) return forward_call();
  return status->ok() ? MPI_SUCCESS : report_error(arguments.communicator, make_error_code(*status));
}

// For the three collectives without a root.
template <typename Count, typename Function>
int dispatch_rootless_call(Collective collective, Function* pmpi_function, const void* send_buffer,
                           void* receive_buffer, Count count, MPI_Datatype datatype, MPI_Op operation,
                           MPI_Comm communicator) {
  return dispatch_call({collective, send_buffer, receive_buffer, count, datatype, operation, communicator}, [&] {
    return pmpi_function(send_buffer, receive_buffer, count, datatype, operation, communicator);
  });
}

}  // namespace
}  // namespace rankscan::mpi

using rankscan::Collective;
using namespace rankscan::mpi;

// The parameter names are those of the MPI standard.
extern "C" {

void rankscan_mpi_get_call_counts(uint64_t* executed_count, uint64_t* forwarded_count) {
  *executed_count = executed_calls;
  *forwarded_count = forwarded_calls;
}

RANKSCAN_EXPORT int MPI_Init(int* argc, char*** argv) { return finish_initialization(PMPI_Init(argc, argv)); }

RANKSCAN_EXPORT int MPI_Init_thread(int* argc, char*** argv, int required, int* provided) {
  return finish_initialization(PMPI_Init_thread(argc, argv, required, provided));
}

RANKSCAN_EXPORT int MPI_Op_create(MPI_User_function* user_fn, int commute, MPI_Op* op) {
  return finish_operator_creation(PMPI_Op_create(user_fn, commute, op), op);
}

// Unregisters first: once the handle is freed, another thread's MPI_Op_create may return it.
RANKSCAN_EXPORT int MPI_Op_free(MPI_Op* op) {
  if (op != nullptr) unregister_user_operator(*op);
  return PMPI_Op_free(op);
}

RANKSCAN_EXPORT int MPI_Exscan(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
                               MPI_Comm comm) {
  return dispatch_rootless_call(Collective::kExclusiveScan, &PMPI_Exscan, sendbuf, recvbuf, count, datatype, op, comm);
}

RANKSCAN_EXPORT int MPI_Scan(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
                             MPI_Comm comm) {
  return dispatch_rootless_call(Collective::kInclusiveScan, &PMPI_Scan, sendbuf, recvbuf, count, datatype, op, comm);
}

RANKSCAN_EXPORT int MPI_Allreduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
                                  MPI_Comm comm) {
  return dispatch_rootless_call(Collective::kAllReduce, &PMPI_Allreduce, sendbuf, recvbuf, count, datatype, op, comm);
}

RANKSCAN_EXPORT int MPI_Reduce(const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype, MPI_Op op,
                               int root, MPI_Comm comm) {
  return dispatch_call({Collective::kReduce, sendbuf, recvbuf, count, datatype, op, comm, root},
                       [&] { return PMPI_Reduce(sendbuf, recvbuf, count, datatype, op, root, comm); });
}

// A large-count call on one rank may match an ordinary call on another, so both forms make the same choice.
#if MPI_VERSION >= 4

RANKSCAN_EXPORT int MPI_Op_create_c(MPI_User_function_c* user_fn, int commute, MPI_Op* op) {
  return finish_operator_creation(PMPI_Op_create_c(user_fn, commute, op), op);
}

RANKSCAN_EXPORT int MPI_Exscan_c(const void* sendbuf, void* recvbuf, MPI_Count count, MPI_Datatype datatype, MPI_Op op,
                                 MPI_Comm comm) {
  return dispatch_rootless_call(Collective::kExclusiveScan, &PMPI_Exscan_c, sendbuf, recvbuf, count, datatype, op,
                                comm);
}

RANKSCAN_EXPORT int MPI_Scan_c(const void* sendbuf, void* recvbuf, MPI_Count count, MPI_Datatype datatype, MPI_Op op,
                               MPI_Comm comm) {
  return dispatch_rootless_call(Collective::kInclusiveScan, &PMPI_Scan_c, sendbuf, recvbuf, count, datatype, op, comm);
}

RANKSCAN_EXPORT int MPI_Allreduce_c(const void* sendbuf, void* recvbuf, MPI_Count count, MPI_Datatype datatype,
                                    MPI_Op op, MPI_Comm comm) {
  return dispatch_rootless_call(Collective::kAllReduce, &PMPI_Allreduce_c, sendbuf, recvbuf, count, datatype, op, comm);
}

RANKSCAN_EXPORT int MPI_Reduce_c(const void* sendbuf, void* recvbuf, MPI_Count count, MPI_Datatype datatype, MPI_Op op,
                                 int root, MPI_Comm comm) {
  return dispatch_call({Collective::kReduce, sendbuf, recvbuf, count, datatype, op, comm, root},
                       [&] { return PMPI_Reduce_c(sendbuf, recvbuf, count, datatype, op, root, comm); });
}

#endif

}  // extern "C"
