#include "user_operators.hpp"

#include "handle_set.hpp"
#include "mpi_library.hpp"

namespace {

// Never destroyed: a program may call MPI from its own exit handlers.
rankscan::mpi::HandleSet<MPI_Op>& get_user_operators() {
  static auto& handles = *new rankscan::mpi::HandleSet<MPI_Op>;
  return handles;
}

}  // namespace

bool rankscan::mpi::is_user_operator(MPI_Op handle) { return get_user_operators().contains(handle); }

RANKSCAN_OVERRIDE_WITH_PMPI(MPI_Op_create, (MPI_User_function * user_fn, int commute, MPI_Op* op),
                            { return get_user_operators().insert_if_created(mpi_function(user_fn, commute, op), op); })

#if MPI_VERSION >= 4
RANKSCAN_OVERRIDE_WITH_PMPI(MPI_Op_create_c, (MPI_User_function_c * user_fn, int commute, MPI_Op* op),
                            { return get_user_operators().insert_if_created(mpi_function(user_fn, commute, op), op); })
#endif

// MPICH 5 creates the operators of Fortran programs with this extension.
#ifdef RANKSCAN_HAS_OP_CREATE_X
RANKSCAN_OVERRIDE_WITH_PMPI(MPIX_Op_create_x,
                            (MPIX_User_function_x * user_fn_x, MPIX_Destructor_function* destructor_fn, int commute,
                             void* extra_state, MPI_Op* op),
                            {
                              const int code = mpi_function(user_fn_x, destructor_fn, commute, extra_state, op);
                              return get_user_operators().insert_if_created(code, op);
                            })
#endif

RANKSCAN_OVERRIDE_WITH_PMPI(MPI_Op_free, (MPI_Op * op), {
  if (op != nullptr) get_user_operators().erase(*op);
  return mpi_function(op);
})
