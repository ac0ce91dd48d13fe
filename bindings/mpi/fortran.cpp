// The Fortran forms of the four collectives. Open MPI's call the PMPI_ functions, so they are replaced here. MPICH's
// call the MPI_ functions of interposition.cpp.
#include <mpi.h>

#ifdef OPEN_MPI

#include <dlfcn.h>

#include <initializer_list>

#include "dispatch.hpp"

namespace rankscan::mpi {
namespace {

// Open MPI defines only the spelling of its Fortran compiler.
const void* find_common_block(std::initializer_list<const char*> spellings) {
  for (const char* name : spellings) {
    if (const void* address = ::dlsym(RTLD_DEFAULT, name)) return address;
  }
  return nullptr;
}

// Fortran's MPI_IN_PLACE and MPI_BOTTOM are variables, which are recognised by their addresses.
void* convert_buffer(void* buffer) {
  static const void* const in_place = find_common_block(
      {"mpi_fortran_in_place_", "mpi_fortran_in_place__", "mpi_fortran_in_place", "MPI_FORTRAN_IN_PLACE"});
  static const void* const bottom =
      find_common_block({"mpi_fortran_bottom_", "mpi_fortran_bottom__", "mpi_fortran_bottom", "MPI_FORTRAN_BOTTOM"});
  if (buffer == bottom) return MPI_BOTTOM;
  return buffer == in_place ? MPI_IN_PLACE : buffer;
}

// `root` and `request` are null if the function lacks them. `ierror` is optional in mpi_f08.
void dispatch_fortran_call(Collective collective, void* sendbuf, void* recvbuf, const MPI_Fint* count,
                           const MPI_Fint* datatype, const MPI_Fint* op, const MPI_Fint* root, const MPI_Fint* comm,
                           MPI_Fint* request, MPI_Fint* ierror) {
  MPI_Request c_request = MPI_REQUEST_NULL;
  Arguments arguments{
      collective,       convert_buffer(sendbuf), convert_buffer(recvbuf), *count, PMPI_Type_f2c(*datatype),
      PMPI_Op_f2c(*op), PMPI_Comm_f2c(*comm)};
  if (root != nullptr) arguments.root = *root;
  if (request != nullptr) arguments.request = &c_request;
  const int code = dispatch_call(arguments);
  if (request != nullptr && code == MPI_SUCCESS) *request = PMPI_Request_c2f(c_request);
  if (ierror != nullptr) *ierror = code;
}

}  // namespace
}  // namespace rankscan::mpi

using enum rankscan::Collective;

// Defines the four spellings that compilers use for mpif.h and `use mpi`, and the procedure of `use mpi_f08`, whose
// handles are structures of one integer. The variable arguments are the parameters between `op` and `ierror`.
#define RANKSCAN_DEFINE_FORTRAN(name, upper_case_name, collective, root, request, ...)                           \
  RANKSCAN_EXPORT void name(void* sendbuf, void* recvbuf, MPI_Fint* count, MPI_Fint* datatype, MPI_Fint* op,     \
                            __VA_ARGS__, MPI_Fint* ierror) {                                                     \
    rankscan::mpi::dispatch_fortran_call(collective, sendbuf, recvbuf, count, datatype, op, root, comm, request, \
                                         ierror);                                                                \
  }                                                                                                              \
  RANKSCAN_EXPORT __attribute__((alias(#name))) decltype(name) name##_, name##__, name##_f08_, upper_case_name;

extern "C" {

RANKSCAN_DEFINE_FORTRAN(mpi_exscan, MPI_EXSCAN, kExclusiveScan, nullptr, nullptr, MPI_Fint* comm)
RANKSCAN_DEFINE_FORTRAN(mpi_scan, MPI_SCAN, kInclusiveScan, nullptr, nullptr, MPI_Fint* comm)
RANKSCAN_DEFINE_FORTRAN(mpi_allreduce, MPI_ALLREDUCE, kAllReduce, nullptr, nullptr, MPI_Fint* comm)
RANKSCAN_DEFINE_FORTRAN(mpi_reduce, MPI_REDUCE, kReduce, root, nullptr, MPI_Fint* root, MPI_Fint* comm)
RANKSCAN_DEFINE_FORTRAN(mpi_iexscan, MPI_IEXSCAN, kExclusiveScan, nullptr, request, MPI_Fint* comm, MPI_Fint* request)
RANKSCAN_DEFINE_FORTRAN(mpi_iscan, MPI_ISCAN, kInclusiveScan, nullptr, request, MPI_Fint* comm, MPI_Fint* request)
RANKSCAN_DEFINE_FORTRAN(mpi_iallreduce, MPI_IALLREDUCE, kAllReduce, nullptr, request, MPI_Fint* comm, MPI_Fint* request)
RANKSCAN_DEFINE_FORTRAN(mpi_ireduce, MPI_IREDUCE, kReduce, root, request, MPI_Fint* root, MPI_Fint* comm,
                        MPI_Fint* request)

}  // extern "C"

#endif
