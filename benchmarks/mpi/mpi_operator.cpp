#include "mpi/mpi_operator.hpp"

#include <algorithm>
#include <cstring>

namespace rankscan::benchmarks {
namespace {

// MPI overwrites the upper operand and aligns neither. Chunks keep the copies that bridge this in the L1 cache.
constexpr std::size_t kChunkElements = 64;
constexpr std::uintptr_t kOperandAlignment = 64;

MpiOperator* current_operator = nullptr;

const std::byte* align_operand(const std::byte* operand, std::size_t bytes, bench::ElementBuffer& chunk) {
  if (reinterpret_cast<std::uintptr_t>(operand) % kOperandAlignment == 0) {
    return operand;
  }
  std::memcpy(chunk.data(), operand, bytes);
  return chunk.data();
}

}  // namespace

MpiOperator::MpiOperator(const OperatorView& operation, bool is_builtin_sum)
    : operation_(operation),
      is_builtin_sum_(is_builtin_sum),
      lower_chunk_(kChunkElements, operation.element_bytes),
      upper_chunk_(kChunkElements, operation.element_bytes),
      result_chunk_(kChunkElements, operation.element_bytes) {
  current_operator = this;
  if (!is_builtin_sum) {
    MPI_Type_contiguous(static_cast<int>(operation.element_bytes / sizeof(std::uint64_t)), MPI_UINT64_T, &datatype_);
    MPI_Type_commit(&datatype_);
    MPI_Op_create(&apply_in_place, /*commute=*/0, &handle_);
  }
}

MpiOperator::~MpiOperator() {
  if (!is_builtin_sum_) {
    MPI_Op_free(&handle_);
    MPI_Type_free(&datatype_);
  }
}

void MpiOperator::apply_in_place(void* lower, void* upper, int* count, MPI_Datatype* /*datatype*/) {
  MpiOperator& self = *current_operator;
  const OperatorView& operation = self.operation_;
  const auto element_count = static_cast<std::size_t>(*count);
  for (std::size_t index = 0; index < element_count; index += kChunkElements) {
    const std::size_t chunk_count = std::min(kChunkElements, element_count - index);
    const std::size_t bytes = chunk_count * operation.element_bytes;
    const std::byte* lower_elements = static_cast<const std::byte*>(lower) + index * operation.element_bytes;
    std::byte* upper_elements = static_cast<std::byte*>(upper) + index * operation.element_bytes;
    operation.apply(operation.context, align_operand(lower_elements, bytes, self.lower_chunk_),
                    align_operand(upper_elements, bytes, self.upper_chunk_), self.result_chunk_.data(), chunk_count);
    std::memcpy(upper_elements, self.result_chunk_.data(), bytes);
  }
}

}  // namespace rankscan::benchmarks
