// A balanced recursive partition of consecutive members, which the butterfly and the tree share.
#pragma once

#include <vector>

#include "plan/partial.hpp"

namespace rankscan::plan {

// The least r with radix^r >= count.
int compute_ceil_log(int radix, int count);

// The fan-out of each of the compute_ceil_log(max_radix, member_count) levels, top level first. It prefers divisors of
// the block size, since only blocks of unequal sizes need extra messages.
std::vector<int> choose_level_radices(int member_count, int max_radix);

// A block of members, cut into parts whose sizes differ by at most 1.
struct Block {
  Range members;
  int part_count = 1;
  int own_part = 0;

  [[nodiscard]] Range get_part(int part) const;
};

// The blocks that contain `member`, bottom level first. The parts of the first are single members.
std::vector<Block> list_enclosing_blocks(int member_count, int max_radix, int member);

}  // namespace rankscan::plan
