#include "argument_check.hpp"

#include <mutex>

#include "datatype.hpp"
#include "forwarding.hpp"
#include "mpi_error.hpp"

namespace rankscan::mpi {
namespace {

// MPI_BOTTOM is a null pointer, and is valid with a datatype of absolute addresses.
void check_not_null(const void* buffer, MPI_Datatype datatype) {
  if (buffer == nullptr && get_extents(datatype).true_lower_bound == 0) {
    throw MpiError(MPI_ERR_BUFFER, "the check for a null buffer");
  }
}

// The standard forbids sendbuf == recvbuf, but Open MPI accepts some such calls, and programs rely on it. The same
// call on a communicator of one rank gives this MPI's answer, and leaves the buffer's contents unchanged.
void check_aliasing_is_accepted(const Arguments& arguments) {
  static std::mutex mutex;  // Collectives on one communicator must not be concurrent.
  const std::lock_guard lock(mutex);
  Arguments local_call = arguments;
  local_call.communicator = get_private_self();
  local_call.root = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  if (arguments.request) local_call.request = &request;
  check_result(forward_call(local_call), "the check for aliased buffers");
  RANKSCAN_CALL_MPI(MPI_Wait, &request, MPI_STATUS_IGNORE);
}

}  // namespace

bool check_arguments(const Arguments& arguments) {
  if (arguments.communicator == MPI_COMM_NULL || arguments.request == nullptr) return false;
  int is_intercommunicator = 0;
  int rank = 0;
  int size = 0;
  if (PMPI_Comm_test_inter(arguments.communicator, &is_intercommunicator) != MPI_SUCCESS) return false;
  RANKSCAN_CALL_MPI(MPI_Comm_rank, arguments.communicator, &rank);
  RANKSCAN_CALL_MPI(MPI_Comm_size, arguments.communicator, &size);
  if (is_intercommunicator != 0 || arguments.root < 0 || arguments.root >= size) return false;

  const bool ignores_receive_buffer = arguments.collective == Collective::kReduce && rank != arguments.root;
  if ((ignores_receive_buffer ? arguments.send_buffer : arguments.receive_buffer) == MPI_IN_PLACE) return false;
  check_not_null(arguments.get_input(), arguments.datatype);
  if (arguments.has_output(rank)) check_not_null(arguments.receive_buffer, arguments.datatype);
  if (!ignores_receive_buffer && arguments.send_buffer == arguments.receive_buffer) {
    check_aliasing_is_accepted(arguments);
  }
  return true;
}

}  // namespace rankscan::mpi
