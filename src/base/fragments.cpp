#include "base/fragments.hpp"

#include <xxhash.h>

#include "base/field_codec.hpp"

namespace rankscan {
namespace {

// Beyond this, incomplete messages are discarded; their senders retransmit.
constexpr std::size_t kMaxStoredBytes = std::size_t{64} << 20;

struct FragmentHeader {
  std::uint64_t message_hash = 0;
  FragmentPosition position;
};
static_assert(sizeof(FragmentHeader) == kFragmentHeaderBytes);

}  // namespace

void PartialMessage::reset(std::span<std::byte> buffer) {
  buffer_ = buffer;
  parts_.clear();
  missing_ranges_.assign(buffer.empty() ? 0 : 1, {0, static_cast<std::uint32_t>(buffer.size())});
}

OffsetRange PartialMessage::find_missing_range(OffsetRange range) const {
  const auto missing = std::ranges::upper_bound(missing_ranges_, range.begin, {}, &OffsetRange::end);
  if (missing == missing_ranges_.end()) return {};
  return {std::max(missing->begin, range.begin), std::min(missing->end, range.end)};
}

void PartialMessage::store_bytes(std::uint32_t offset, Bytes bytes) const {
  if (parts_.empty()) {
    std::memcpy(&buffer_[offset], bytes.data(), bytes.size());
    return;
  }
  const std::size_t part_bytes = buffer_.size() / parts_.size();
  for (std::size_t position = offset; !bytes.empty();) {
    const std::size_t byte_count = std::min(bytes.size(), part_bytes - position % part_bytes);
    std::memcpy(parts_[position / part_bytes] + position % part_bytes, bytes.data(), byte_count);
    bytes = bytes.subspan(byte_count);
    position += byte_count;
  }
}

std::uint32_t PartialMessage::add_fragment(FragmentPosition position, Bytes fragment) {
  if (position.message_bytes != buffer_.size() || position.offset + fragment.size() > buffer_.size()) return 0;
  const OffsetRange range{position.offset, static_cast<std::uint32_t>(position.offset + fragment.size())};
  std::uint32_t added_bytes = 0;
  for (OffsetRange added = find_missing_range(range); !added.is_empty(); added = find_missing_range(range)) {
    store_bytes(added.begin, fragment.subspan(added.begin - range.begin, added.get_size()));
    added_bytes += added.get_size();
    auto missing = std::ranges::upper_bound(missing_ranges_, added.begin, {}, &OffsetRange::end);
    if (const OffsetRange lower{missing->begin, added.begin}; !lower.is_empty()) {
      missing = missing_ranges_.insert(missing, lower) + 1;
    }
    missing->begin = added.end;
    if (missing->is_empty()) missing_ranges_.erase(missing);
  }
  return added_bytes;
}

std::vector<std::vector<std::byte>> split_into_fragments(Bytes message, std::size_t max_datagram_bytes) {
  const auto capacity = static_cast<std::uint32_t>(max_datagram_bytes - sizeof(FragmentHeader));
  const std::uint64_t message_hash = XXH3_64bits(message.data(), message.size());
  std::vector<std::vector<std::byte>> fragments;
  for (OffsetRange rest{0, static_cast<std::uint32_t>(message.size())}; !rest.is_empty();) {
    const OffsetRange range = rest.take_prefix(capacity);
    auto& fragment = fragments.emplace_back(encode_fields(FragmentHeader{message_hash, {rest.end, range.begin}}));
    fragment.insert(fragment.end(), message.begin() + range.begin, message.begin() + range.end);
  }
  return fragments;
}

std::optional<std::vector<std::byte>> Reassembler::add_fragment(Bytes fragment) {
  FieldReader reader(fragment);
  FragmentHeader header;
  if (!reader.read(header) || header.position.message_bytes > kMaxStoredBytes) return std::nullopt;
  if (stored_bytes_ > kMaxStoredBytes) *this = {};

  const auto [iterator, is_new] = incomplete_messages_.try_emplace(header.message_hash);
  Entry& entry = iterator->second;
  if (is_new) {
    entry.buffer.resize(header.position.message_bytes);
    entry.message.reset(entry.buffer);
    stored_bytes_ += entry.buffer.size();
  }
  entry.message.add_fragment(header.position, reader.get_remaining_bytes());
  if (!entry.message.is_complete()) return std::nullopt;
  stored_bytes_ -= entry.buffer.size();
  return std::move(incomplete_messages_.extract(iterator).mapped().buffer);
}

}  // namespace rankscan
