// Which rank runs which partitions of a step loop.
#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

namespace rankscan {

// The ranks that get fewer or more partitions than the others, by their hosts' speeds. In a job with another rank
// count, each range stands for the same fraction of the ranks.
struct RankWeights {
  static constexpr std::uint32_t kDefaultWeight = 4;  // A unit is a chunk of a takeover, and a group of the output.
  static constexpr std::uint32_t kMaxWeight = 5;

  struct Range {
    std::uint32_t first_rank = 0;
    std::uint32_t end_rank = 0;
    std::uint32_t weight = kDefaultWeight;  // From 1 to kMaxWeight.

    static auto get_fields(auto& self) { return std::tie(self.first_rank, self.end_rank, self.weight); }
  };

  std::uint32_t rank_count = 1;
  std::vector<Range> ranges{};  // Ascending and disjoint. All other ranks have kDefaultWeight.

  [[nodiscard]] bool is_valid() const noexcept {
    std::uint32_t end_rank = 0;
    for (const Range& range : ranges) {
      if (range.first_rank < end_rank || range.end_rank <= range.first_rank) return false;
      if (range.weight == 0 || range.weight > kMaxWeight) return false;
      end_rank = range.end_rank;
    }
    return rank_count > 0 && end_rank <= rank_count;
  }

  static auto get_fields(auto& self) { return std::tie(self.rank_count, self.ranges); }
};

// Each rank has a range of consecutive partitions, which can be empty. Its length is in proportion to the rank's
// weight, up to rounding.
struct PartitionMap {
  std::uint32_t partition_count = 1;
  std::uint32_t rank_count = 1;
  RankWeights weights{};

  // For rank_count it is partition_count.
  [[nodiscard]] std::uint32_t get_first_partition(std::uint64_t rank) const noexcept {
    return static_cast<std::uint32_t>(sum_weights_before(rank) * partition_count / sum_weights_before(rank_count));
  }
  [[nodiscard]] std::uint32_t count_partitions(std::uint64_t rank) const noexcept {
    return get_first_partition(rank + 1) - get_first_partition(rank);
  }
  // Rounded up.
  [[nodiscard]] std::uint32_t get_mean_range_length() const noexcept { return (partition_count - 1) / rank_count + 1; }
  // If so, each partition's index is its rank.
  [[nodiscard]] bool has_one_partition_per_rank() const noexcept {
    return partition_count == rank_count && weights.ranges.empty();
  }
  // `partition` is less than partition_count.
  [[nodiscard]] std::uint32_t find_rank(std::uint64_t partition) const noexcept {
    std::uint32_t rank = 0;
    for (std::uint32_t end_rank = rank_count; rank + 1 < end_rank;) {
      const std::uint32_t middle = rank + (end_rank - rank) / 2;
      (get_first_partition(middle) <= partition ? rank : end_rank) = middle;
    }
    return rank;
  }
  // A rank's limits on memory are those of this many ranks with one partition each.
  [[nodiscard]] std::uint32_t get_memory_scale() const noexcept {
    constexpr std::uint32_t kMaxScale = 32;
    return std::min(get_mean_range_length(), kMaxScale);
  }

  // In units that divide the ranks of both counts.
  [[nodiscard]] __uint128_t sum_weights_before(std::uint64_t rank) const noexcept {
    const std::uint64_t position = rank * weights.rank_count;
    __uint128_t sum = __uint128_t{position} * RankWeights::kDefaultWeight;
    for (const RankWeights::Range& range : weights.ranges) {
      const std::uint64_t begin = std::min(position, std::uint64_t{range.first_rank} * rank_count);
      const std::uint64_t end = std::min(position, std::uint64_t{range.end_rank} * rank_count);
      sum += __uint128_t{end - begin} * range.weight - __uint128_t{end - begin} * RankWeights::kDefaultWeight;
    }
    return sum;
  }
};

}  // namespace rankscan
