#include "datatype.hpp"

#include <atomic>
#include <vector>

#include "mpi_error.hpp"

namespace rankscan::mpi {
namespace {

int datatype_key = MPI_KEYVAL_INVALID;
MPI_Comm private_self = MPI_COMM_NULL;
std::atomic<LayoutId> latest_layout = kPackedLayout;

// MPICH's MPI_Pack and MPI_Unpack refuse MPI_BOTTOM. This calls function(base, datatype) with a base that is not null,
// and a datatype of which one element at that base has the addresses of the whole vector.
template <typename Function>
void call_with_rebased_type(int count, MPI_Datatype absolute_type, const Function& function) {
  static std::max_align_t base;
  MPI_Aint base_address = 0;
  RANKSCAN_CALL_MPI(MPI_Get_address, &base, &base_address);
  const MPI_Aint displacement = -base_address;
  MPI_Datatype rebased_type = MPI_DATATYPE_NULL;
  RANKSCAN_CALL_MPI(MPI_Type_create_hindexed, 1, &count, &displacement, absolute_type, &rebased_type);
  try {
    RANKSCAN_CALL_MPI(MPI_Type_commit, &rebased_type);
    function(&base, rebased_type);
  } catch (const MpiError&) {
    RANKSCAN_CALL_MPI(MPI_Type_free, &rebased_type);
    throw;
  }
  RANKSCAN_CALL_MPI(MPI_Type_free, &rebased_type);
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

// MPI has no query for this, but it checks the datatype even of an empty vector.
void check_committed(MPI_Datatype datatype) {
  const std::byte vector{};
  std::byte packed{};
  pack_vector(&vector, 0, datatype, &packed, sizeof(packed));
}

bool is_packed_layout(MPI_Datatype datatype, std::size_t element_bytes) {
  const Extents extents = get_extents(datatype);
  const auto size = static_cast<MPI_Aint>(element_bytes);
  return extents.true_lower_bound == 0 && extents.true_extent == size && extents.extent == size &&
         is_packing_an_identity(datatype, element_bytes);
}

}  // namespace

void initialize_datatypes() {
  RANKSCAN_CALL_MPI(MPI_Comm_dup, MPI_COMM_SELF, &private_self);
  RANKSCAN_CALL_MPI(MPI_Comm_set_errhandler, private_self, MPI_ERRORS_RETURN);
  RANKSCAN_CALL_MPI(MPI_Type_create_keyval, MPI_TYPE_NULL_COPY_FN, MPI_TYPE_NULL_DELETE_FN, &datatype_key, nullptr);
}

void finalize_datatypes() { RANKSCAN_CALL_MPI(MPI_Comm_free, &private_self); }

MPI_Comm get_private_self() { return private_self; }

Extents get_extents(MPI_Datatype datatype) {
  Extents result;
  MPI_Aint lower_bound = 0;
  RANKSCAN_CALL_MPI(MPI_Type_get_extent, datatype, &lower_bound, &result.extent);
  RANKSCAN_CALL_MPI(MPI_Type_get_true_extent, datatype, &result.true_lower_bound, &result.true_extent);
  return result;
}

bool has_native_packing() {
  int packed_bytes = 0;
  RANKSCAN_CALL_MPI(MPI_Pack_size, 1, MPI_INT64_T, private_self, &packed_bytes);
  return packed_bytes == sizeof(std::int64_t) && is_packing_an_identity(MPI_INT64_T, sizeof(std::int64_t));
}

// An attribute ends with its datatype, whereas a table keyed by handle would outlive the reuse of the handle.
LayoutId get_layout(MPI_Datatype datatype, std::size_t element_bytes) {
  void* attribute = nullptr;
  int is_cached = 0;
  RANKSCAN_CALL_MPI(MPI_Type_get_attr, datatype, datatype_key, &attribute, &is_cached);
  if (is_cached != 0) return reinterpret_cast<LayoutId>(attribute);
  check_committed(datatype);
  const LayoutId layout = is_packed_layout(datatype, element_bytes) ? kPackedLayout : ++latest_layout;
  RANKSCAN_CALL_MPI(MPI_Type_set_attr, datatype, datatype_key, reinterpret_cast<void*>(layout));
  return layout;
}

void pack_vector(const void* vector, int count, MPI_Datatype datatype, void* packed, std::size_t packed_bytes) {
  if (vector == MPI_BOTTOM) {
    return call_with_rebased_type(count, datatype, [&](const void* base, MPI_Datatype rebased_type) {
      pack_vector(base, 1, rebased_type, packed, packed_bytes);
    });
  }
  int position = 0;
  RANKSCAN_CALL_MPI(MPI_Pack, vector, count, datatype, packed, static_cast<int>(packed_bytes), &position, private_self);
}

void unpack_vector(const void* packed, std::size_t packed_bytes, void* vector, int count, MPI_Datatype datatype) {
  if (vector == MPI_BOTTOM) {
    return call_with_rebased_type(count, datatype, [&](void* base, MPI_Datatype rebased_type) {
      unpack_vector(packed, packed_bytes, base, 1, rebased_type);
    });
  }
  int position = 0;
  RANKSCAN_CALL_MPI(MPI_Unpack, packed, static_cast<int>(packed_bytes), &position, vector, count, datatype,
                    private_self);
}

}  // namespace rankscan::mpi
