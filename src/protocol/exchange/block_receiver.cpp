#include "protocol/exchange/block_receiver.hpp"

#include <utility>

#include "base/assert.hpp"
#include "protocol/shared_region/streaming_copy.hpp"

namespace rankscan::protocol {

BlockReceiver::BlockReceiver(std::byte* output, BlockLayout layout, int destination_index, int destination_count)
    : output_(output),
      layout_(std::move(layout)),
      destination_index_(destination_index),
      destination_count_(destination_count),
      output_bytes_(layout_.count_bytes(layout_.get_peers())),
      missing_bytes_(output_bytes_),
      received_bytes_(layout_.get_peers().get_size()) {}

void BlockReceiver::read_segment(const SegmentView& segment) {
  if (is_complete()) return;
  const plan::Range sources = layout_.get_peers();
  for (const SegmentView::DirectoryEntry& entry : segment.get_entries()) {
    const PieceHeader& header = entry.header;
    const bool has_wrapped = destination_index_ < header.first_destination;
    const std::uint32_t part_index =
        destination_index_ + (has_wrapped ? destination_count_ : 0) - header.first_destination;
    if (part_index >= header.part_count) continue;

    const std::byte* piece = segment.get_piece(entry);
    const auto get_end = [&](std::uint32_t index) {
      return load_unaligned<PartEnd>(piece + sizeof header + index * sizeof(PartEnd));
    };
    const PartEnd begin = part_index == 0 ? 0 : get_end(part_index - 1);
    const PartEnd end = get_end(part_index);
    const auto source = static_cast<int>(header.source);
    RANKSCAN_ASSERT(sources.contains(source) && begin <= end && end <= header.data_bytes);
    std::uint64_t& received_bytes = received_bytes_[source - sources.first];
    const std::uint64_t part_bytes = end - begin;
    RANKSCAN_ASSERT(received_bytes + part_bytes <= layout_.get_block_bytes(source));
    copy_result(output_ + layout_.get_offset(source) + received_bytes, piece + header.get_data_offset() + begin,
                part_bytes, part_bytes < kPageBytes ? 0 : output_bytes_);
    received_bytes += part_bytes;
    missing_bytes_ -= part_bytes;
  }
}

}  // namespace rankscan::protocol
