// Message patterns without operator work. In each, every host's last round depends on every host's first.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

namespace rankscan::benchmarks {

struct Transfer {
  int peer = 0;
  std::size_t bytes = 0;
};

// One host's part of a round. A peer occurs at most once in each list.
struct Round {
  std::vector<Transfer> sends;
  std::vector<Transfer> receives;
};

// `specification` is NAME:RADIX. All hosts get the same number of rounds. Throws std::invalid_argument.
//   dissemination  one vector to each host at j * RADIX^round; `doubling` is dissemination:2
//   all-gather     the same peers, but a message carries every vector that its receiver lacks
//   butterfly      an exchange within groups of at most RADIX hosts, or of the least prime factor that is left
//   tree           one vector up a RADIX-nomial tree, then two (prefix and total) down
std::vector<Round> build_pattern(const std::string& specification, int host, int host_count, std::size_t vector_bytes);

}  // namespace rankscan::benchmarks
