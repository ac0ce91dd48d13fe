// Splits an encoded message into datagrams, and reassembles it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace rankscan {

// Each datagram has at most `max_datagram_bytes`, its header included.
std::vector<std::vector<std::byte>> split_into_fragments(Bytes message, std::size_t max_datagram_bytes);

// A message is identified by its hash, so the fragments of several transmissions complete one another.
class Reassembler {
 public:
  // Returns the message if `fragment` completes it.
  std::optional<std::vector<std::byte>> add_fragment(Bytes fragment);

 private:
  using Fragments = std::map<std::uint32_t, std::vector<std::byte>>;

  std::map<std::uint64_t, Fragments> incomplete_messages_;
  std::size_t stored_bytes_ = 0;  // Including those of messages that have since been completed.
};

}  // namespace rankscan
