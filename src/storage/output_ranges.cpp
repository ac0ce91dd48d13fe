#include "storage/output_ranges.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <stdexcept>
#include <tuple>

namespace rankscan::storage {
namespace {

// A cursor has a buffer for each partition's files.
constexpr std::size_t kMaxRangePartitionCount = 64;
// A cursor reads the block headers before its first step, which must remain a small part of the work.
constexpr std::uint64_t kMaxStepRangeCount = 64;

using DirectorySet = std::set<std::uint64_t>;

// Steps of one partition that the same directories have.
struct CopySet {
  StepRange steps;
  DirectorySet directories;
};

// The result covers all steps.
std::vector<CopySet> find_copy_sets(std::span<const CommittedRange> ranges, std::uint64_t step_count) {
  std::set<std::uint64_t> boundaries{0, step_count};
  for (const CommittedRange& range : ranges) {
    boundaries.insert({std::min(range.first_step, step_count), std::min(range.end_step, step_count)});
  }
  std::vector<CopySet> copy_sets;
  for (const std::uint64_t step : boundaries) {
    if (!copy_sets.empty()) copy_sets.back().steps.end = step;
    DirectorySet directories;
    for (const CommittedRange& range : ranges) {
      if (range.first_step <= step && step < range.end_step) directories.insert(range.directory_index);
    }
    if (step < step_count && (copy_sets.empty() || copy_sets.back().directories != directories)) {
      copy_sets.push_back({{step, step_count}, std::move(directories)});
    }
  }
  return copy_sets;
}

// The copy sets of each partition, by partition count.
using Layouts = std::map<std::uint32_t, std::vector<std::vector<CopySet>>>;

Layouts find_layouts(const CommitRecord& record) {
  std::map<std::uint32_t, std::map<std::uint32_t, std::vector<CommittedRange>>> ranges;
  for (const CommittedRange& range : record.ranges) ranges[range.partition_count][range.partition].push_back(range);
  Layouts layouts;
  for (auto& [partition_count, partitions] : ranges) {
    if (partitions.size() < partition_count) continue;
    for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
      layouts[partition_count].push_back(find_copy_sets(partitions[partition], record.step_count));
    }
  }
  return layouts;
}

// The partitions of each partition count, first step, end step and set of directories.
using RangeGroups =
    std::map<std::tuple<std::uint64_t, std::uint64_t, std::uint32_t, DirectorySet>, std::vector<std::uint32_t>>;

// Adds the steps outside `covered_steps` in which all partitions have `copy_count` copies.
void add_complete_steps(const Layouts::mapped_type& layout, std::size_t copy_count, std::uint64_t step_count,
                        StepSet& covered_steps, RangeGroups& groups) {
  StepSet excluded_steps = covered_steps;
  for (const std::vector<CopySet>& copy_sets : layout) {
    for (const CopySet& copy_set : copy_sets) {
      if (copy_set.directories.size() < copy_count) excluded_steps.insert(copy_set.steps);
    }
  }
  const StepSet added_steps = excluded_steps.get_complement(step_count);
  covered_steps.insert(added_steps);
  const auto partition_count = static_cast<std::uint32_t>(layout.size());
  for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
    for (const CopySet& copy_set : layout[partition]) {
      for (const StepRange range : added_steps.get_ranges()) {
        const StepRange steps = range.intersect(copy_set.steps);
        if (!steps.is_empty()) {
          groups[{steps.begin, steps.end, partition_count, copy_set.directories}].push_back(partition);
        }
      }
    }
  }
}

std::uint64_t divide_rounding_up(std::uint64_t dividend, std::uint64_t divisor) {
  return dividend == 0 ? 0 : (dividend - 1) / divisor + 1;
}

}  // namespace

std::vector<StoredOutputRange> divide_committed_output(const CommitRecord& record, std::uint64_t extent_count) {
  const Layouts layouts = find_layouts(record);
  StepSet covered_steps;
  RangeGroups groups;
  // An earlier job can have left one copy of a step that a later one has replicated with another partition count.
  for (const std::size_t copy_count : {2, 1}) {
    for (const auto& [partition_count, layout] : layouts) {
      add_complete_steps(layout, copy_count, record.step_count, covered_steps, groups);
    }
  }
  if (covered_steps.count_steps() != record.step_count) {
    throw std::runtime_error("the commit record does not list the output of every step");
  }
  std::vector<StoredOutputRange> ranges;
  for (const auto& [key, partitions] : groups) {
    const auto& [first_step, end_step, partition_count, directories] = key;
    const std::uint64_t step_count = end_step - first_step;
    const std::uint64_t range_count = divide_rounding_up(step_count * partitions.size(), extent_count);
    const std::uint64_t slice_count =
        std::clamp(divide_rounding_up(range_count, std::min(step_count, kMaxStepRangeCount)),
                   divide_rounding_up(partitions.size(), kMaxRangePartitionCount), partitions.size());
    const std::uint64_t step_range_count =
        std::min({divide_rounding_up(range_count, slice_count), step_count, kMaxStepRangeCount});
    for (std::uint64_t index = 0; index < step_range_count; ++index) {
      for (std::uint64_t slice = 0; slice < slice_count; ++slice) {
        const OutputRange range{first_step + step_count * index / step_range_count,
                                first_step + step_count * (index + 1) / step_range_count,
                                partition_count,
                                {partitions.begin() + partitions.size() * slice / slice_count,
                                 partitions.begin() + partitions.size() * (slice + 1) / slice_count}};
        ranges.push_back({range, directories.size()});
      }
    }
  }
  return ranges;
}

}  // namespace rankscan::storage
