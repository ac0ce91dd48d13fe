// Where the blocks of an exchange are in one rank's input or output.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "plan/range.hpp"

namespace rankscan::protocol {

// One block for each rank of a range, adjacent and in rank order.
class BlockLayout {
 public:
  BlockLayout() = default;  // No blocks.
  BlockLayout(plan::Range peers, std::uint64_t block_bytes) : peers_(peers), equal_block_bytes_(block_bytes) {}

  struct Buffer {
    std::string_view name;
    std::uint64_t element_count = 0;
    std::uint64_t element_bytes = 0;
    std::string_view counts_name;
    std::span<const std::uint64_t> counts;  // If it is empty, the blocks are equal.
  };
  // Throws Error(kInvalidArgument) unless the blocks fill the buffer exactly.
  BlockLayout(plan::Range peers, const Buffer& buffer);

  // All peers have the same block, at offset 0.
  static BlockLayout make_shared_block(plan::Range peers, std::uint64_t block_bytes);

  [[nodiscard]] plan::Range get_peers() const { return peers_; }
  [[nodiscard]] bool is_block_shared() const { return is_block_shared_; }
  [[nodiscard]] std::uint64_t get_offset(int peer) const {
    const auto index = static_cast<std::size_t>(peer - peers_.first);
    if (is_block_shared_) return 0;
    return offsets_.empty() ? index * equal_block_bytes_ : offsets_[index];
  }
  [[nodiscard]] std::uint64_t get_block_bytes(int peer) const {
    return offsets_.empty() ? equal_block_bytes_ : get_offset(peer + 1) - get_offset(peer);
  }
  // Of the blocks of `peers`, which is a part of get_peers() and not empty.
  [[nodiscard]] std::uint64_t count_bytes(plan::Range peers) const {
    return get_offset(peers.end - 1) + get_block_bytes(peers.end - 1) - get_offset(peers.first);
  }

 private:
  plan::Range peers_;
  std::uint64_t equal_block_bytes_ = 0;
  std::vector<std::uint64_t> offsets_;  // Empty if the blocks are equal. The last is the end of the buffer.
  bool is_block_shared_ = false;
};

}  // namespace rankscan::protocol
