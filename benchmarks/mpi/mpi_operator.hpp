// Presents a rankscan operator to MPI.
#pragma once

#include <mpi.h>

#include <cstdint>

#include "bench/element_model.hpp"

namespace rankscan::benchmarks {

// At most one exists at a time, because an MPI user function has no context argument.
class MpiOperator {
 public:
  // With `is_builtin_sum`, MPI applies its own MPI_SUM to 64-bit integers instead of `operation`.
  MpiOperator(const OperatorView& operation, bool is_builtin_sum);
  MpiOperator(const MpiOperator&) = delete;
  MpiOperator& operator=(const MpiOperator&) = delete;
  ~MpiOperator();

  [[nodiscard]] const OperatorView& get_view() const { return operation_; }
  [[nodiscard]] MPI_Datatype get_datatype() const { return datatype_; }
  [[nodiscard]] MPI_Op get_handle() const { return handle_; }

 private:
  static void apply_in_place(void* lower, void* upper, int* count, MPI_Datatype* datatype);

  OperatorView operation_;
  bool is_builtin_sum_;
  MPI_Datatype datatype_ = MPI_UINT64_T;
  MPI_Op handle_ = MPI_SUM;
  bench::ElementBuffer lower_chunk_;
  bench::ElementBuffer upper_chunk_;
  bench::ElementBuffer result_chunk_;
};

}  // namespace rankscan::benchmarks
