#include "loop/lane/whole_vector_scan.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/aligned_buffer.hpp"
#include "operators/pair_combiner.hpp"
#include "storage/partition_map.hpp"

namespace rankscan::loop {
namespace {

constexpr std::size_t kChunkPayloadBytes = 4088;

struct Chunk {
  std::uint64_t is_present = 0;
  std::array<std::byte, kChunkPayloadBytes> payload{};
};

// Collective. Unless `destination` is null, it receives the `source` of the nearest lower rank that passes one.
// Returns false if there is none.
bool copy_from_lower_rank(Communicator& communicator, const std::byte* source, std::byte* destination,
                          std::size_t byte_count) {
  std::vector<Chunk> chunks((byte_count - 1) / kChunkPayloadBytes + 1);
  const auto get_size = [&](std::size_t index) {
    return std::min(kChunkPayloadBytes, byte_count - index * kChunkPayloadBytes);
  };
  for (std::size_t index = 0; source != nullptr && index < chunks.size(); ++index) {
    chunks[index].is_present = 1;
    std::copy_n(source + index * kChunkPayloadBytes, get_size(index), chunks[index].payload.begin());
  }
  const auto select_last = [](const Chunk& lower, const Chunk& upper) noexcept {
    return upper.is_present != 0 ? upper : lower;
  };
  communicator.exclusive_scan(chunks, chunks, make_operator("last-chunk", Chunk{}, select_last, {.is_exact = true}))
      .throw_if_failed();
  for (std::size_t index = 0; destination != nullptr && index < chunks.size(); ++index) {
    std::copy_n(chunks[index].payload.begin(), get_size(index), destination + index * kChunkPayloadBytes);
  }
  return chunks.front().is_present != 0;
}

}  // namespace

// With `end` as rank + 1, a rank first computes the largest node that ends there, and then prefix(end).
void scan_whole_vectors(Communicator& communicator, const OperatorView& operation, std::size_t element_count,
                        std::byte* vector, std::byte* total) {
  const std::size_t byte_count = element_count * operation.element_bytes;
  const auto rank_count = static_cast<unsigned>(communicator.size());
  const unsigned end = communicator.rank() + 1;
  const AlignedBuffer lower =
      allocate_aligned(byte_count, std::max(operators::kOperandAlignment, operation.element_alignment));
  const auto prepend_vector = [&](bool is_sender, bool is_receiver) {
    copy_from_lower_rank(communicator, is_sender ? vector : nullptr, is_receiver ? lower.get() : nullptr, byte_count);
    if (!is_receiver) return;
    operation.apply(operation.context, lower.get(), vector, total, element_count);
    std::copy_n(total, byte_count, vector);
  };
  for (unsigned width = 1; 2 * width <= rank_count; width *= 2) {
    prepend_vector(end % (2 * width) == width, end % (2 * width) == 0);
  }
  for (unsigned width = std::bit_floor(rank_count / 3); width > 0; width /= 2) {
    prepend_vector(end % (2 * width) == 0, end % (2 * width) == width && end > width);
  }
  std::copy_n(vector, byte_count, total);
  communicator.broadcast(std::span(total, byte_count), communicator.size() - 1).throw_if_failed();
  copy_from_lower_rank(communicator, vector, vector, byte_count);
}

// A prefix has one node for each set bit of its end, and the rank in which that node ends offers it. The ranks exchange
// the nodes in ascending order of width, because a node that begins on a lower rank needs the narrower ones.
void scan_tree_nodes(Communicator& communicator, const BlockOperator& operation, const PartitionMap& map,
                     std::byte* block, std::byte* total) {
  const std::uint32_t begin = map.get_first_partition(communicator.rank());
  const std::uint32_t end = map.get_first_partition(communicator.rank() + 1);
  BlockHeader header = get_header(total);
  const AlignedBuffer lower = operation.allocate_blocks(1);
  std::vector<AlignedBuffer> received_nodes;  // By level.
  // Leaves the received nodes in `lower`, and those followed by the rank's own in `total`. Returns false on a failure.
  const auto join_received_nodes = [&] {
    operation.initialize_block(header.step, lower.get());
    for (std::size_t level = received_nodes.size(); level-- > 0;) {
      const std::uint32_t width = std::uint32_t{1} << level;
      if ((begin & width) != 0)
        operation.append_node(lower.get(), received_nodes[level].get(), begin & ~(2 * width - 1), width);
    }
    if (header.has_vector()) operation.combine_block(lower.get(), block, total);
    header.has_operator_failed = header.has_operator_failed || get_header(total).has_operator_failed;
    return header.has_vector();
  };
  for (std::uint32_t width = 1; width <= map.partition_count; width *= 2) {
    const std::uint32_t node_end = end & ~(width - 1);
    const std::byte* node = nullptr;
    if ((end & width) != 0 && node_end > begin && header.has_vector()) {
      if (node_end - width >= begin) {
        node = operation.get_node(block, get_header(block).sparse_count - std::popcount(end & (2 * width - 1)));
      } else if (join_received_nodes()) {
        node = operation.get_node(total, 0);
      }
    }
    AlignedBuffer& received = received_nodes.emplace_back((begin & width) != 0 ? operation.allocate_vector() : nullptr);
    const bool has_node = copy_from_lower_rank(communicator, node, received.get(), operation.get_vector_bytes());
    // A lower rank has failed.
    if (received != nullptr && !has_node) header.has_operator_failed = true;
  }
  join_received_nodes();
  operation.copy_block(lower.get(), block);
  header.form = BlockForm::kNodes;
  header.sparse_count = std::popcount(map.partition_count);
  get_header(total) = header;
  get_node_range(total) = {0, map.partition_count};
  const std::span nodes(operation.get_vector(total), operation.get_node(total, header.sparse_count));
  communicator.broadcast(nodes, communicator.size() - 1).throw_if_failed();
}

}  // namespace rankscan::loop
