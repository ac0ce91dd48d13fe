#include "protocol/call_datagram.hpp"

#include <algorithm>

namespace rankscan::protocol {

void MessageWriter::write(const Address& destination, FragmentHeader header, std::span<const Bytes> values,
                          const FragmentSet& skipped) {
  const std::size_t value_bytes = values.empty() ? 0 : values.front().size();
  header.message_bytes = static_cast<std::uint32_t>(values.size() * value_bytes);
  const std::uint32_t fragment_count = count_fragments(header.message_bytes, fragment_capacity_);
  for (header.fragment = 0; header.fragment < fragment_count; ++header.fragment) {
    if (skipped.contains(header.fragment)) continue;
    parts_.assign(1, get_header_bytes(header));
    std::size_t offset = std::size_t{header.fragment} * fragment_capacity_;
    const std::size_t end = std::min<std::size_t>(offset + fragment_capacity_, header.message_bytes);
    while (offset < end) {
      const Bytes rest = values[offset / value_bytes].subspan(offset % value_bytes);
      parts_.push_back(rest.first(std::min(rest.size(), end - offset)));
      offset += parts_.back().size();
    }
    network_.send(destination, parts_);
  }
}

}  // namespace rankscan::protocol
