#include "storage/catalog/storage_layout.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace rankscan::storage {

StorageLayout::StorageLayout(std::vector<StorageNode> nodes, std::vector<std::uint32_t> first_ranks,
                             std::vector<std::uint32_t> node_indices, PartitionMap map)
    : nodes_(std::move(nodes)),
      first_ranks_(std::move(first_ranks)),
      node_indices_(std::move(node_indices)),
      map_(map) {
  RANKSCAN_ASSERT(first_ranks_.size() == node_indices_.size() && first_ranks_.at(0) == 0);
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
    if (nodes_[index].machine_index == machine_nodes_.size()) machine_nodes_.push_back(index);
    if (nodes_[index].directory_index == directory_nodes_.size()) directory_nodes_.emplace_back();
    directory_nodes_.at(nodes_[index].directory_index).push_back(index);
  }
}

bool StorageLayout::has_shared_directory() const noexcept {
  return std::ranges::any_of(nodes_, &StorageNode::is_shared);
}

std::uint32_t StorageLayout::count_ranks(std::uint32_t node_index) const {
  std::uint32_t rank_count = 0;
  for (std::size_t index = 0; index < first_ranks_.size(); ++index) {
    const std::uint32_t end_rank = index + 1 < first_ranks_.size() ? first_ranks_[index + 1] : map_.rank_count;
    if (node_indices_[index] == node_index) rank_count += end_rank - first_ranks_[index];
  }
  return rank_count;
}

std::uint32_t StorageLayout::find_node(std::uint32_t rank) const {
  return node_indices_.at(std::ranges::upper_bound(first_ranks_, rank) - first_ranks_.begin() - 1);
}

std::uint32_t StorageLayout::find_writer(std::uint32_t partition) const {
  return find_node(map_.find_rank(std::min(partition, map_.partition_count - 1)));
}

std::uint32_t StorageLayout::find_owner(std::uint32_t directory_index, std::uint32_t partition) const {
  // Only the writer's host is sure to see the latest bytes of a file on a network file system.
  const std::uint32_t writer = find_writer(partition);
  if (partition < map_.partition_count && nodes_[writer].directory_index == directory_index) return writer;
  const std::vector<std::uint32_t>& users = directory_nodes_.at(directory_index);
  return users[partition % users.size()];
}

}  // namespace rankscan::storage
