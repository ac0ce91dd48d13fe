// Converts between a vector of an MPI datatype and its packed bytes. Ranks exchange packed bytes only, so their
// datatypes need the same type signature and nothing more. All functions throw MpiError.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <cstdint>

namespace rankscan::mpi {

// Identifies the layout of a datatype. Unlike a handle, it is never reused.
using LayoutId = std::uintptr_t;
// A vector in memory is its own packed form: no gap, no offset and no permutation.
inline constexpr LayoutId kPackedLayout = 0;

struct Extents {
  MPI_Aint extent = 0;
  MPI_Aint true_lower_bound = 0;
  MPI_Aint true_extent = 0;
};

// Call these once: after MPI is initialized, and while it is finalized.
void initialize_datatypes();
void finalize_datatypes();

// A duplicate of MPI_COMM_SELF that returns errors, so that they never reach an error handler of the program.
MPI_Comm get_private_self();

Extents get_extents(MPI_Datatype datatype);

// The MPI standard leaves the packed format to the implementation, which may add a header or convert values. The other
// functions require the values' own bytes and nothing else.
bool has_native_packing();

// Throws with the class MPI_ERR_TYPE if `datatype` is not committed.
LayoutId get_layout(MPI_Datatype datatype, std::size_t element_bytes);

// `vector` may be MPI_BOTTOM.
void pack_vector(const void* vector, int count, MPI_Datatype datatype, void* packed, std::size_t packed_bytes);
void unpack_vector(const void* packed, std::size_t packed_bytes, void* vector, int count, MPI_Datatype datatype);

}  // namespace rankscan::mpi
