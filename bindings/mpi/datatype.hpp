// Converts between a vector of an MPI datatype and its packed bytes. Ranks exchange packed bytes only, so their
// datatypes need the same type signature and nothing more.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <vector>

namespace rankscan::mpi {

// Creates the attribute key that caches is_packed_layout. Call it once, after MPI is initialized.
void create_datatype_key();

// The MPI standard leaves the packed format to the implementation, which may add a header or convert values. The other
// functions require the values' own bytes and nothing else.
bool has_native_packing();

// True if a vector of `datatype` in memory is its own packed form: no gap, no offset and no permutation.
bool is_packed_layout(MPI_Datatype datatype, std::size_t element_bytes);

void pack_vector(const void* vector, int count, MPI_Datatype datatype, void* packed, std::size_t packed_bytes);
void unpack_vector(const void* packed, std::size_t packed_bytes, void* vector, int count, MPI_Datatype datatype);

// Storage for `count` elements in the layout of `datatype`.
class UnpackedVector {
 public:
  UnpackedVector(int count, MPI_Datatype datatype);
  UnpackedVector(const UnpackedVector&) = delete;
  UnpackedVector& operator=(const UnpackedVector&) = delete;

  // The address that the datatype's displacements are relative to. It may lie outside the storage.
  [[nodiscard]] void* get_base() const { return base_; }

 private:
  std::vector<std::byte> storage_;
  void* base_ = nullptr;
};

}  // namespace rankscan::mpi
