// Memory for the two operands of a user's function, which expects them in the layout of its datatype.
#pragma once

#include <mpi.h>

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "datatype.hpp"

namespace rankscan::mpi {

// Storage for `count` elements in the layout of `datatype`. The pages of large gaps are never touched.
class UnpackedVector {
 public:
  UnpackedVector(int count, MPI_Datatype datatype);
  UnpackedVector(const UnpackedVector&) = delete;
  UnpackedVector& operator=(const UnpackedVector&) = delete;
  ~UnpackedVector();

  // The address that the datatype's displacements are relative to. It may lie outside the storage.
  [[nodiscard]] void* get_base() const { return base_; }

 private:
  std::byte* allocate_storage(std::size_t byte_count);

  std::vector<std::byte> heap_storage_;  // One of the two is empty.
  std::span<std::byte> mapping_;
  void* base_ = nullptr;
};

struct OperandStorage {
  OperandStorage(LayoutId layout_id, int element_count, MPI_Datatype datatype)
      : layout(layout_id), count(element_count), lower(count, datatype), upper(count, datatype) {}

  LayoutId layout;
  int count;
  UnpackedVector lower;
  UnpackedVector upper;
};

// Page faults dominate the first use of a sparse layout, so the process caches the storage of its latest call.
// Both functions are thread-safe.
std::unique_ptr<OperandStorage> acquire_operand_storage(LayoutId layout, int count, MPI_Datatype datatype);
void cache_operand_storage(std::unique_ptr<OperandStorage> storage);

}  // namespace rankscan::mpi
