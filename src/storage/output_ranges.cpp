#include "storage/output_ranges.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "storage/format/partition_groups.hpp"

#include "storage/format/checksum.hpp"

namespace rankscan::storage {
namespace {

// A cursor has a buffer for each partition's files.
constexpr std::size_t kMaxRangePartitionCount = 64;
// A cursor reads the block headers before its first step, which should remain a small part of the work.
constexpr std::uint64_t kMaxStepRangeCount = 64;

// The index of a further directory, which has the caller's local steps.
constexpr std::uint64_t kLocalIndex = UINT64_MAX;

using DirectorySet = std::set<std::uint64_t>;

// Steps in which the same directories have all of one group.
struct CopySet {
  StepRange steps;
  DirectorySet directories;
};

std::size_t count_committed_copies(const DirectorySet& directories) {
  return directories.size() - directories.count(kLocalIndex);
}

struct StoredGroup {
  PartitionGroup partitions;
  std::vector<CopySet> copy_sets;  // They cover all steps.
};

using PartitionRanges = std::map<std::uint32_t, std::vector<CommittedRange>>;

std::vector<CopySet> find_copy_sets(PartitionRanges& partitions, PartitionGroup group, std::uint64_t step_count) {
  std::set<std::uint64_t> boundaries{0, step_count};
  for (std::uint32_t partition = group.first_partition; partition < group.end_partition; ++partition) {
    for (const CommittedRange& range : partitions[partition])
      boundaries.insert({std::min(range.first_step, step_count), std::min(range.end_step, step_count)});
  }
  std::vector<CopySet> copy_sets;
  for (const std::uint64_t step : boundaries) {
    if (!copy_sets.empty()) copy_sets.back().steps.end = step;
    DirectorySet directories;
    for (std::uint32_t partition = group.first_partition; partition < group.end_partition; ++partition) {
      const DirectorySet candidates = std::exchange(directories, {});
      for (const CommittedRange& range : partitions[partition]) {
        const bool is_candidate = partition == group.first_partition || candidates.contains(range.directory_index);
        if (is_candidate && range.first_step <= step && step < range.end_step)
          directories.insert(range.directory_index);
      }
    }
    if (step < step_count && (copy_sets.empty() || copy_sets.back().directories != directories)) {
      copy_sets.push_back({{step, step_count}, std::move(directories)});
    }
  }
  return copy_sets;
}

// By partition count.
using Layouts = std::map<std::uint32_t, std::vector<StoredGroup>>;

Layouts find_layouts(const CommitRecord& record, std::uint32_t group_host_count, const StepsByPartition& local_steps) {
  std::map<std::uint32_t, PartitionRanges> ranges;
  for (const CommittedRange& range : record.ranges) ranges[range.partition_count][range.partition].push_back(range);
  for (const auto& [key, steps] : local_steps) {
    for (const StepRange range : steps.get_ranges())
      ranges[key.first][key.second].push_back({kLocalIndex, key.first, key.second, range.begin, range.end});
  }
  Layouts layouts;
  for (auto& [partition_count, partitions] : ranges) {
    if (partitions.size() < partition_count) continue;
    for (PartitionGroup group; group.end_partition < partition_count;) {
      group = find_partition_group(partition_count, group_host_count, group.end_partition);
      layouts[partition_count].push_back({group, find_copy_sets(partitions, group, record.step_count)});
    }
  }
  return layouts;
}

// The groups of each first step, end step, partition count and set of directories.
using GroupsByCopySet =
    std::map<std::tuple<std::uint64_t, std::uint64_t, std::uint32_t, DirectorySet>, std::vector<PartitionGroup>>;

struct CopyRequirement {
  bool is_local = false;
  std::size_t committed_count = 0;
};

// Adds the steps outside `covered_steps` in which all groups have the `required` copies.
void add_complete_steps(const Layouts::mapped_type& layout, CopyRequirement required, std::uint64_t step_count,
                        StepSet& covered_steps, GroupsByCopySet& groups) {
  StepSet excluded_steps = covered_steps;
  for (const StoredGroup& group : layout) {
    for (const CopySet& copy_set : group.copy_sets) {
      if ((required.is_local && !copy_set.directories.contains(kLocalIndex)) ||
          count_committed_copies(copy_set.directories) < required.committed_count)
        excluded_steps.insert(copy_set.steps);
    }
  }
  const StepSet added_steps = excluded_steps.get_complement(step_count);
  covered_steps.insert(added_steps);
  const std::uint32_t partition_count = layout.back().partitions.end_partition;
  for (const StoredGroup& group : layout) {
    for (const CopySet& copy_set : group.copy_sets) {
      for (const StepRange range : added_steps.get_ranges()) {
        const StepRange steps = range.intersect(copy_set.steps);
        if (!steps.is_empty())
          groups[{steps.begin, steps.end, partition_count, copy_set.directories}].push_back(group.partitions);
      }
    }
  }
}

std::vector<std::uint32_t> list_partitions(std::span<const PartitionGroup> groups) {
  std::vector<std::uint32_t> partitions;
  for (const PartitionGroup group : groups) {
    for (std::uint32_t partition = group.first_partition; partition < group.end_partition; ++partition)
      partitions.push_back(partition);
  }
  return partitions;
}

std::uint64_t divide_rounding_up(std::uint64_t dividend, std::uint64_t divisor) {
  return dividend == 0 ? 0 : (dividend - 1) / divisor + 1;
}

}  // namespace

std::vector<StoredOutputRange> divide_committed_output(const CommitRecord& record, std::uint32_t group_host_count,
                                                       std::uint64_t extent_count,
                                                       const StepsByPartition& local_steps) {
  const Layouts layouts = find_layouts(record, group_host_count, local_steps);
  StepSet covered_steps;
  GroupsByCopySet groups_by_copy_set;
  // An earlier job can have left one copy of a step that a later one has replicated with another partition count.
  for (const CopyRequirement required : {CopyRequirement{true, 2}, {true, 0}, {false, 2}, {false, 1}}) {
    for (const auto& [partition_count, layout] : layouts) {
      add_complete_steps(layout, required, record.step_count, covered_steps, groups_by_copy_set);
    }
  }
  if (covered_steps.count_steps() != record.step_count) {
    throw std::runtime_error("the commit record does not list the output of every step");
  }
  std::vector<StoredOutputRange> ranges;
  for (const auto& [key, groups] : groups_by_copy_set) {
    const auto& [first_step, end_step, partition_count, directories] = key;
    const std::uint64_t step_count = end_step - first_step;
    const std::size_t length = list_partitions(groups).size();
    const std::uint64_t range_count = divide_rounding_up(step_count * length, extent_count);
    const std::uint64_t slice_count =
        std::clamp(divide_rounding_up(range_count, std::min(step_count, kMaxStepRangeCount)),
                   divide_rounding_up(length, kMaxRangePartitionCount), groups.size());
    const std::uint64_t step_range_count = std::min(divide_rounding_up(range_count, slice_count), step_count);
    for (std::uint64_t index = 0; index < step_range_count; ++index) {
      for (std::uint64_t slice = 0; slice < slice_count; ++slice) {
        const std::size_t first_group = groups.size() * slice / slice_count;
        const std::size_t group_count = groups.size() * (slice + 1) / slice_count - first_group;
        const OutputRange range{first_step + step_count * index / step_range_count,
                                first_step + step_count * (index + 1) / step_range_count, partition_count,
                                list_partitions(std::span(groups).subspan(first_group, group_count))};
        ranges.push_back({range, std::max<std::size_t>(count_committed_copies(directories), 1)});
      }
    }
  }
  return ranges;
}

// A range's checksum is a sum over its steps, so any ranges that follow each other from step 0 to the end give one sum.
std::optional<std::uint64_t> hash_committed_output(const CommitRecord& record) {
  if (record.ranges.empty()) return std::nullopt;
  std::vector<CommittedRange> ranges = record.ranges;
  std::ranges::sort(ranges, {}, &CommittedRange::first_step);
  const std::uint32_t partition_count = ranges.front().partition_count;
  std::map<std::pair<std::uint32_t, std::uint64_t>, std::uint64_t> prefix_sums;  // By partition and end step.
  for (const CommittedRange& range : ranges) {
    if (range.partition_count != partition_count) return std::nullopt;
    if (range.first_step == 0) prefix_sums[{range.partition, 0}] = 0;
    const auto prefix = prefix_sums.find({range.partition, range.first_step});
    if (prefix != prefix_sums.end()) prefix_sums[{range.partition, range.end_step}] = prefix->second + range.checksum;
  }
  std::vector<std::uint64_t> sums;
  for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
    const auto sum = prefix_sums.find({partition, record.step_count});
    if (sum == prefix_sums.end()) return std::nullopt;
    sums.push_back(sum->second);
  }
  return compute_checksum(std::as_bytes(std::span(sums)));
}

}  // namespace rankscan::storage
