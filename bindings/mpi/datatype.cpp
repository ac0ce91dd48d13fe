#include "datatype.hpp"

#include <algorithm>
#include <cstdint>
#include <cstdlib>

namespace rankscan::mpi {
namespace {

constexpr std::uintptr_t kVectorAlignment = 64;

int datatype_key = MPI_KEYVAL_INVALID;

struct Extents {
  MPI_Aint extent = 0;
  MPI_Aint true_lower_bound = 0;
  MPI_Aint true_extent = 0;
};

Extents get_extents(MPI_Datatype datatype) {
  Extents result;
  MPI_Aint lower_bound = 0;
  PMPI_Type_get_extent(datatype, &lower_bound, &result.extent);
  PMPI_Type_get_true_extent(datatype, &result.true_lower_bound, &result.true_extent);
  return result;
}

// Packs each base-256 digit of every byte's offset in turn. If all are unchanged, packing moves no byte.
bool is_packing_an_identity(MPI_Datatype datatype, std::size_t element_bytes) {
  std::vector<unsigned char> element(element_bytes);
  std::vector<unsigned char> packed(element_bytes);
  for (unsigned shift = 0; ((element_bytes - 1) >> shift) != 0; shift += 8) {
    for (std::size_t offset = 0; offset < element_bytes; ++offset) {
      element[offset] = static_cast<unsigned char>(offset >> shift);
    }
    pack_vector(element.data(), 1, datatype, packed.data(), element_bytes);
    if (packed != element) return false;
  }
  return true;
}

bool probe_layout(MPI_Datatype datatype, std::size_t element_bytes) {
  const Extents extents = get_extents(datatype);
  const auto size = static_cast<MPI_Aint>(element_bytes);
  return extents.true_lower_bound == 0 && extents.true_extent == size && extents.extent == size &&
         is_packing_an_identity(datatype, element_bytes);
}

}  // namespace

void create_datatype_key() {
  PMPI_Type_create_keyval(MPI_TYPE_NULL_COPY_FN, MPI_TYPE_NULL_DELETE_FN, &datatype_key, nullptr);
}

bool has_native_packing() {
  int packed_bytes = 0;
  PMPI_Pack_size(1, MPI_INT64_T, MPI_COMM_SELF, &packed_bytes);
  return packed_bytes == sizeof(std::int64_t) && is_packing_an_identity(MPI_INT64_T, sizeof(std::int64_t));
}

// An attribute ends with its datatype, whereas a table keyed by handle would outlive the reuse of the handle.
bool is_packed_layout(MPI_Datatype datatype, std::size_t element_bytes) {
  void* attribute = nullptr;
  int is_cached = 0;
  PMPI_Type_get_attr(datatype, datatype_key, &attribute, &is_cached);
  if (is_cached == 0) {
    attribute = probe_layout(datatype, element_bytes) ? &datatype_key : nullptr;
    PMPI_Type_set_attr(datatype, datatype_key, attribute);
  }
  return attribute != nullptr;
}

void pack_vector(const void* vector, int count, MPI_Datatype datatype, void* packed, std::size_t packed_bytes) {
  int position = 0;
  PMPI_Pack(vector, count, datatype, packed, static_cast<int>(packed_bytes), &position, MPI_COMM_SELF);
}

void unpack_vector(const void* packed, std::size_t packed_bytes, void* vector, int count, MPI_Datatype datatype) {
  int position = 0;
  PMPI_Unpack(packed, static_cast<int>(packed_bytes), &position, vector, count, datatype, MPI_COMM_SELF);
}

UnpackedVector::UnpackedVector(int count, MPI_Datatype datatype) {
  const Extents extents = get_extents(datatype);
  const MPI_Aint last_offset = (count - 1) * extents.extent;  // An extent may be negative.
  const MPI_Aint lowest_offset = extents.true_lower_bound + std::min<MPI_Aint>(last_offset, 0);
  // A user's function may copy whole structures, so there is room for the padding at both ends.
  const MPI_Aint padding = std::abs(extents.extent);
  storage_.resize(extents.true_extent + std::abs(last_offset) + 2 * padding + kVectorAlignment);
  const std::uintptr_t lowest_base = reinterpret_cast<std::uintptr_t>(storage_.data()) + padding - lowest_offset;
  base_ = reinterpret_cast<void*>((lowest_base + kVectorAlignment - 1) & ~(kVectorAlignment - 1));
}

}  // namespace rankscan::mpi
