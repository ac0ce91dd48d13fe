#include "protocol/exchange/block_sender.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "protocol/exchange/segment_budget.hpp"

namespace rankscan::protocol {

BlockSender::BlockSender(const plan::Topology& topology, int rank, const std::byte* input, BlockLayout layout)
    : rank_(rank), input_(input), layout_(std::move(layout)) {
  const plan::Range peers = layout_.get_peers();
  if (layout_.is_block_shared()) {
    add_stream(PieceLocation::kAllEndpoints, {peers.first, peers.first + 1});
    return;
  }
  if (peers.is_empty()) return;
  const int last_endpoint = topology.find_endpoint(peers.end - 1);
  for (int endpoint = topology.find_endpoint(peers.first); endpoint <= last_endpoint; ++endpoint) {
    add_stream(endpoint, topology.endpoints[endpoint].get_ranks().intersect(peers));
  }
}

void BlockSender::add_stream(std::uint32_t endpoint, plan::Range destinations) {
  const std::uint64_t data_bytes = layout_.count_bytes(destinations);
  if (data_bytes == 0) return;
  streams_.push_back({.endpoint = endpoint,
                      .destinations = destinations,
                      .destination = destinations.first + rank_ % destinations.get_size(),
                      .unsent_block_count = destinations.get_size(),
                      .unsent_bytes = data_bytes + destinations.get_size() * sizeof(PartEnd)});
}

// A block's PartEnd counts against the quota when the block ends.
template <typename Function>
void BlockSender::take_parts(Stream& stream, std::uint64_t quota, const Function& visit) const {
  while (quota != 0 && stream.unsent_block_count != 0) {
    const std::uint64_t unsent_block_bytes = layout_.get_block_bytes(stream.destination) - stream.sent_block_bytes;
    const std::uint64_t part_bytes = std::min(unsent_block_bytes, quota);
    visit(Bytes(input_ + layout_.get_offset(stream.destination) + stream.sent_block_bytes, part_bytes));
    stream.sent_block_bytes += part_bytes;
    stream.unsent_bytes -= part_bytes;
    if (part_bytes != unsent_block_bytes) return;
    quota -= std::min(quota, part_bytes + sizeof(PartEnd));
    stream.unsent_bytes -= sizeof(PartEnd);
    stream.sent_block_bytes = 0;
    --stream.unsent_block_count;
    if (++stream.destination == stream.destinations.end) stream.destination = stream.destinations.first;
  }
}

std::uint32_t BlockSender::write_piece(Stream& stream, std::uint64_t quota, std::span<std::byte> output) const {
  PieceHeader header{.source = static_cast<std::uint32_t>(rank_),
                     .first_destination = static_cast<std::uint32_t>(stream.destination - stream.destinations.first)};
  Stream measured_stream = stream;
  take_parts(measured_stream, quota, [&](Bytes part) {
    ++header.part_count;
    header.data_bytes += static_cast<std::uint32_t>(part.size());
  });
  RANKSCAN_ASSERT(header.get_piece_bytes() <= output.size());
  store_unaligned(output.data(), header);

  std::byte* next_end = output.data() + sizeof header;
  std::byte* const data = output.data() + header.get_data_offset();
  PartEnd end = 0;
  take_parts(stream, quota, [&](Bytes part) {
    std::ranges::copy(part, data + end);
    end += static_cast<PartEnd>(part.size());
    store_unaligned(std::exchange(next_end, next_end + sizeof end), end);
  });
  return static_cast<std::uint32_t>(header.get_piece_bytes());
}

void BlockSender::write_segment(std::span<std::byte> slot, std::uint64_t segment_count, std::uint64_t min_quota,
                                ExchangeSummary summary) {
  std::byte* next_location = slot.data() + sizeof(SlotHeader);
  auto offset = static_cast<std::uint32_t>(sizeof(SlotHeader) + streams_.size() * sizeof(PieceLocation));
  for (Stream& stream : streams_) {
    const std::uint64_t share = segment_count == 0 ? 0 : divide_rounding_up(stream.unsent_bytes, segment_count);
    const std::uint32_t piece_bytes = write_piece(stream, std::max(share, min_quota), slot.subspan(offset));
    store_unaligned(next_location, PieceLocation{stream.endpoint, offset, piece_bytes});
    next_location += sizeof(PieceLocation);
    offset += piece_bytes;
    summary.max_unsent_bytes += stream.unsent_bytes;
  }
  store_unaligned(slot.data(), SlotHeader{summary, streams_.size()});
  std::erase_if(streams_, [](const Stream& stream) { return stream.unsent_block_count == 0; });
}

}  // namespace rankscan::protocol
