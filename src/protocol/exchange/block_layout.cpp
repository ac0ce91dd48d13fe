#include "protocol/exchange/block_layout.hpp"

#include <fmt/format.h>

#include <utility>

#include "rankscan/status.hpp"

namespace rankscan::protocol {

BlockLayout::BlockLayout(plan::Range peers, const Buffer& buffer) : peers_(peers) {
  const auto refuse = [](const std::string& message) { throw Error(StatusCode::kInvalidArgument, message); };
  const std::uint64_t peer_count = peers.get_size();
  if (buffer.counts.empty()) {
    if (buffer.element_count % peer_count != 0) {
      refuse(fmt::format("the {} has {} elements, which is not a multiple of the {} ranks; pass {} for unequal blocks",
                         buffer.name, buffer.element_count, peer_count, buffer.counts_name));
    }
    equal_block_bytes_ = buffer.element_count / peer_count * buffer.element_bytes;
    return;
  }
  if (buffer.counts.size() != peer_count) {
    refuse(fmt::format("{} has {} entries; expected one for each of the {} ranks", buffer.counts_name,
                       buffer.counts.size(), peer_count));
  }
  offsets_.reserve(peer_count + 1);
  offsets_.push_back(0);
  std::uint64_t element_count = 0;
  for (const std::uint64_t count : buffer.counts) {
    if (count > buffer.element_count - element_count) {
      refuse(fmt::format("the sum of {} exceeds the {} elements of the {}, at rank {} with a count of {}",
                         buffer.counts_name, buffer.element_count, buffer.name, offsets_.size() - 1, count));
    }
    element_count += count;
    offsets_.push_back(element_count * buffer.element_bytes);
  }
  if (element_count != buffer.element_count) {
    refuse(fmt::format("the sum of {} is {}, but the {} has {} elements", buffer.counts_name, element_count,
                       buffer.name, buffer.element_count));
  }
}

BlockLayout BlockLayout::make_shared_block(plan::Range peers, std::uint64_t block_bytes) {
  BlockLayout layout(peers, block_bytes);
  layout.is_block_shared_ = true;
  return layout;
}

}  // namespace rankscan::protocol
