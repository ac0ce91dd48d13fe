// A node sends blocks to another node's server as messages. A message has blocks of one partition with ascending steps,
// as block_message.hpp describes. It travels in requests of at most kMaxChunkBytes, each after a ChunkHeader. An empty
// reply to the last one means that the blocks are written. Whether they are durable is up to the receiver's catalog.
// If the receiver cannot supply the omitted input of a block, the reply is that block's first step, and only the
// earlier blocks are written.
#pragma once

#include <cstdint>

#include "protocol/epoch_config.hpp"

namespace rankscan::storage {

inline constexpr std::size_t kMaxChunkBytes = std::size_t{1} << 20U;

struct ChunkHeader {
  std::uint64_t sender_id = 0;  // A sender has one message in progress.
  std::uint64_t offset = 0;     // In the message. 0 discards the sender's incomplete message.
  std::uint64_t message_bytes = 0;
  std::uint64_t omits_input = 0;
};

// Of one node in one epoch. The key is random, so no request of an earlier epoch is accepted.
struct ServerAddress {
  protocol::Address address;
  protocol::Key key{};
};

}  // namespace rankscan::storage
