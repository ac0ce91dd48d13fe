// Connects the job in MPI_Init, and closes it in MPI_Finalize.
#include <mpi.h>

#include <cstdlib>
#include <optional>

#include "call_counts.hpp"
#include "datatype.hpp"
#include "dispatch.hpp"
#include "mpi_error.hpp"
#include "mpi_library.hpp"
#include "nonblocking.hpp"
#include "operand_storage.hpp"
#include "unsigned_extrema.hpp"

namespace rankscan::mpi {
namespace {

int on_finalize(MPI_Comm, int, void* registry, void*) {
  try {
    // This is also a barrier. Closing waits for the other hosts without advancing MPI, and one of their ranks may still
    // need this rank to advance a transfer, such as that of an MPI_Bsend.
    report_call_counts(get_private_world());
    configure_dispatch(nullptr, {});
    stop_progress_thread();
    if (registry != nullptr) static_cast<CommunicatorRegistry*>(registry)->close();
    cache_operand_storage(nullptr);
    free_unsigned_extrema();
    finalize_datatypes();
    free_private_world();
  } catch (const MpiError& error) {
    return error.get_code();
  }
  return MPI_SUCCESS;
}

// Collective. MPI_Abort could end the rank that prints the cause before its output has arrived.
[[noreturn]] void exit_on_all_ranks() {
  RANKSCAN_CALL_MPI(MPI_Barrier, get_private_world());
  finalize_datatypes();
  free_private_world();
  check_result(PMPI_Finalize(), "MPI_Finalize");
  std::exit(EXIT_FAILURE);
}

void initialize_library() {
  int thread_level = MPI_THREAD_MULTIPLE;
  RANKSCAN_CALL_MPI(MPI_Query_thread, &thread_level);
  has_concurrent_calls = thread_level == MPI_THREAD_MULTIPLE;
  create_private_world();
  initialize_datatypes();
  const Settings settings = agree_on_settings();
  CommunicatorRegistry* registry = nullptr;  // Never deleted: MPI_Finalize may delete attributes late.
  if (settings.max_bytes != 0) {
    std::optional<Communicator> job = connect_job();
    if (!job) exit_on_all_ranks();
    registry = new CommunicatorRegistry(std::move(*job));
  }
  create_unsigned_extrema();
  configure_dispatch(registry, settings);
  // MPI_Finalize deletes the attributes of MPI_COMM_SELF in reverse order, so this one follows the program's own,
  // whose callbacks may still call collectives.
  int key = MPI_KEYVAL_INVALID;
  RANKSCAN_CALL_MPI(MPI_Comm_create_keyval, MPI_COMM_NULL_COPY_FN, &on_finalize, &key, nullptr);
  RANKSCAN_CALL_MPI(MPI_Comm_set_attr, MPI_COMM_SELF, key, registry);
  RANKSCAN_CALL_MPI(MPI_Comm_free_keyval, &key);
}

template <typename Function, typename... Parameters>
int initialize_mpi(Function* mpi_function, Parameters... parameters) {
  try {
    check_single_mpi_library();
    const int code = mpi_function(parameters...);
    // An MPI may implement one of its initialization functions with the other.
    if (code == MPI_SUCCESS && get_private_world() == MPI_COMM_NULL) initialize_library();
    return code;
  } catch (const std::exception& error) {
    abort_job(error);
  }
}

}  // namespace
}  // namespace rankscan::mpi

using rankscan::mpi::initialize_mpi;

RANKSCAN_OVERRIDE_WITH_PMPI(MPI_Init, (int* argc, char*** argv), { return initialize_mpi(mpi_function, argc, argv); })

RANKSCAN_OVERRIDE_WITH_PMPI(MPI_Init_thread, (int* argc, char*** argv, int required, int* provided),
                            { return initialize_mpi(mpi_function, argc, argv, required, provided); })
