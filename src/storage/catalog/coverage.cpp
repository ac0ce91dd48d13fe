#include "storage/catalog/coverage.hpp"

#include <algorithm>
#include <map>

namespace rankscan::storage {
namespace {

// A machine's copies go to this many partners, which restore them in parallel after its loss.
constexpr std::uint64_t kPartnerCount = 8;
// A pass starts at a checkpoint before its first step, so it skips no fewer steps than this fraction of the run.
constexpr std::uint64_t kMinSkippedStepDivisor = 8;

using PartitionRanges = std::vector<std::vector<const StoredRange*>>;  // By partition.

// By partition count. It omits other counts than the layout's whose last partition has no range.
std::map<std::uint32_t, PartitionRanges> group_ranges(std::span<const StoredRange> ranges, std::uint32_t own_count) {
  std::map<std::uint32_t, PartitionRanges> groups{{own_count, PartitionRanges(own_count)}};
  for (const StoredRange& range : ranges) {
    if (range.end_partition == range.partition_count) groups[range.partition_count].resize(range.partition_count);
  }
  for (const StoredRange& range : ranges) {
    const auto group = groups.find(range.partition_count);
    if (group == groups.end()) continue;
    for (std::uint32_t partition = range.first_partition; partition < range.end_partition; ++partition)
      group->second.at(partition).push_back(&range);
  }
  return groups;
}

StepSet find_incomplete_steps(const PartitionRanges& partitions, std::uint64_t end_step) {
  StepSet incomplete_steps;
  for (const auto& ranges : partitions) {
    StepSet steps;
    for (const StoredRange* range : ranges) steps.insert(range->steps);
    incomplete_steps.insert(steps.get_complement(end_step));
  }
  return incomplete_steps;
}

// The ring distance from a machine to its partner for a partition. Consecutive partitions have one partner, so that
// their ranges merge. In a large ring the partners lie in the far half, outside the machine's rack.
std::uint64_t get_partner_distance(std::uint64_t machine_count, std::uint32_t partition,
                                   std::uint32_t partition_count) {
  const std::uint64_t chunk = partition * kPartnerCount * machine_count / partition_count % kPartnerCount;
  if (machine_count <= 2 * kPartnerCount) return 1 + chunk * (machine_count - 1) / kPartnerCount;
  return machine_count / 4 + chunk * (machine_count / 2) / kPartnerCount;
}

class CoverageBuilder {
 public:
  CoverageBuilder(const StorageLayout& layout, std::uint32_t copy_count, std::uint64_t end_step)
      : layout_(layout), nodes_(layout.get_nodes()), copy_count_(copy_count), end_step_(end_step) {
    coverage_.saved_step_count = end_step;
    std::uint32_t staying_count = 0;
    for (std::uint32_t machine = 0; machine < layout.get_machine_count(); ++machine)
      staying_count += nodes_[layout.get_first_node_of_machine(machine)].is_leaving ? 0 : 1;
    staying_copy_count_ = std::min(copy_count, staying_count);
  }

  void add_partitions(const PartitionRanges& partitions, const StepSet& steps) {
    const auto partition_count = static_cast<std::uint32_t>(partitions.size());
    std::vector<std::uint64_t> boundaries;
    for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
      boundaries.clear();
      for (const StepRange range : steps.get_ranges()) boundaries.insert(boundaries.end(), {range.begin, range.end});
      for (const StoredRange* range : partitions[partition])
        boundaries.insert(boundaries.end(), {range->steps.begin, range->steps.end});
      std::ranges::sort(boundaries);
      for (std::size_t index = 1; index < boundaries.size(); ++index) {
        const StepRange interval{boundaries[index - 1], boundaries[index]};
        if (interval.is_empty() || !steps.contains(interval)) continue;
        std::vector<std::uint32_t> copies;
        for (const StoredRange* range : partitions[partition]) {
          if (!range->steps.intersect(interval).is_empty()) copies.push_back(range->node_index);
        }
        add_interval({.partition_count = partition_count, .partition = partition, .steps = interval},
                     std::move(copies));
      }
    }
  }

  Coverage take_coverage() {
    coverage_.gaps = merge_ranges(coverage_.gaps, end_step_);
    return std::move(coverage_);
  }

 private:
  [[nodiscard]] bool has_shared_copy(std::span<const std::uint32_t> copies) const {
    return std::ranges::any_of(copies, [this](std::uint32_t node) { return nodes_[node].is_shared; });
  }

  [[nodiscard]] bool has_copy_on_machine(std::span<const std::uint32_t> copies, std::uint32_t machine) const {
    return std::ranges::any_of(copies, [&](std::uint32_t node) { return nodes_[node].machine_index == machine; });
  }

  [[nodiscard]] bool has_copies(std::span<const std::uint32_t> copies, bool counts_only_staying) const {
    std::uint32_t machine_count = 0;
    for (std::size_t index = 0; index < copies.size(); ++index) {
      const StorageNode& node = nodes_[copies[index]];
      const bool is_counted = !counts_only_staying || !node.is_leaving;
      if (is_counted && !has_copy_on_machine(copies.first(index), node.machine_index)) ++machine_count;
    }
    return has_shared_copy(copies) || machine_count >= (counts_only_staying ? staying_copy_count_ : copy_count_);
  }

