// Trees over the host indexes of a membership.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

namespace rankscan::protocol {

struct TreeNode {
  int parent = 0;  // The root is its own parent.
  std::vector<int> children;
};

// Every edge is one of the overlay's.
inline TreeNode find_binomial_node(int host, int root, int host_count) {
  const int position = (host - root + host_count) % host_count;
  const auto parent_distance = static_cast<int>(std::bit_floor(static_cast<unsigned>(position)));
  TreeNode node{.parent = (host - parent_distance + host_count) % host_count};
  for (int distance = std::max(1, 2 * parent_distance); position + distance < host_count; distance *= 2) {
    node.children.push_back((host + distance) % host_count);
  }
  return node;
}

inline TreeNode find_fixed_fan_out_node(int host, int root, int host_count, int fan_out) {
  const int position = (host - root + host_count) % host_count;
  TreeNode node{.parent = (root + std::max(position - 1, 0) / fan_out) % host_count};
  const int child_end = std::min((position + 1) * fan_out + 1, host_count);
  for (int child = position * fan_out + 1; child < child_end; ++child)
    node.children.push_back((root + child) % host_count);
  return node;
}

}  // namespace rankscan::protocol
