// The one rule of the storage layer, as a pure function of what the nodes store: an extent, which is one partition's
// output of one step, is saved if copy_count machines have it, or a shared directory. A directory counts only if it
// also has that step's other extents of the partition's group.
#pragma once

#include <map>
#include <set>
#include <span>

#include "storage/catalog/input_placement.hpp"
#include "storage/catalog/storage_layout.hpp"
#include "storage/format/step_set.hpp"

namespace rankscan::storage {

// The extents of the partitions [first_partition, end_partition) of partition_count, in `steps`.
struct StoredRange {
  std::uint32_t partition_count = 0;
  std::uint32_t first_partition = 0;
  std::uint32_t end_partition = 0;
  std::uint32_t node_index = 0;
  StepRange steps;
};

// Returns ranges with the same extents, in which adjacent steps, and then adjacent partitions, are joined. Each of
// `ranges` has one partition, and all have one node.
[[nodiscard]] std::vector<StoredRange> merge_ranges(std::span<const StoredRange> ranges, std::uint64_t end_step);

// The source sends these extents as soon as it has them.
struct Transfer {
  std::uint32_t partition_count = 0;
  std::uint32_t partition = 0;
  std::uint32_t source_node = 0;
  std::uint32_t target_node = 0;
  StepRange steps;
};

struct Coverage {
  std::uint64_t saved_step_count = 0;  // All extents of the steps before it are saved.
  std::vector<StoredRange> gaps;       // The extents without a copy, in the layout's partition count.
  // They give every extent the copies that the machines allow, none of which is on a leaving node if others can take
  // it. The source for a gap is the partition's writer.
  std::vector<Transfer> transfers;
  bool is_plan_sufficient = true;                  // All extents are saved once the gaps and the transfers are written.
  std::uint64_t uncopied_extent_count = 0;         // In the transfers other than those for gaps.
  std::set<std::vector<std::uint32_t>> copy_sets;  // The distinct sets of nodes that store an extent, unless shared.
};

struct CopyRule {
  std::uint32_t copy_count = 1;
  std::uint32_t group_host_count = 0;  // See find_partition_group.
  InputPlacement input{};              // Its hosts are the preferred targets.
};

// Considers the steps before end_step. A step that is complete in another partition count keeps that count.
[[nodiscard]] Coverage compute_coverage(std::span<const StoredRange> ranges, const StorageLayout& layout,
                                        const CopyRule& rule, std::uint64_t end_step);

// By partition count and partition.
using StepsByPartition = std::map<std::pair<std::uint32_t, std::uint32_t>, StepSet>;

// What a node has once the gaps and the transfers of `coverage`, which is that of `ranges`, are written.
[[nodiscard]] StepsByPartition list_planned_steps(std::span<const StoredRange> ranges, const Coverage& coverage,
                                                  const StorageLayout& layout, std::uint32_t node_index);

// Equal on all ranks.
struct MissingOutput {
  std::uint64_t extent_count = 0;
  StepRange next_steps;  // The steps that all ranks run next. It is empty only if extent_count is 0.
};

// Of the gaps before end_step.
[[nodiscard]] MissingOutput summarize_gaps(std::span<const StoredRange> gaps, std::uint64_t end_step);

}  // namespace rankscan::storage
