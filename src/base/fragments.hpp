// The fragmentation of messages into datagrams, for call data and for control messages.
//
// A fragment is a range of bytes of its message, so transmissions with different datagram sizes complete one another.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/bytes.hpp"

namespace rankscan {

// The bytes of a message from `begin` up to, and not including, `end`.
struct OffsetRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;

  [[nodiscard]] bool is_empty() const { return begin >= end; }
  [[nodiscard]] std::uint32_t get_size() const { return is_empty() ? 0 : end - begin; }
  // Removes and returns the first `max_bytes` bytes, or all if there are fewer.
  OffsetRange take_prefix(std::uint32_t max_bytes) {
    const OffsetRange prefix{begin, begin + std::min(max_bytes, get_size())};
    begin = prefix.end;
    return prefix;
  }
  bool operator==(const OffsetRange&) const = default;
};

// On the wire, it follows the identifier of the message and precedes the fragment's bytes.
struct FragmentPosition {
  std::uint32_t message_bytes = 0;
  std::uint32_t offset = 0;
};

// Reassembles one message in a buffer of the caller.
class PartialMessage {
 public:
  // The message has the size of `buffer`, and all of it is missing.
  void reset(std::span<std::byte> buffer);
  // Follows reset(). Stores the message in `parts` instead of the buffer. They have equal shares of its size.
  void redirect(std::span<std::byte* const> parts) { parts_.assign(parts.begin(), parts.end()); }
  [[nodiscard]] bool is_redirected() const { return !parts_.empty(); }

  // Returns the number of bytes that were missing. It overwrites no others, and ignores a fragment that does not fit.
  std::uint32_t add_fragment(FragmentPosition position, Bytes fragment);

  [[nodiscard]] bool is_complete() const { return missing_ranges_.empty(); }
  // The first missing bytes within `range`; empty if there are none.
  [[nodiscard]] OffsetRange find_missing_range(OffsetRange range) const;
  [[nodiscard]] Bytes get_bytes() const { return buffer_; }

 private:
  void store_bytes(std::uint32_t offset, Bytes bytes) const;

  std::span<std::byte> buffer_;
  std::vector<std::byte*> parts_;
  std::vector<OffsetRange> missing_ranges_;  // Disjoint and ascending.
};

inline constexpr std::size_t kFragmentHeaderBytes = 16;

// Each datagram has at most `max_datagram_bytes`, its header included.
std::vector<std::vector<std::byte>> split_into_fragments(Bytes message, std::size_t max_datagram_bytes);

// Reassembles the datagrams of split_into_fragments, which identify a message by its hash.
class Reassembler {
 public:
  // Returns the message if `fragment` completes it.
  std::optional<std::vector<std::byte>> add_fragment(Bytes fragment);

 private:
  struct Entry {
    std::vector<std::byte> buffer;
    PartialMessage message;
  };

  std::map<std::uint64_t, Entry> incomplete_messages_;
  std::size_t stored_bytes_ = 0;
};

}  // namespace rankscan
