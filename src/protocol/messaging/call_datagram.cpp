#include "protocol/messaging/call_datagram.hpp"

#include <algorithm>

namespace rankscan::protocol {

void MessageWriter::write_range(const OutboundMessage& message, OffsetRange range, std::uint32_t datagram_bytes) {
  FragmentHeader header = message.header;
  header.position.message_bytes = message.get_byte_count();
  auto value = message.values.begin();
  std::size_t value_offset = 0;  // Of `value` in the message.
  do {
    const OffsetRange fragment = range.take_prefix(get_fragment_capacity(datagram_bytes));
    header.position.offset = fragment.begin;
    parts_.assign(1, std::as_bytes(std::span(&header, 1)));
    for (std::size_t offset = fragment.begin; offset < fragment.end; offset += parts_.back().size()) {
      for (; value_offset + value->size() <= offset; ++value) value_offset += value->size();
      const Bytes rest = value->subspan(offset - value_offset);
      parts_.push_back(rest.first(std::min(rest.size(), fragment.end - offset)));
    }
    network_.send(message.destination, parts_);
  } while (!range.is_empty());
}

}  // namespace rankscan::protocol
