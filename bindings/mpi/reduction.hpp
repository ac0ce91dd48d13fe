// Executes one MPI reduction or scan as a rankscan call.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <optional>
#include <string_view>

#include "datatype.hpp"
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
  std::optional<MPI_Request*> request;  // Present in a nonblocking call.

  [[nodiscard]] const void* get_input() const { return send_buffer == MPI_IN_PLACE ? receive_buffer : send_buffer; }

  [[nodiscard]] bool has_output(int rank) const {
    if (collective == Collective::kReduce) return rank == root;
    return collective != Collective::kExclusiveScan || rank != 0;
  }
};

// Except for `layout`, equal on all ranks of a correct program, even if their handles and counts differ.
struct Reduction {
  std::size_t byte_count = 0;
  std::string_view operator_name;
  std::optional<OperatorView> builtin;  // If absent, MPI_Reduce_local applies the operator.
  bool is_predefined = false;
  LayoutId layout = kPackedLayout;
};

// Returns nullopt, on all ranks of a correct program alike, if the call is to be forwarded. Throws MpiError.
std::optional<Reduction> classify_reduction(const Arguments& arguments, std::size_t max_bytes);

// `arguments` has passed check_arguments. Throws MpiError only after the call has completed.
Status execute_reduction(const Arguments& arguments, const Reduction& reduction, Communicator& communicator);
// For a built-in operator, whose application makes no MPI call. Throws MpiError.
Call make_builtin_call(const Arguments& arguments, const Reduction& reduction);

}  // namespace rankscan::mpi
