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
  int radix = 2;
  int part_count = 1;
  int own_part = 0;

  [[nodiscard]] Range get_part(int part) const;
  [[nodiscard]] int find_part(int member) const;
  // Starts at the part after own_part, so that the members do not all send to the same one first.
  [[nodiscard]] std::vector<int> list_other_parts() const;
};

inline Block make_block(Range members, int radix) { return {members, radix, std::min(radix, members.get_size())}; }

// Into how many ranges each level of a sliced tree cuts a member's slices, bottom level first. The product is at most
// `max_slice_count`, and passing it in again gives the same factors.
std::vector<int> choose_slice_factors(int member_count, int max_radix, int max_slice_count);

// The blocks that contain `member`, bottom level first. The parts of the first are single members.
std::vector<Block> list_enclosing_blocks(int member_count, int max_radix, int member);

}  // namespace rankscan::plan
