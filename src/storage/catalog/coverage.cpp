#include "storage/catalog/coverage.hpp"

#include <algorithm>
#include <map>
#include <tuple>

#include "storage/format/partition_groups.hpp"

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
  CoverageBuilder(const StorageLayout& layout, const CopyRule& rule, std::uint64_t end_step)
      : layout_(layout), nodes_(layout.get_nodes()), rule_(rule), end_step_(end_step) {
    coverage_.saved_step_count = end_step;
    for (std::uint32_t machine = 0; machine < layout.get_machine_count(); ++machine)
      leaving_count_ += nodes_[layout.get_first_node_of_machine(machine)].is_leaving ? 1 : 0;
    staying_copy_count_ = std::min(rule.copy_count, layout.get_machine_count() - leaving_count_);
  }

  void add_partitions(const PartitionRanges& partitions, const StepSet& steps) {
    partition_count_ = static_cast<std::uint32_t>(partitions.size());
    std::vector<std::uint64_t> boundaries;
    for (group_ = {}; group_.end_partition < partition_count_;) {
      group_ = find_partition_group(partition_count_, rule_.group_host_count, group_.end_partition);
      const auto members = std::span(partitions).subspan(group_.first_partition, group_.get_length());
      boundaries.clear();
      for (const StepRange range : steps.get_ranges()) boundaries.insert(boundaries.end(), {range.begin, range.end});
      for (const auto& ranges : members) {
        for (const StoredRange* range : ranges)
          boundaries.insert(boundaries.end(), {range->steps.begin, range->steps.end});
      }
      std::ranges::sort(boundaries);
      for (std::size_t index = 1; index < boundaries.size(); ++index) {
        interval_ = {boundaries[index - 1], boundaries[index]};
        if (interval_.is_empty() || !steps.contains(interval_)) continue;
        find_sources(members);
        add_interval();
      }
    }
  }

  Coverage take_coverage() {
    coverage_.gaps = merge_ranges(coverage_.gaps, end_step_);
    return std::move(coverage_);
  }

 private:
  // A partition of the current group.
  struct Member {
    std::vector<std::uint32_t> sources;  // The nodes that store its extents, or the writer of a gap.
    bool is_gap = false;
  };
  // A directory that is a source for some members.
  struct SourceDirectory {
    std::uint32_t directory_index = 0;
    std::uint32_t node_index = 0;
    int stored_count = 0;
    int gap_count = 0;
  };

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
    return has_shared_copy(copies) || machine_count >= (counts_only_staying ? staying_copy_count_ : rule_.copy_count);
  }

  [[nodiscard]] bool has_source_in(const Member& member, std::uint32_t directory_index) const {
    return std::ranges::any_of(member.sources,
                               [&](std::uint32_t node) { return nodes_[node].directory_index == directory_index; });
  }

  void find_sources(std::span<const PartitionRanges::value_type> members) {
    members_.resize(members.size());
    for (std::uint32_t index = 0; index < members.size(); ++index) {
      Member& member = members_[index];
      member.sources.clear();
      for (const StoredRange* range : members[index]) {
        if (!range->steps.intersect(interval_).is_empty()) member.sources.push_back(range->node_index);
      }
      std::ranges::sort(member.sources);
      member.is_gap = member.sources.empty();
      const std::uint32_t partition = group_.first_partition + index;
      if (member.is_gap) {
        coverage_.gaps.push_back({partition_count_, partition, partition + 1, 0, interval_});
        member.sources.push_back(layout_.find_writer(partition));
      } else if (!has_shared_copy(member.sources)) {
        coverage_.copy_sets.insert(member.sources);
      }
    }
  }

  // Those with more of the group come first.
  [[nodiscard]] std::vector<SourceDirectory> list_source_directories() const {
    std::vector<SourceDirectory> directories;
    for (const Member& member : members_) {
      for (const std::uint32_t node : member.sources) {
        const std::uint32_t directory_index = nodes_[node].directory_index;
        if (std::ranges::count(directories, directory_index, &SourceDirectory::directory_index) > 0) continue;
        SourceDirectory& directory = directories.emplace_back(SourceDirectory{directory_index, node});
        for (const Member& other : members_) {
          if (has_source_in(other, directory_index)) ++(other.is_gap ? directory.gap_count : directory.stored_count);
        }
      }
    }
    std::ranges::sort(directories, {}, [](const SourceDirectory& directory) {
      return std::tuple(-directory.stored_count, -directory.gap_count, directory.node_index);
    });
    return directories;
  }

  // Returns enough targets for all copies, in the order of the ring from the partner of `home_node` on. Those with the
  // input come first.
  [[nodiscard]] std::vector<std::uint32_t> list_partners(std::uint32_t home_node) const {
    const std::uint32_t machine_count = layout_.get_machine_count();
    const std::uint32_t partition = group_.first_partition + group_.get_length() / 2;
    const auto first_machine = static_cast<std::uint32_t>(
        (nodes_[home_node].machine_index + get_partner_distance(machine_count, partition, partition_count_)) %
        machine_count);
    std::vector<std::uint32_t> partners;
    if (partition_count_ == layout_.get_partition_count()) {
      for (const std::uint32_t rank : rule_.input.find_ranks(partition)) partners.push_back(layout_.find_node(rank));
    }
    std::ranges::sort(partners, {}, [&](std::uint32_t node) {
      return std::pair((nodes_[node].machine_index + machine_count - first_machine) % machine_count, node);
    });
    // Every machine that is skipped has a copy or is leaving.
    const std::uint32_t ring_count = std::min(machine_count, rule_.copy_count + leaving_count_);
    for (std::uint32_t index = 0; index < ring_count; ++index)
      partners.push_back(layout_.get_first_node_of_machine((first_machine + index) % machine_count));
    return partners;
  }

  // Sends the directory of `node` what it lacks of the group.
  void add_transfers(std::uint32_t node) {
    const std::uint32_t directory_index = nodes_[node].directory_index;
    for (std::uint32_t partition = group_.first_partition; partition < group_.end_partition; ++partition) {
      const Member& member = members_[partition - group_.first_partition];
      if (has_source_in(member, directory_index)) continue;
      coverage_.transfers.push_back({partition_count_, partition, member.sources[partition % member.sources.size()],
                                     layout_.find_owner(directory_index, partition), interval_});
      if (!member.is_gap) coverage_.uncopied_extent_count += interval_.get_length();
    }
  }

  void add_interval() {
    const std::vector<SourceDirectory> directories = list_source_directories();
    const auto stored_count = std::ranges::count(members_, false, &Member::is_gap);
    std::vector<std::uint32_t> copies;  // A node of each directory that has the whole group, or will have it.
    for (const SourceDirectory& directory : directories) {
      if (directory.stored_count + directory.gap_count == std::ssize(members_)) copies.push_back(directory.node_index);
    }
    if (stored_count < std::ssize(members_) || copies.empty() || !has_copies(copies, false))
      coverage_.saved_step_count = std::min(coverage_.saved_step_count, interval_.begin);
    const std::uint32_t home_node =
        copies.empty() ? directories.front().node_index : copies[group_.first_partition % copies.size()];
    for (const bool is_only_staying : {true, false}) {
      const auto add_copy = [&](std::uint32_t node) {
        if (has_copies(copies, is_only_staying) || (is_only_staying && nodes_[node].is_leaving) ||
            has_copy_on_machine(copies, nodes_[node].machine_index)) {
          return;
        }
        add_transfers(node);
        copies.push_back(node);
      };
      // A directory that lacks only gaps stays a target, so that repeated plans converge.
      for (const SourceDirectory& directory : directories) {
        if (copies.empty() || (stored_count > 0 && directory.stored_count == stored_count))
          add_copy(directory.node_index);
      }
      if (!has_copies(copies, is_only_staying)) std::ranges::for_each(list_partners(home_node), add_copy);
    }
    if (!has_copies(copies, false)) coverage_.is_plan_sufficient = false;
  }

  const StorageLayout& layout_;
  const std::vector<StorageNode>& nodes_;
  const CopyRule& rule_;
  std::uint32_t leaving_count_ = 0;  // Of machines.
  std::uint32_t staying_copy_count_ = 0;
  std::uint64_t end_step_;
  Coverage coverage_;
  // The current extents. Each node stores a partition's either in all steps of the interval or in none.
  std::uint32_t partition_count_ = 0;
  PartitionGroup group_;
  StepRange interval_;
  std::vector<Member> members_;
};

}  // namespace

