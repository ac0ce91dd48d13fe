// The groups of consecutive partitions whose extents of one step are stored, copied and read together. Stored output
// depends on this function, so docs/reference/stored-formats.md specifies it.
#pragma once

#include <algorithm>
#include <cstdint>

#include "rankscan/output.hpp"

namespace rankscan::storage {

inline constexpr std::uint32_t kMaxGroupHostCount = UINT16_MAX;

// With the default placement on `host_count` hosts, a group lies on one host, and one other host takes all of it over.
// With a `host_count` of 0 each partition is a group. `partition` is less than `partition_count`.
[[nodiscard]] constexpr PartitionGroup find_partition_group(std::uint32_t partition_count, std::uint32_t host_count,
                                                            std::uint32_t partition) noexcept {
  constexpr std::uint32_t kMaxChunkCount = 4;
  constexpr std::uint32_t kMaxGroupLength = 32;
  if (host_count == 0) return {partition, partition + 1};
  PartitionGroup group{0, partition_count};
  const auto divide_group = [&](std::uint32_t part_count) {
    const std::uint64_t length = group.get_length();
    const std::uint64_t part = ((partition - group.first_partition + std::uint64_t{1}) * part_count - 1) / length;
    group = {static_cast<std::uint32_t>(group.first_partition + part * length / part_count),
             static_cast<std::uint32_t>(group.first_partition + (part + 1) * length / part_count)};
  };
  divide_group(host_count);
  divide_group(std::clamp(host_count - 1, 1U, kMaxChunkCount));
  divide_group((group.get_length() - 1) / kMaxGroupLength + 1);
  return group;
}

}  // namespace rankscan::storage
