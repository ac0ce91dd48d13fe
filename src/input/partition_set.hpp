// Ranges and sets of partition indices.
#pragma once

#include <span>
#include <vector>

#include "storage/format/step_set.hpp"

namespace rankscan::input {

using storage::StepRange;
using PartitionRange = storage::StepRange;
using PartitionSet = storage::StepSet;

inline PartitionSet make_partition_set(std::span<const PartitionRange> ranges) {
  PartitionSet partitions;
  for (const PartitionRange range : ranges) partitions.insert(range);
  return partitions;
}

inline std::vector<PartitionRange> list_ranges(const PartitionSet& partitions) {
  return {partitions.get_ranges().begin(), partitions.get_ranges().end()};
}

// Calls visit(PartitionRange) for each maximal part of `range` that is in `partitions`.
template <typename Visit>
void visit_intersection(PartitionRange range, const PartitionSet& partitions, const Visit& visit) {
  const std::span<const PartitionRange> ranges = partitions.get_ranges();
  for (auto other = std::ranges::upper_bound(ranges, range.begin, {}, &PartitionRange::end);
       other != ranges.end() && other->begin < range.end; ++other) {
    if (!range.is_empty()) visit(range.intersect(*other));
  }
}

// The same for the parts that are not in `partitions`.
template <typename Visit>
void visit_difference(PartitionRange range, const PartitionSet& partitions, const Visit& visit) {
  visit_intersection(range, partitions, [&](PartitionRange common) {
    if (range.begin < common.begin) visit(PartitionRange{range.begin, common.begin});
    range.begin = common.end;
  });
  if (!range.is_empty()) visit(range);
}

inline PartitionSet subtract_partitions(const PartitionSet& partitions, const PartitionSet& removed) {
  PartitionSet difference;
  for (const PartitionRange range : partitions.get_ranges()) {
    visit_difference(range, removed, [&](PartitionRange part) { difference.insert(part); });
  }
  return difference;
}

}  // namespace rankscan::input