std::vector<StoredRange> merge_ranges(std::span<const StoredRange> ranges, std::uint64_t end_step) {
  StepsByPartition steps_by_partition;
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

Coverage compute_coverage(std::span<const StoredRange> ranges, const StorageLayout& layout, const CopyRule& rule,
                          std::uint64_t end_step) {
  const std::uint32_t own_count = layout.get_partition_count();
  const std::map<std::uint32_t, PartitionRanges> groups = group_ranges(ranges, own_count);
  CoverageBuilder builder(layout, rule, end_step);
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

StepsByPartition list_planned_steps(std::span<const StoredRange> ranges, const Coverage& coverage,
                                    const StorageLayout& layout, std::uint32_t node_index) {
  StepsByPartition steps;
  for (const StoredRange& range : ranges) {
    if (range.node_index != node_index) continue;
    for (std::uint32_t partition = range.first_partition; partition < range.end_partition; ++partition)
      steps[{range.partition_count, partition}].insert(range.steps);
  }
  for (const StoredRange& gap : coverage.gaps) {
    for (std::uint32_t partition = gap.first_partition; partition < gap.end_partition; ++partition) {
      if (layout.find_writer(partition) == node_index) steps[{gap.partition_count, partition}].insert(gap.steps);
    }
  }
  for (const Transfer& transfer : coverage.transfers) {
    if (transfer.target_node == node_index)
      steps[{transfer.partition_count, transfer.partition}].insert(transfer.steps);
  }
  return steps;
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
