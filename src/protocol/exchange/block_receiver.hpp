// Assembles one destination's blocks from the pieces of consecutive segments.
#pragma once

#include <vector>

#include "protocol/exchange/block_layout.hpp"
#include "protocol/exchange/segment_view.hpp"

namespace rankscan::protocol {

class BlockReceiver {
 public:
  BlockReceiver() = default;
  // This rank is number `destination_index` of the `destination_count` between which its endpoint's pieces are divided.
  BlockReceiver(std::byte* output, BlockLayout layout, int destination_index, int destination_count);

  // Requires that the sources have the block sizes of the layout.
  void read_segment(const SegmentView& segment);

  [[nodiscard]] bool is_complete() const { return missing_bytes_ == 0; }
  [[nodiscard]] const BlockLayout& get_layout() const { return layout_; }

 private:
  std::byte* output_ = nullptr;
  BlockLayout layout_;
  std::uint32_t destination_index_ = 0;
  std::uint32_t destination_count_ = 1;
  std::uint64_t output_bytes_ = 0;
  std::uint64_t missing_bytes_ = 0;
  std::vector<std::uint64_t> received_bytes_;  // Of each source.
};

}  // namespace rankscan::protocol