  // `copies` has the nodes that store all extents of `transfer`. No other node stores any.
  void add_interval(Transfer transfer, std::vector<std::uint32_t> copies) {
    std::ranges::sort(copies);
    if (!has_copies(copies, false))
      coverage_.saved_step_count = std::min(coverage_.saved_step_count, transfer.steps.begin);
    const bool is_gap = copies.empty();
    if (is_gap) {
      coverage_.gaps.push_back(
          {transfer.partition_count, transfer.partition, transfer.partition + 1, 0, transfer.steps});
      copies.push_back(layout_.find_writer(transfer.partition));
    } else if (!has_shared_copy(copies)) {
      coverage_.copy_sets.insert(copies);
    }
    transfer.source_node = copies[transfer.partition % copies.size()];
    const std::uint32_t machine_count = layout_.get_machine_count();
    const std::uint64_t first_machine =
        nodes_[transfer.source_node].machine_index +
        get_partner_distance(machine_count, transfer.partition, transfer.partition_count);
    for (const bool is_only_staying : {true, false}) {
      for (std::uint32_t index = 0; index < machine_count && !has_copies(copies, is_only_staying); ++index) {
        const auto machine = static_cast<std::uint32_t>((first_machine + index) % machine_count);
        const StorageNode& node = nodes_[layout_.get_first_node_of_machine(machine)];
        if ((is_only_staying && node.is_leaving) || has_copy_on_machine(copies, machine)) continue;
        transfer.target_node = layout_.find_owner(node.directory_index, transfer.partition);
        copies.push_back(transfer.target_node);
        coverage_.transfers.push_back(transfer);
        if (!is_gap) coverage_.uncopied_extent_count += transfer.steps.get_length();
      }
    }
  }

  const StorageLayout& layout_;
  const std::vector<StorageNode>& nodes_;
  std::uint32_t copy_count_;
  std::uint32_t staying_copy_count_ = 0;
  std::uint64_t end_step_;
  Coverage coverage_;
};

}  // namespace

std::vector<StoredRange> merge_ranges(std::span<const StoredRange> ranges, std::uint64_t end_step) {
  std::map<std::pair<std::uint32_t, std::uint32_t>, StepSet> steps_by_partition;
  for (const StoredRange& range : ranges)
    steps_by_partition[{range.partition_count, range.first_partition}].insert(range.steps.intersect({0, end_step}));
  std::vector<StoredRange> merged;
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::size_t> latest_indices;  // In `merged`, by steps.
  for (const auto& [key, steps] : steps_by_partition) {
    const auto [partition_count, partition] = key;
    for (const StepRange range : steps.get_ranges()) {
      const auto [latest, is_new] = latest_indices.try_emplace({range.begin, range.end});
      if (is_new || merged[latest->second].partition_count != partition_count ||
          merged[latest->second].end_partition != partition) {
        latest->second = merged.size();
        merged.push_back({partition_count, partition, partition, ranges.front().node_index, range});
      }
      ++merged[latest->second].end_partition;
    }
  }
  return merged;
}

Coverage compute_coverage(std::span<const StoredRange> ranges, const StorageLayout& layout, std::uint32_t copy_count,
                          std::uint64_t end_step) {
  const std::uint32_t own_count = layout.get_partition_count();
  const std::map<std::uint32_t, PartitionRanges> groups = group_ranges(ranges, own_count);
  CoverageBuilder builder(layout, copy_count, end_step);
  StepSet other_steps;  // Those that keep another partition count.
  if (groups.size() > 1) {
    const StepSet own_steps = find_incomplete_steps(groups.at(own_count), end_step).get_complement(end_step);
    for (const auto& [partition_count, partitions] : groups) {
      if (partition_count == own_count) continue;
      StepSet excluded_steps = find_incomplete_steps(partitions, end_step);
      excluded_steps.insert(own_steps);
      excluded_steps.insert(other_steps);
      const StepSet steps = excluded_steps.get_complement(end_step);
      builder.add_partitions(partitions, steps);
      other_steps.insert(steps);
    }
  }
  builder.add_partitions(groups.at(own_count), other_steps.get_complement(end_step));
  return builder.take_coverage();
}

MissingOutput summarize_gaps(std::span<const StoredRange> gaps, std::uint64_t end_step) {
  MissingOutput missing;
  StepSet incomplete_steps;
  for (const StoredRange& gap : gaps) {
    const StepRange steps = gap.steps.intersect({0, end_step});
    missing.extent_count += steps.get_length() * (gap.end_partition - gap.first_partition);
    incomplete_steps.insert(steps);
  }
  for (const StepRange range : incomplete_steps.get_ranges()) {
    if (missing.next_steps.is_empty()) {
      missing.next_steps = range;
    } else if (range.begin - missing.next_steps.end <= end_step / kMinSkippedStepDivisor) {
      missing.next_steps.end = range.end;
    }
  }
  return missing;
}

}  // namespace rankscan::storage
