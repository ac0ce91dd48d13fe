#include "loop/lane/lane_memory.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::loop {

LaneMemory::LaneMemory(const BlockOperator& operation, const LaneShape& shape, std::span<std::byte> shared_memory)
    : block_bytes_(operation.get_block_bytes()),
      vector_bytes_(operation.get_vector_bytes()),
      ring_mask_(2 * std::bit_ceil(shape.max_window) - 1),
      shape_(shape) {
  const std::size_t alignment = std::max(alignof(TurnReport), operation.get_vector_operator().element_alignment);
  const auto rank_count = static_cast<std::size_t>(shape.rank_count);
  std::size_t total_bytes = 0;
  const auto reserve_bytes = [&](std::size_t byte_count) {
    return std::exchange(total_bytes, total_bytes + (byte_count + alignment - 1) / alignment * alignment);
  };
  const std::size_t turn_offset = reserve_bytes(sizeof(Turn));
  const std::size_t report_offset = reserve_bytes(rank_count * sizeof(TurnReport));
  const std::size_t order_offset = reserve_bytes(shape.max_window * sizeof(FoldOrder));
  const std::size_t step_offset = reserve_bytes(get_ring_size() * sizeof(AcceptedStep));
  const std::size_t block_offset = reserve_bytes(shape.get_block_count() * block_bytes_);
  const std::size_t frame_offset = reserve_bytes(rank_count * shape.frame_count * block_bytes_);
  const std::size_t carry_offset = reserve_bytes((shape.get_carry_count() + (rank_count > 1 ? 1 : 0)) * block_bytes_);
  if (rank_count == 1) {
    private_memory_ = allocate_aligned(total_bytes, alignment);
    shared_memory = {private_memory_.get(), total_bytes};
  }
  RANKSCAN_ASSERT(total_bytes <= shared_memory.size());
  std::byte* const base = shared_memory.data();
  turn_ = reinterpret_cast<Turn*>(base + turn_offset);
  reports_ = reinterpret_cast<TurnReport*>(base + report_offset);
  fold_orders_ = reinterpret_cast<FoldOrder*>(base + order_offset);
  accepted_steps_ = reinterpret_cast<AcceptedStep*>(base + step_offset);
  blocks_ = base + block_offset;
  frames_ = base + frame_offset;
  carries_ = base + carry_offset;
}

}  // namespace rankscan::loop
