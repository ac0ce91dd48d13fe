// A node sends blocks to another node's server as messages. A message has a BlockFrame and the bytes of each block, as
// block_message.hpp describes them. It travels in requests of at most kMaxChunkBytes, each after a ChunkHeader. The
// reply to the last one has a byte for each block: 1 if it is written, and 0 if the receiver cannot supply its omitted
// input. Whether it is durable is up to the receiver's catalog.
#pragma once

#include <cstdint>

#include "protocol/epoch_config.hpp"
#include "storage/format/partition_groups.hpp"

namespace rankscan::storage {

inline constexpr std::size_t kMaxChunkBytes = std::size_t{1} << 20U;

struct ChunkHeader {
  std::uint64_t sender_id = 0;  // A sender has one message in progress.
  std::uint64_t offset = 0;     // In the message. 0 discards the sender's incomplete message.
  std::uint64_t message_bytes = 0;
};

struct BlockFrame {
  std::uint64_t byte_count = 0;  // Of the block that follows.
  std::uint64_t omits_input = 0;
};

// Which of a node's threads reads, sends and receives each partition. A group has one target, so it has one thread,
// which needs only one round trip for all its new blocks.
struct ThreadAssignment {
  std::uint32_t partition_count = 1;
  std::uint32_t group_host_count = 0;
  std::size_t thread_count = 1;

  // For any partition, also of another count.
  [[nodiscard]] std::size_t find_thread(std::uint32_t partition) const noexcept {
    if (group_host_count <= 1 || thread_count == 1 || partition >= partition_count) return partition % thread_count;
    const PartitionGroup group = find_partition_group(partition_count, group_host_count, partition);
    // A node receives groups at equal strides, which the sum of the digits spreads.
    std::size_t digit_sum = 0;
    for (std::size_t index = group.first_partition / group.get_length(); index != 0; index /= thread_count)
      digit_sum += index % thread_count;
    return digit_sum % thread_count;
  }
};

// Of one node in one epoch. The key is random, so no request of an earlier epoch is accepted.
struct ServerAddress {
  protocol::Address address;
  protocol::Key key{};
};

}  // namespace rankscan::storage
