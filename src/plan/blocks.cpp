#include "plan/blocks.hpp"

#include <algorithm>
#include <cstdint>

namespace rankscan::plan {

int compute_ceil_log(int radix, int count) {
  int exponent = 0;
  for (std::int64_t power = 1; power < count; power *= radix) {
    ++exponent;
  }
  return exponent;
}

std::vector<int> choose_level_radices(int member_count, int max_radix) {
  std::vector<int> radices;
  int size = member_count;
  for (int level_count = compute_ceil_log(max_radix, size); level_count > 0; --level_count) {
    int least = level_count == 1 ? std::max(size, 2) : 2;
    while (compute_ceil_log(least, size) > level_count) {
      ++least;
    }
    const int greatest = std::min(max_radix, least + least / 2);
    int divisor = least;
    while (divisor <= greatest && size % divisor != 0) {
      ++divisor;
    }
    radices.push_back(divisor <= greatest ? divisor : least);
    size = (size + radices.back() - 1) / radices.back();
  }
  return radices;
}

Range Block::get_part(int part) const {
  const auto get_boundary = [this](std::int64_t index) {
    return members.first + static_cast<int>(index * members.get_size() / part_count);
  };
  return {get_boundary(part), get_boundary(part + 1)};
}

int Block::find_part(int member) const {
  return static_cast<int>((std::int64_t{member - members.first + 1} * part_count - 1) / members.get_size());
}

std::vector<int> Block::list_other_parts() const {
  std::vector<int> parts(part_count - 1);
  for (int index = 0; index < part_count - 1; ++index) parts[index] = (own_part + 1 + index) % part_count;
  return parts;
}

std::vector<int> choose_slice_factors(int member_count, int max_radix, int max_slice_count) {
  // Every block of a level has at least as many parts as the smallest one.
  std::vector<int> factors = choose_level_radices(member_count, max_radix);
  int least_size = member_count;
  for (int& factor : factors) {
    factor = std::min(factor, least_size);
    least_size /= factor;
  }
  std::ranges::reverse(factors);
  for (int& factor : factors) {
    factor = std::min(factor, max_slice_count);
    max_slice_count /= factor;
  }
  return factors;
}

std::vector<Block> list_enclosing_blocks(int member_count, int max_radix, int member) {
  std::vector<Block> blocks;
  Range members{0, member_count};
  for (const int radix : choose_level_radices(member_count, max_radix)) {
    Block block = make_block(members, radix);
    block.own_part = block.find_part(member);
    members = block.get_part(block.own_part);
    blocks.push_back(block);
  }
  std::reverse(blocks.begin(), blocks.end());
  return blocks;
}

}  // namespace rankscan::plan
