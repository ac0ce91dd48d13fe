// Finds the MPI library's own functions through the dynamic linker.
#pragma once

#include "rankscan/export.h"

namespace rankscan::mpi {

// The definition that this library's one overrides. Exits if there is none.
void* find_overridden_function(const char* name);

// Exits with a message if the program uses another MPI implementation than this library. Their handles have different
// types, so not even forwarding would work. It makes no MPI call.
void check_single_mpi_library();

}  // namespace rankscan::mpi

// Defines `name` and its PMPI_ form with the body that follows, in which `mpi_function` is the MPI library's own.
// Fortran bindings call the PMPI_ form of some or all functions.
#define RANKSCAN_OVERRIDE_WITH_PMPI(name, parameters, ...)                                          \
  extern "C" RANKSCAN_EXPORT int P##name parameters {                                               \
    static const auto mpi_function =                                                                \
        reinterpret_cast<decltype(&P##name)>(::rankscan::mpi::find_overridden_function("P" #name)); \
    __VA_ARGS__                                                                                     \
  }                                                                                                 \
  extern "C" RANKSCAN_EXPORT int name parameters __attribute__((alias("P" #name)));
