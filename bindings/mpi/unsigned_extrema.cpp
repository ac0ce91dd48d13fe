#include "unsigned_extrema.hpp"

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "mpi_error.hpp"
#include "predefined.hpp"

namespace rankscan::mpi {
namespace {

MPI_Op minimum = MPI_OP_NULL;
MPI_Op maximum = MPI_OP_NULL;

// MPI's temporary buffers need not be aligned.
template <typename Value, bool kIsMaximum>
void select_extrema(const void* input, void* output, int count) {
  for (std::size_t offset = 0; offset < count * sizeof(Value); offset += sizeof(Value)) {
    Value lower = 0;
    Value upper = 0;
    std::memcpy(&lower, static_cast<const std::byte*>(input) + offset, sizeof(Value));
    std::memcpy(&upper, static_cast<const std::byte*>(output) + offset, sizeof(Value));
    const Value result = kIsMaximum ? std::max(lower, upper) : std::min(lower, upper);
    std::memcpy(static_cast<std::byte*>(output) + offset, &result, sizeof(Value));
  }
}

template <bool kIsMaximum>
void apply_operator(void* input, void* output, int* count, MPI_Datatype* datatype) {  // NOLINT(*-non-const-parameter)
  switch (find_predefined_type(*datatype)->data_type.value_or(DataType::kUint64)) {
    case DataType::kUint8:
      return select_extrema<std::uint8_t, kIsMaximum>(input, output, *count);
    case DataType::kUint16:
      return select_extrema<std::uint16_t, kIsMaximum>(input, output, *count);
    case DataType::kUint32:
      return select_extrema<std::uint32_t, kIsMaximum>(input, output, *count);
    default:
      return select_extrema<std::uint64_t, kIsMaximum>(input, output, *count);
  }
}

}  // namespace

MPI_Op select_forwarded_operator(MPI_Op operation, MPI_Datatype datatype) noexcept {
  if ((operation != MPI_MIN && operation != MPI_MAX) || maximum == MPI_OP_NULL) return operation;
  const PredefinedType* const type = find_predefined_type(datatype);
  const bool is_unsigned = type != nullptr && (type->group & find_predefined_operator(operation)->type_groups) != 0 &&
                           type->data_type >= DataType::kUint8 && type->data_type <= DataType::kUint64;
  if (!is_unsigned) return operation;
  return operation == MPI_MAX ? maximum : minimum;
}

void create_unsigned_extrema() {
  static_cast<void>(find_predefined_type(MPI_INT));  // Only its first call can throw.
  RANKSCAN_CALL_MPI(MPI_Op_create, &apply_operator<false>, 1, &minimum);
  RANKSCAN_CALL_MPI(MPI_Op_create, &apply_operator<true>, 1, &maximum);
}

void free_unsigned_extrema() {
  RANKSCAN_CALL_MPI(MPI_Op_free, &maximum);
  RANKSCAN_CALL_MPI(MPI_Op_free, &minimum);
}

}  // namespace rankscan::mpi
