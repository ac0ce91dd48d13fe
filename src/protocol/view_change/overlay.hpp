// The overlay: the graph on which agents exchange heartbeats, votes and membership messages.
//
// It is the circulant graph in which host i is adjacent to i ± 2^k, modulo the host count h. Its degree is below
// 2 log2(h) + 1 and its diameter is about log2(h) / 2. Up to 5 hosts it is complete.
#pragma once

#include <algorithm>
#include <vector>

namespace rankscan::protocol {

// Symmetric, without duplicates and without `host`, in ascending order of k. Empty if `host` is not below
// `host_count`.
inline std::vector<int> list_neighbors(int host, int host_count) {
  std::vector<int> neighbors;
  for (int offset = 1; host < host_count && offset < host_count; offset *= 2) {
    for (const int neighbor : {(host + offset) % host_count, (host + host_count - offset) % host_count}) {
      if (std::find(neighbors.begin(), neighbors.end(), neighbor) == neighbors.end()) neighbors.push_back(neighbor);
    }
  }
  return neighbors;
}

}  // namespace rankscan::protocol
