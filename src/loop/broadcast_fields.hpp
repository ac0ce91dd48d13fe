// Broadcasts a value of variable size.
#pragma once

#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "base/field_codec.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::loop {

// Collective: returns the root's `value`. Throws Error if a call fails.
template <typename Value>
Value broadcast_fields(Communicator& communicator, const Value& value, int root) {
  std::vector<std::byte> bytes = encode_fields(value);
  std::array<std::uint64_t, 1> byte_count{bytes.size()};
  communicator.broadcast(byte_count, root).throw_if_failed();
  bytes.resize(byte_count[0]);
  communicator.broadcast(bytes, root).throw_if_failed();
  std::optional<Value> result = decode_fields<Value>(bytes);
  if (!result) throw std::runtime_error("the ranks run different versions of the step loop");
  return std::move(*result);
}

}  // namespace rankscan::loop
