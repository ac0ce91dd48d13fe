// MPI's predefined operators and the datatypes that the standard allows for each.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <optional>
#include <string_view>

#include "rankscan/builtin_operators.hpp"

namespace rankscan::mpi {

struct PredefinedOperator {
  MPI_Op handle;
  std::string_view name;
  unsigned type_groups;  // A bit for each allowed group of datatypes.
  std::optional<BuiltinOperator> builtin;
};

struct PredefinedType {
  MPI_Datatype handle;
  unsigned group;
  std::optional<DataType> data_type;  // Of a complex number, that of its two parts.
};

// Returns null for a user's operator, and for one that the standard does not define for reductions.
const PredefinedOperator* find_predefined_operator(MPI_Op handle);

// Returns null for a derived datatype. MPI must be initialized.
const PredefinedType* find_predefined_type(MPI_Datatype handle);

// Returns nullopt if only MPI can apply the operator to the datatype.
std::optional<OperatorView> find_builtin_view(const PredefinedOperator& operation, const PredefinedType& type);

}  // namespace rankscan::mpi
