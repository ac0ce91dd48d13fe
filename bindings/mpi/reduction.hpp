// Executes one MPI reduction or scan as a rankscan call.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <optional>
#include <string_view>

#include "rankscan/communicator.hpp"

namespace rankscan::mpi {

struct Arguments {
  Collective collective;
  const void* send_buffer;
  void* receive_buffer;
  MPI_Count count;
  MPI_Datatype datatype;
  MPI_Op operation;
  MPI_Comm communicator;
  int root = 0;
};

// What the ranks of a correct program have in common, even if their handles, counts and layouts differ.
struct Reduction {
  std::size_t byte_count = 0;
  std::string_view operator_name;
  std::optional<OperatorView> builtin;  // If absent, MPI_Reduce_local applies the operator.
};

// Returns nullopt, on all ranks of a correct program alike, if the call is to be forwarded.
std::optional<Reduction> classify_reduction(const Arguments& arguments, std::size_t max_bytes);

// True if the root and the use of MPI_IN_PLACE are valid. The MPI library reports a call where they are not.
bool has_valid_buffers(const Arguments& arguments, const Communicator& communicator);

Status execute_reduction(const Arguments& arguments, const Reduction& reduction, Communicator& communicator);

}  // namespace rankscan::mpi
