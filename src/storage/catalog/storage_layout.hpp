// Which ranks of an epoch use which directory, and on which machine.
#pragma once

#include <cstdint>
#include <vector>

#include "storage/partition_map.hpp"

namespace rankscan::storage {

// The ranks of one host that use one directory. The lowest is its leader, which verifies and replicates the files.
struct StorageNode {
  std::uint32_t leader_rank = 0;
  std::uint32_t machine_index = 0;    // From 0, in the order of the leaders.
  std::uint32_t directory_index = 0;  // The same. Nodes have equal indices only if they are proven to share it.
  bool is_shared = false;             // The directory is proven to be on a shared file system.
  bool is_leaving = false;            // Its host is draining.
};

// Equal on all ranks.
class StorageLayout {
 public:
  StorageLayout() = default;
  // `first_ranks` begins with 0 and ascends. The ranks from first_ranks[i] on belong to the node node_indices[i].
  StorageLayout(std::vector<StorageNode> nodes, std::vector<std::uint32_t> first_ranks,
                std::vector<std::uint32_t> node_indices, PartitionMap map);

  [[nodiscard]] const std::vector<StorageNode>& get_nodes() const noexcept { return nodes_; }
  [[nodiscard]] std::uint32_t get_partition_count() const noexcept { return map_.partition_count; }
  [[nodiscard]] std::uint32_t get_machine_count() const noexcept {
    return static_cast<std::uint32_t>(machine_nodes_.size());
  }
  [[nodiscard]] std::size_t get_directory_count() const noexcept { return directory_nodes_.size(); }
  [[nodiscard]] std::uint32_t get_first_node_of_machine(std::uint32_t index) const { return machine_nodes_.at(index); }
  [[nodiscard]] std::uint32_t get_first_node_of_directory(std::uint32_t index) const {
    return directory_nodes_.at(index).front();
  }
  [[nodiscard]] bool is_first_rank_of_directory(std::uint32_t rank) const {
    return nodes_[get_first_node_of_directory(nodes_[find_node(rank)].directory_index)].leader_rank == rank;
  }
  [[nodiscard]] bool has_shared_directory() const noexcept;
  [[nodiscard]] std::uint32_t count_ranks(std::uint32_t node_index) const;

  [[nodiscard]] std::uint32_t find_node(std::uint32_t rank) const;
  // The node that computes a partition, or the last partition if there are fewer.
  [[nodiscard]] std::uint32_t find_writer(std::uint32_t partition) const;
  // The one node that catalogs a directory's files with this partition in their names, for any partition count.
  [[nodiscard]] std::uint32_t find_owner(std::uint32_t directory_index, std::uint32_t partition) const;

  void set_leaving(std::uint32_t node_index, bool is_leaving) { nodes_.at(node_index).is_leaving = is_leaving; }

 private:
  std::vector<StorageNode> nodes_;
  std::vector<std::uint32_t> first_ranks_;
  std::vector<std::uint32_t> node_indices_;
  PartitionMap map_;
  std::vector<std::uint32_t> machine_nodes_;
  std::vector<std::vector<std::uint32_t>> directory_nodes_;
};

}  // namespace rankscan::storage
