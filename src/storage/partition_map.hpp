// Which rank runs which partitions of a step loop.
#pragma once

#include <cstdint>

namespace rankscan {

// Each rank has a range of consecutive partitions. The ranges' lengths differ by at most 1, and can be 0.
struct PartitionMap {
  std::uint32_t partition_count = 1;
  std::uint32_t rank_count = 1;

  // For rank_count it is partition_count.
  [[nodiscard]] constexpr std::uint32_t get_first_partition(std::uint64_t rank) const noexcept {
    return static_cast<std::uint32_t>(rank * partition_count / rank_count);
  }
  [[nodiscard]] constexpr std::uint32_t count_partitions(std::uint64_t rank) const noexcept {
    return get_first_partition(rank + 1) - get_first_partition(rank);
  }
  [[nodiscard]] constexpr std::uint32_t get_max_range_length() const noexcept {
    return (partition_count - 1) / rank_count + 1;
  }
  [[nodiscard]] constexpr bool has_one_partition_per_rank() const noexcept { return partition_count == rank_count; }
  // `partition` is less than partition_count.
  [[nodiscard]] constexpr std::uint32_t find_rank(std::uint64_t partition) const noexcept {
    return static_cast<std::uint32_t>(((partition + 1) * rank_count - 1) / partition_count);
  }
  // A rank's limits on memory are those of this many ranks with one partition each.
  [[nodiscard]] constexpr std::uint32_t get_memory_scale() const noexcept {
    constexpr std::uint32_t kMaxScale = 32;
    return get_max_range_length() < kMaxScale ? get_max_range_length() : kMaxScale;
  }
};

}  // namespace rankscan
