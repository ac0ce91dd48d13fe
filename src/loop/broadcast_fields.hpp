// Broadcasts a value of variable size.
#pragma once

#include <algorithm>
#include <cstring>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/field_codec.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::loop {

inline constexpr std::size_t kShortValueBytes = 248;
// Each rank keeps a buffer for its longest call.
inline constexpr std::size_t kMaxPartBytes = std::size_t{1} << 20U;

// Collective: returns the root's `value`. It takes further calls only if the encoding exceeds `expected_bytes`, which
// is equal on all ranks. Throws Error if a call fails.
template <typename Value>
Value broadcast_fields(Communicator& communicator, const Value& value, int root,
                       std::size_t expected_bytes = kShortValueBytes) {
  std::vector<std::byte> message(sizeof(std::uint64_t));
  std::uint64_t byte_count = 0;
  if (communicator.rank() == root) {
    const std::vector<std::byte> encoding = encode_fields(value);
    byte_count = encoding.size();
    std::memcpy(message.data(), &byte_count, sizeof byte_count);
    message.insert(message.end(), encoding.begin(), encoding.end());
  }
  const std::size_t first_bytes = sizeof byte_count + expected_bytes;
  message.resize(std::max(message.size(), first_bytes));
  communicator.broadcast(std::span(message).first(first_bytes), root).throw_if_failed();
  std::memcpy(&byte_count, message.data(), sizeof byte_count);
  message.resize(sizeof byte_count + byte_count);
  for (std::size_t offset = first_bytes; offset < message.size(); offset += kMaxPartBytes) {
    const std::span part = std::span(message).subspan(offset, std::min(kMaxPartBytes, message.size() - offset));
    communicator.broadcast(part, root).throw_if_failed();
  }
  const Bytes bytes = std::span(message).subspan(sizeof byte_count);
  std::optional<Value> result = decode_fields<Value>(bytes);
  if (!result) throw std::runtime_error("the ranks run different versions of the step loop");
  return std::move(*result);
}

}  // namespace rankscan::loop
