#include "base/fragments.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/field_codec.hpp"

namespace rankscan {
namespace {

// Beyond this, incomplete messages are discarded; their senders retransmit.
constexpr std::size_t kMaxStoredBytes = std::size_t{64} << 20;

struct FragmentHeader {
  std::uint64_t message_hash = 0;  // Seeded with the fragment size.
  std::uint32_t index = 0;
  std::uint32_t count = 0;
};

}  // namespace

std::vector<std::vector<std::byte>> split_into_fragments(Bytes message, std::size_t max_datagram_bytes) {
  const std::size_t capacity = max_datagram_bytes - sizeof(FragmentHeader);
  FragmentHeader header{.message_hash = XXH3_64bits_withSeed(message.data(), message.size(), capacity),
                        .count = static_cast<std::uint32_t>((message.size() + capacity - 1) / capacity)};
  std::vector<std::vector<std::byte>> fragments;
  for (; header.index < header.count; ++header.index) {
    const Bytes part = message.first(std::min(capacity, message.size()));
    message = message.subspan(part.size());
    std::vector<std::byte>& fragment = fragments.emplace_back(encode_fields(header));
    fragment.insert(fragment.end(), part.begin(), part.end());
  }
  return fragments;
}

std::optional<std::vector<std::byte>> Reassembler::add_fragment(Bytes fragment) {
  FieldReader reader(fragment);
  FragmentHeader header;
  if (!reader.read(header) || header.index >= header.count) return std::nullopt;
  const Bytes part = reader.get_remaining_bytes();
  if (header.count == 1) return std::vector(part.begin(), part.end());

  if (stored_bytes_ > kMaxStoredBytes) *this = {};
  Fragments& fragments = incomplete_messages_[header.message_hash];
  if (fragments.try_emplace(header.index, part.begin(), part.end()).second) stored_bytes_ += fragment.size();
  if (fragments.size() < header.count) return std::nullopt;

  std::vector<std::byte> message;
  for (const auto& [index, bytes] : fragments) message.insert(message.end(), bytes.begin(), bytes.end());
  incomplete_messages_.erase(header.message_hash);
  return message;
}

}  // namespace rankscan
