// Cuts one source's blocks into the pieces of consecutive segments.
#pragma once

#include <span>
#include <vector>

#include "plan/topology.hpp"
#include "protocol/exchange/block_layout.hpp"
#include "protocol/exchange/segment_format.hpp"

namespace rankscan::protocol {

class BlockSender {
 public:
  BlockSender() = default;
  // `input` stays valid until the last write_segment().
  BlockSender(const plan::Topology& topology, int rank, const std::byte* input, BlockLayout layout);

  // Writes the next piece of each stream, of 1 / `segment_count` of its unsent bytes and at least `min_quota`. A
  // `segment_count` of 0 selects `min_quota`. `summary` lacks max_unsent_bytes.
  void write_segment(std::span<std::byte> slot, std::uint64_t segment_count, std::uint64_t min_quota,
                     ExchangeSummary summary);

  [[nodiscard]] const BlockLayout& get_layout() const { return layout_; }

 private:
  struct Stream {
    std::uint32_t endpoint = 0;
    plan::Range destinations;
    int destination = 0;  // Of the block that is sent next.
    int unsent_block_count = 0;
    std::uint64_t sent_block_bytes = 0;
    std::uint64_t unsent_bytes = 0;  // With a PartEnd for each unsent block.
  };

  void add_stream(std::uint32_t endpoint, plan::Range destinations);
  // Moves `stream` past `quota` bytes, and calls `visit` with the bytes of each part.
  template <typename Function>
  void take_parts(Stream& stream, std::uint64_t quota, const Function& visit) const;
  // Returns the size of the piece, which must fit `output`.
  std::uint32_t write_piece(Stream& stream, std::uint64_t quota, std::span<std::byte> output) const;

  int rank_ = 0;
  const std::byte* input_ = nullptr;
  BlockLayout layout_;
  std::vector<Stream> streams_;  // Those with unsent blocks, by ascending endpoint.
};

}  // namespace rankscan::protocol
