#include "fuzz/fuzz_input.hpp"

#include <algorithm>
#include <cstdio>
#include <cstdlib>

namespace rankscan::fuzz {
namespace {

enum class Edit : std::uint8_t { kSetSmallValue, kOverwrite, kInsert, kErase, kResize, kCount };

constexpr std::size_t kMaxEditCount = 3;
constexpr std::size_t kMaxEditBytes = 12;
constexpr std::size_t kMaxResizeBytes = 2048;

}  // namespace

Bytes FuzzInput::take_bytes(std::size_t max_count) {
  const Bytes bytes = rest_.first(std::min(max_count, rest_.size()));
  rest_ = rest_.subspan(bytes.size());
  return bytes;
}

std::size_t FuzzInput::take_index(std::size_t limit) {
  std::size_t value = 0;
  for (const std::byte byte : take_bytes(limit <= 256 ? 1 : 2)) value = value << 8 | std::to_integer<std::size_t>(byte);
  return value % limit;
}

void FuzzInput::apply_edit(ByteVector& datagram) {
  const auto edit = static_cast<Edit>(take_index(static_cast<std::size_t>(Edit::kCount)));
  const auto position = datagram.begin() + static_cast<std::ptrdiff_t>(take_index(datagram.size() + 1));
  const std::size_t byte_count = 1 + take_index(kMaxEditBytes);
  const auto existing_count =
      std::min<std::ptrdiff_t>(static_cast<std::ptrdiff_t>(byte_count), datagram.end() - position);
  if (edit == Edit::kSetSmallValue) {
    if (existing_count > 0) *position = static_cast<std::byte>(byte_count - 1);
  } else if (edit == Edit::kOverwrite) {
    std::ranges::copy(take_bytes(existing_count), position);
  } else if (edit == Edit::kInsert) {
    const Bytes bytes = take_bytes(byte_count);
    datagram.insert(position, bytes.begin(), bytes.end());
  } else if (edit == Edit::kErase) {
    datagram.erase(position, position + existing_count);
  } else {
    datagram.resize(take_index(std::min(2 * datagram.size() + 1, kMaxResizeBytes)));
  }
}

ByteVector FuzzInput::take_datagram(const std::vector<ByteVector>& originals) {
  ByteVector datagram = originals[take_index(originals.size())];
  for (std::size_t edit_count = take_index(kMaxEditCount + 1); edit_count > 0; --edit_count) apply_edit(datagram);
  return {datagram.begin(), datagram.end()};
}

void RecordingNetwork::send(const protocol::Address& destination, std::span<const Bytes> parts) {
  destinations.push_back(destination);
  ByteVector& datagram = datagrams.emplace_back();
  for (const Bytes part : parts) datagram.insert(datagram.end(), part.begin(), part.end());
}

void check_property(bool holds, const char* property) {
  if (holds) return;
  std::fprintf(stderr, "violated property: %s\n", property);
  std::abort();
}

}  // namespace rankscan::fuzz
