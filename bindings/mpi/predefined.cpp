#include "predefined.hpp"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "mpi_error.hpp"

namespace rankscan::mpi {
namespace {

// The groups of MPI 4.0, section 6.9.2.
constexpr unsigned kInteger = 1U << 0U;
constexpr unsigned kFloatingPoint = 1U << 1U;
constexpr unsigned kLogical = 1U << 2U;
constexpr unsigned kComplex = 1U << 3U;
constexpr unsigned kByte = 1U << 4U;
constexpr unsigned kMultiLanguage = 1U << 5U;
constexpr unsigned kPair = 1U << 6U;
constexpr unsigned kFortranInteger = kMultiLanguage;  // The same operators apply to both.

constexpr unsigned kOrdered = kInteger | kFloatingPoint | kMultiLanguage;
constexpr unsigned kBitwise = kInteger | kByte | kMultiLanguage;

template <typename T>
PredefinedType describe_type(MPI_Datatype handle, unsigned group = kInteger) {
  return {handle, group, get_data_type<T>()};
}

// The sizes of Fortran's types depend on the compiler's options. So does the value of .TRUE., which only MPI knows.
PredefinedType describe_fortran_type(MPI_Datatype handle, unsigned group) {
  int byte_count = 0;
  if (handle != MPI_DATATYPE_NULL) RANKSCAN_CALL_MPI(MPI_Type_size, handle, &byte_count);
  const auto part_bytes = static_cast<unsigned>(group == kComplex ? byte_count / 2 : byte_count);
  if (group == kFortranInteger && std::has_single_bit(part_bytes) && part_bytes <= sizeof(std::int64_t)) {
    return {handle, group, static_cast<DataType>(static_cast<int>(DataType::kInt8) + std::countr_zero(part_bytes))};
  }
  const bool has_real_parts = group == kFloatingPoint || group == kComplex;
  if (has_real_parts && part_bytes == sizeof(float)) return describe_type<float>(handle, group);
  if (has_real_parts && part_bytes == sizeof(double)) return describe_type<double>(handle, group);
  return {handle, group};
}

template <typename Entry, typename Handle>
const Entry* find_entry(const std::vector<Entry>& table, Handle handle) {
  const auto entry = std::ranges::find(table, handle, &Entry::handle);
  return entry == table.end() ? nullptr : &*entry;
}

}  // namespace

// The tables are never destroyed: a program may call MPI from its own exit handlers.
const PredefinedOperator* find_predefined_operator(MPI_Op handle) {
  static const auto& table = *new std::vector<PredefinedOperator>{
      {MPI_SUM, "MPI_SUM", kOrdered | kComplex, BuiltinOperator::kSum},
      {MPI_MAX, "MPI_MAX", kOrdered, BuiltinOperator::kMax},
      {MPI_MIN, "MPI_MIN", kOrdered, BuiltinOperator::kMin},
      {MPI_PROD, "MPI_PROD", kOrdered | kComplex, BuiltinOperator::kProduct},
      {MPI_LAND, "MPI_LAND", kInteger | kLogical, BuiltinOperator::kLogicalAnd},
      {MPI_LOR, "MPI_LOR", kInteger | kLogical, BuiltinOperator::kLogicalOr},
      {MPI_LXOR, "MPI_LXOR", kInteger | kLogical, BuiltinOperator::kLogicalXor},
      {MPI_BAND, "MPI_BAND", kBitwise, BuiltinOperator::kBitwiseAnd},
      {MPI_BOR, "MPI_BOR", kBitwise, BuiltinOperator::kBitwiseOr},
      {MPI_BXOR, "MPI_BXOR", kBitwise, BuiltinOperator::kBitwiseXor},
      {MPI_MAXLOC, "MPI_MAXLOC", kPair},
      {MPI_MINLOC, "MPI_MINLOC", kPair},
  };
  return find_entry(table, handle);
}

const PredefinedType* find_predefined_type(MPI_Datatype handle) {
  static const auto& table = *new std::vector<PredefinedType> {
    describe_type<double>(MPI_DOUBLE, kFloatingPoint), describe_type<float>(MPI_FLOAT, kFloatingPoint),
        describe_type<int>(MPI_INT), describe_type<long>(MPI_LONG), describe_type<long long>(MPI_LONG_LONG),
        describe_fortran_type(MPI_DOUBLE_PRECISION, kFloatingPoint), describe_fortran_type(MPI_REAL, kFloatingPoint),
        describe_fortran_type(MPI_INTEGER, kFortranInteger), describe_type<short>(MPI_SHORT),
        describe_type<signed char>(MPI_SIGNED_CHAR), describe_type<unsigned>(MPI_UNSIGNED),
        describe_type<unsigned long>(MPI_UNSIGNED_LONG), describe_type<unsigned long long>(MPI_UNSIGNED_LONG_LONG),
        describe_type<unsigned short>(MPI_UNSIGNED_SHORT), describe_type<unsigned char>(MPI_UNSIGNED_CHAR),
        describe_type<std::int64_t>(MPI_INT64_T), describe_type<std::int32_t>(MPI_INT32_T),
        describe_type<std::int16_t>(MPI_INT16_T), describe_type<std::int8_t>(MPI_INT8_T),
        describe_type<std::uint64_t>(MPI_UINT64_T), describe_type<std::uint32_t>(MPI_UINT32_T),
        describe_type<std::uint16_t>(MPI_UINT16_T), describe_type<std::uint8_t>(MPI_UINT8_T),
        describe_type<MPI_Aint>(MPI_AINT, kMultiLanguage), describe_type<MPI_Offset>(MPI_OFFSET, kMultiLanguage),
        describe_type<MPI_Count>(MPI_COUNT, kMultiLanguage), describe_type<std::uint8_t>(MPI_BYTE, kByte),
        describe_type<std::uint8_t>(MPI_C_BOOL, kLogical), describe_type<std::uint8_t>(MPI_CXX_BOOL, kLogical),
        {MPI_LONG_DOUBLE, kFloatingPoint}, describe_type<float>(MPI_C_FLOAT_COMPLEX, kComplex),
        describe_type<double>(MPI_C_DOUBLE_COMPLEX, kComplex), {MPI_C_LONG_DOUBLE_COMPLEX, kComplex},
        describe_type<float>(MPI_CXX_FLOAT_COMPLEX, kComplex), describe_type<double>(MPI_CXX_DOUBLE_COMPLEX, kComplex),
        {MPI_CXX_LONG_DOUBLE_COMPLEX, kComplex}, {MPI_2INT, kPair}, {MPI_SHORT_INT, kPair}, {MPI_LONG_INT, kPair},
        {MPI_FLOAT_INT, kPair}, {MPI_DOUBLE_INT, kPair}, {MPI_LONG_DOUBLE_INT, kPair},
        describe_fortran_type(MPI_COMPLEX, kComplex), describe_fortran_type(MPI_DOUBLE_COMPLEX, kComplex),
        describe_fortran_type(MPI_LOGICAL, kLogical), describe_fortran_type(MPI_2INTEGER, kPair),
        describe_fortran_type(MPI_2REAL, kPair), describe_fortran_type(MPI_2DOUBLE_PRECISION, kPair),
#if defined(MPI_INTEGER1) && defined(MPI_INTEGER2) && defined(MPI_INTEGER4) && defined(MPI_INTEGER8)
        describe_fortran_type(MPI_INTEGER1, kFortranInteger), describe_fortran_type(MPI_INTEGER2, kFortranInteger),
        describe_fortran_type(MPI_INTEGER4, kFortranInteger), describe_fortran_type(MPI_INTEGER8, kFortranInteger),
#endif
#if defined(MPI_REAL4) && defined(MPI_REAL8) && defined(MPI_COMPLEX8) && defined(MPI_COMPLEX16)
        describe_fortran_type(MPI_REAL4, kFloatingPoint), describe_fortran_type(MPI_REAL8, kFloatingPoint),
        describe_fortran_type(MPI_COMPLEX8, kComplex), describe_fortran_type(MPI_COMPLEX16, kComplex),
#endif
  };
  return find_entry(table, handle);
}

std::optional<OperatorView> find_builtin_view(const PredefinedOperator& operation, const PredefinedType& type) {
  if (!operation.builtin || !type.data_type) return std::nullopt;
  if (type.group == kComplex && operation.builtin != BuiltinOperator::kSum) return std::nullopt;
  return find_builtin_operator(*operation.builtin, *type.data_type);
}

}  // namespace rankscan::mpi
