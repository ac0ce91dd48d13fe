// The requests by which hosts store and read fragments. They travel on secure streams.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>

#include "input/fragment.hpp"

namespace rankscan::input {

// The body of a kStore request is fragments, and its reply is empty. The body of a kRead request is ChunkRanges.
// A kLeader request is for a LeaderGroup. The body and the reply of a kKeepalive request are empty.
enum class RequestKind : std::uint64_t { kStore, kRead, kLeader, kKeepalive };

// It follows the body, which a sender then does not have to move.
struct RequestTrailer {
  std::uint64_t target_id = 0;  // Of the set, or of the group's run.
  RequestKind kind = RequestKind::kRead;
};

// The intact fragments that the host has of the first `range_count` ranges follow it.
struct ReadReplyHeader {
  std::uint64_t range_count = 0;
  std::string fault{};  // Empty, or names a file that should have had more.

  static auto get_fields(auto& self) { return std::tie(self.range_count, self.fault); }
};

inline constexpr std::size_t kMaxReadRangeCount = 4096;
inline constexpr std::size_t kReadReplyBytes = std::size_t{2} << 20U;  // A reply ends with the range that exceeds it.
// Far more than a chunk. The log of a stage, with all its summaries, is one message.
inline constexpr std::size_t kMaxMessageBytes = std::size_t{1} << 30U;

}  // namespace rankscan::input
