// compute_coverage against a count of the copies of each extent.
#include "storage/catalog/coverage.hpp"

#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <random>

#include "base/rank_placement.hpp"
#include "storage/format/partition_groups.hpp"

namespace rankscan::storage {
namespace {

constexpr std::uint64_t kStepCount = 20;

// Each node has its own directory, and equally many consecutive partitions.
StorageLayout make_layout(const std::vector<std::uint32_t>& machine_indices, std::uint32_t node_partition_count) {
  std::vector<StorageNode> nodes;
  std::vector<std::uint32_t> first_ranks;
  std::vector<std::uint32_t> node_indices;
  for (std::uint32_t index = 0; index < machine_indices.size(); ++index) {
    nodes.push_back({index * node_partition_count, machine_indices[index], index});
    first_ranks.push_back(index * node_partition_count);
    node_indices.push_back(index);
  }
  const std::uint32_t count = static_cast<std::uint32_t>(nodes.size()) * node_partition_count;
  return {nodes, first_ranks, node_indices, {count, count}};
}

std::set<std::uint32_t> find_nodes(std::span<const StoredRange> ranges, std::uint32_t partition, std::uint64_t step) {
  std::set<std::uint32_t> nodes;
  for (const StoredRange& range : ranges) {
    if (range.first_partition <= partition && partition < range.end_partition && range.steps.begin <= step &&
        step < range.steps.end) {
      nodes.insert(range.node_index);
    }
  }
  return nodes;
}

std::size_t count_machines(const StorageLayout& layout, const std::set<std::uint32_t>& nodes, bool is_only_staying) {
  std::set<std::uint32_t> machines;
  for (const std::uint32_t index : nodes) {
    const StorageNode& node = layout.get_nodes()[index];
    if (!is_only_staying || !node.is_leaving) machines.insert(node.machine_index);
  }
  return machines.size();
}

TEST(Coverage, TheTransfersGiveEachExtentItsCopiesOnDistinctMachinesThatStay) {
  std::mt19937 random(1);
  const auto draw = [&](std::uint64_t bound) { return static_cast<std::uint32_t>(random() % bound); };
  for (int trial = 0; trial < 300; ++trial) {
    StorageLayout layout = make_layout({0, 1, 1, 2, 3}, 2);
    layout.set_leaving(3, trial % 2 == 0);
    const std::uint32_t copy_count = 1 + draw(3);
    std::vector<StoredRange> ranges;
    for (int index = 0; index < trial / 4; ++index) {
      const std::uint32_t first = draw(2) * draw(10);
      ranges.push_back(
          {10, first, std::max(first, draw(10)) + 1, draw(5), {std::uint64_t{draw(2)} * draw(kStepCount), draw(30)}});
    }
    const Coverage coverage = compute_coverage(ranges, layout, {copy_count}, kStepCount);
    std::uint64_t saved_step_count = kStepCount;
    for (std::uint32_t extent = 0; extent < 10 * kStepCount; ++extent) {
      const std::uint32_t partition = extent % 10;
      const std::uint64_t step = extent / 10;
      std::set<std::uint32_t> nodes = find_nodes(ranges, partition, step);
      if (count_machines(layout, nodes, false) < copy_count) saved_step_count = std::min(saved_step_count, step);
      ASSERT_NE(nodes.empty(), find_nodes(coverage.gaps, partition, step).empty());
      if (nodes.empty()) nodes.insert(layout.find_writer(partition));
      const std::set<std::uint32_t> sources = nodes;
      for (const Transfer& transfer : coverage.transfers) {
        if (transfer.partition != partition || transfer.steps.intersect({step, step + 1}).is_empty()) continue;
        ASSERT_TRUE(sources.contains(transfer.source_node));
        ASSERT_LT(count_machines(layout, nodes, true), copy_count) << "the transfer is needless";
        nodes.insert(transfer.target_node);
      }
      ASSERT_GE(count_machines(layout, nodes, true), copy_count);
    }
    ASSERT_EQ(coverage.saved_step_count, saved_step_count);
  }
}

// The nodes that have all of the step's extents of the partition's group.
std::set<std::uint32_t> find_group_nodes(std::span<const StoredRange> ranges, PartitionGroup group,
                                         std::uint64_t step) {
  std::set<std::uint32_t> nodes = find_nodes(ranges, group.first_partition, step);
  for (std::uint32_t partition = group.first_partition; partition < group.end_partition; ++partition)
    std::erase_if(nodes, [&](std::uint32_t node) { return !find_nodes(ranges, partition, step).contains(node); });
  return nodes;
}

TEST(Coverage, OnlyWholeGroupsAreSavedAndOnePlanCompletesThem) {
  std::mt19937 random(1);
  const auto draw = [&](std::uint64_t bound) { return static_cast<std::uint32_t>(random() % bound); };
  for (int trial = 0; trial < 200; ++trial) {
    StorageLayout layout = make_layout({0, 1, 1, 2, 3}, 2);
    layout.set_leaving(3, trial % 2 == 0);
    const std::vector<InputHost> input{{draw(10), StepSet().get_complement(draw(11))}};
    const CopyRule rule{1 + draw(3), 1 + draw(3), InputPlacement(input)};
    std::vector<StoredRange> ranges;
    for (int index = 0; index < trial / 4; ++index) {
      const std::uint32_t first = draw(2) * draw(10);
      ranges.push_back(
          {10, first, std::max(first, draw(10)) + 1, draw(5), {std::uint64_t{draw(2)} * draw(kStepCount), draw(30)}});
    }
    const auto count_saved_steps = [&](bool is_only_staying) {
      for (std::uint32_t extent = 0; extent < 10 * kStepCount; ++extent) {
        const PartitionGroup group = find_partition_group(10, rule.group_host_count, extent % 10);
        if (count_machines(layout, find_group_nodes(ranges, group, extent / 10), is_only_staying) < rule.copy_count)
          return std::uint64_t{extent / 10};
      }
      return kStepCount;
    };
    const Coverage coverage = compute_coverage(ranges, layout, rule, kStepCount);
    ASSERT_EQ(coverage.saved_step_count, count_saved_steps(false));
    const auto add_copies = [&](bool is_gap, const std::vector<StoredRange>& sources) {
      for (const auto& [partition_count, partition, source, target, steps] : coverage.transfers) {
        if (find_nodes(coverage.gaps, partition, steps.begin).empty() == is_gap) continue;
        EXPECT_TRUE(is_gap ? source == layout.find_writer(partition)
                           : find_nodes(sources, partition, steps.begin).contains(source));
        ranges.push_back({partition_count, partition, partition + 1, target, steps});
      }
    };
    add_copies(false, std::vector(ranges));
    ASSERT_EQ(compute_coverage(ranges, layout, rule, kStepCount).uncopied_extent_count, 0) << trial;
    add_copies(true, {});
    for (const StoredRange& gap : coverage.gaps) {
      for (std::uint32_t partition = gap.first_partition; partition < gap.end_partition; ++partition)
        ranges.push_back({10, partition, partition + 1, layout.find_writer(partition), gap.steps});
    }
    ASSERT_EQ(count_saved_steps(true), kStepCount) << trial;
    ASSERT_THAT(compute_coverage(ranges, layout, rule, kStepCount).transfers, testing::IsEmpty());
  }
}

TEST(Coverage, CopiesGoToTheHostsThatHaveTheInput) {
  std::vector<std::uint32_t> machine_indices(64);
  std::iota(machine_indices.begin(), machine_indices.end(), 0);
  std::vector<InputHost> input(64);
  for (std::uint32_t partition = 0; partition < 4096; ++partition) {
    input[partition / 64].rank = partition;
    input[partition / 64].partitions.insert({partition, partition + 1});
    input[get_default_backup_host(4096, 64, static_cast<int>(partition))].partitions.insert({partition, partition + 1});
  }
  const Coverage coverage =
      compute_coverage({}, make_layout(machine_indices, 64), {2, 64, InputPlacement(input)}, kStepCount);
  EXPECT_EQ(coverage.transfers.size(), 4096);
  for (const Transfer& transfer : coverage.transfers)
    ASSERT_EQ(transfer.target_node, get_default_backup_host(4096, 64, static_cast<int>(transfer.partition)));
}

TEST(Coverage, AMachinesCopiesAreSpreadEvenlyOverEightDistantPartners) {
  std::vector<std::uint32_t> machine_indices(64);
  std::iota(machine_indices.begin(), machine_indices.end(), 0);
  std::map<std::uint32_t, std::set<std::uint32_t>> partners;
  std::map<std::uint32_t, int> received_counts;
  for (const Transfer& transfer : compute_coverage({}, make_layout(machine_indices, 64), {2}, kStepCount).transfers) {
    partners[transfer.source_node].insert(transfer.target_node);
    ++received_counts[transfer.target_node];
    EXPECT_THAT((transfer.target_node - transfer.source_node) % 64, testing::AllOf(testing::Ge(16), testing::Le(48)));
  }
  EXPECT_THAT(partners,
              testing::AllOf(testing::SizeIs(64), testing::Each(testing::Pair(testing::_, testing::SizeIs(8)))));
  EXPECT_THAT(received_counts, testing::Each(testing::Pair(testing::_, 64)));
}

TEST(Coverage, AStepKeepsAnotherPartitionCountOnlyIfItIsCompleteInThatCount) {
  const std::vector<StoredRange> ranges{{3, 0, 2, 0, {0, 12}}, {3, 2, 3, 1, {0, 8}}, {2, 0, 1, 0, {8, 10}}};
  const Coverage coverage = compute_coverage(ranges, make_layout({0, 1}, 1), {1}, kStepCount);
  EXPECT_EQ(coverage.saved_step_count, 8);
  EXPECT_EQ(summarize_gaps(coverage.gaps, kStepCount).extent_count, 10 + 12);
  EXPECT_EQ(compute_coverage(ranges, make_layout({0, 1}, 1), {2}, kStepCount).uncopied_extent_count, 3 * 8 + 2);
}

}  // namespace
}  // namespace rankscan::storage
