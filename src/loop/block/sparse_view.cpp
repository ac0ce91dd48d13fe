#include "rankscan/sparse_view.hpp"

#include <fmt/core.h>

#include <stdexcept>

namespace rankscan {

// A state arrives without its table of positions, so the first failed look-up builds it for all ranks of the lane.
void* SparseVector::find_unindexed_element(std::size_t index) noexcept {
  if (index < element_count_) {
    for (std::uint32_t position = 0, count = storage_.count; position < count; ++position) {
      storage_.positions[storage_.indices[position]] = position;
    }
    if (is_indexed(index)) return storage_.elements + storage_.positions[index] * element_bytes_;
  }
  if (!invalid_index_) invalid_index_ = index;
  return nullptr;
}

void SparseVector::throw_invalid_index() const {
  const std::size_t index = invalid_index_.value_or(element_count_);
  if (index >= element_count_) {
    throw std::out_of_range(fmt::format("index {} is out of range for a vector of {} elements", index, element_count_));
  }
  throw std::out_of_range(fmt::format("apply accesses element {}, which fold has not touched in this step", index));
}

}  // namespace rankscan
