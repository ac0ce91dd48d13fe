// The methods of BlockOperator for blocks of tree nodes.
//
// A node of the canonical tree is an aligned range of 2^i partitions, and its value is the product of its two halves.
// A block holds the maximal nodes of its range. Joining two blocks only combines siblings, so it gives the same bits
// for every division of the partitions: the join is exactly associative although the operator rounds.
#include <algorithm>
#include <bit>
#include <utility>

#include "base/assert.hpp"
#include "loop/block/block_operator.hpp"

namespace rankscan::loop {

[[gnu::hot]] void BlockOperator::append_node(std::byte* block, const std::byte* node, std::uint32_t begin,
                                             std::uint32_t width) const {
  BlockHeader& header = get_header(block);
  NodeRange& range = get_node_range(block);
  if (range.begin == range.end) range = {begin, begin};
  RANKSCAN_ASSERT(header.form == BlockForm::kNodes && range.end - begin < width && begin % width == 0);
  std::size_t index = header.sparse_count - (header.is_state ? 1 : 0) - std::popcount(range.end - begin);
  range.end = begin + width;
  // A result overlaps no operand, so it alternates between a scratch vector and the memory of a removed node.
  for (; (begin & width) != 0 && begin - width >= range.begin; begin -= std::exchange(width, 2 * width)) {
    std::byte* const result = node == get_scratch_vector() ? get_node(block, index) : get_scratch_vector();
    combine_vectors(get_node(block, --index), node, result);
    node = result;
  }
  std::copy_n(node, vector_bytes_, get_node(block, index));
  header.sparse_count = static_cast<std::uint32_t>(index + (header.is_state ? 2 : 1));
}

void BlockOperator::join_nodes(const std::byte* lower, const std::byte* upper, std::byte* result) const {
  RANKSCAN_ASSERT(!get_header(upper).is_state);
  const BlockHeader header = get_header(result);
  copy_block(lower, result);
  get_header(result) = header;
  get_header(result).form = BlockForm::kNodes;
  get_header(result).sparse_count = get_header(lower).sparse_count;
  append_nodes(result, upper);
}

void BlockOperator::append_nodes(std::byte* block, const std::byte* upper) const {
  const NodeRange range = get_node_range(upper);
  for (std::uint32_t begin = range.begin, index = 0; begin < range.end; ++index) {
    const std::uint32_t width = range.get_node_width(begin);
    append_node(block, get_node(upper, index), begin, width);
    begin += width;
  }
}

void BlockOperator::seed_node_state(const std::byte* carry, const std::byte* prefix, std::byte* state) const {
  get_header(state).form = BlockForm::kNodes;
  get_header(state).sparse_count = 1;
  get_node_range(state) = {};
  std::copy_n(carry, vector_bytes_, get_vector(state));
  if (prefix != nullptr) append_nodes(state, prefix);
}

void BlockOperator::advance_carry_by_nodes(std::byte* carry, const std::byte* total) const {
  if (scratch_block_ == nullptr) scratch_block_ = allocate_blocks(1);
  const auto get_product = [&](std::size_t index) {
    return get_vector(scratch_block_.get()) + index % 2 * node_bytes_;
  };
  const std::size_t node_count = get_header(total).sparse_count;
  const std::byte* product = get_node(total, 0);
  for (std::size_t index = 1; index < node_count; ++index) {
    combine_vectors(std::exchange(product, get_product(index)), get_node(total, index), get_product(index));
  }
  combine_vectors(carry, product, get_product(node_count));
  std::copy_n(get_product(node_count), vector_bytes_, carry);
}

}  // namespace rankscan::loop
