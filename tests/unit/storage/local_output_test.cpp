// What a reader finds in directories that have taken part in different jobs of one run.
#include "storage/local_output.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <deque>

#include "storage/merged_output.hpp"
#include "storage/output_ranges.hpp"
#include "unit/storage/model_job.hpp"

namespace rankscan::test {
namespace {

using ExtentKey = std::tuple<std::uint64_t, std::uint32_t, std::uint32_t>;  // The step, partition count and partition.

struct ReadResult {
  std::vector<OutputRange> ranges;
  std::set<ExtentKey> read_extents;    // In the ranges that the directories have wholly.
  std::set<ExtentKey> stored_extents;  // In the directories' blocks.
};

// Divides the output as SavedOutput does.
ReadResult read_local_ranges(const Disks& disks) {
  std::deque<ModelFileSystem> file_systems(disks.begin(), disks.end());
  std::vector<storage::Directory> directories;
  directories.reserve(disks.size());
  for (ModelFileSystem& file_system : file_systems) directories.emplace_back(file_system, kModelDirectory);
  ReadResult result;
  for (const storage::Directory& directory : directories) {
    for (const std::string& name : directory.list_files()) {
      storage::PartReader reader(directory, name);
      while (const std::optional<storage::StoredBlock> block = reader.read_next_block()) {
        for (std::uint64_t step = block->get_steps().begin; step < block->get_steps().end; ++step)
          result.stored_extents.emplace(step, block->header.partition_count, block->header.partition);
      }
    }
  }
  storage::LocalOutput output = find_local_output(directories, storage::read_saved_run(directories).value()).value();
  for (const StoredOutputRange& stored : divide_committed_output(output.commit_record, 0, UINT64_MAX, output.steps)) {
    const OutputRange& range = result.ranges.emplace_back(stored.range);
    const auto is_local = [&](std::uint32_t partition) {
      return output.steps[{range.partition_count, partition}].contains({range.first_step, range.end_step});
    };
    if (!std::ranges::all_of(range.partitions, is_local)) continue;
    for (std::uint64_t step = range.first_step; step < range.end_step; ++step) {
      for (const std::uint32_t partition : range.partitions)
        result.read_extents.emplace(step, range.partition_count, partition);
    }
  }
  return result;
}

Disks make_disks(std::size_t count) {
  Disks disks(count);
  std::ranges::generate(disks, [] { return std::make_shared<ModelDisk>(); });
  return disks;
}

// The first job has disks 0 to 2, and the second 1, 3 and 4. Disk 5 has left the first job before its commit.
TEST(LocalOutput, AnyDirectoriesInAnyOrderGiveAllThatTheyStore) {
  const Disks disks = make_disks(6);
  ModelJobConfig config{
      .disks = {disks[0], disks[1], disks[5]}, .hosts = {0, 0, 1, 1, 2, 2}, .resume = true, .copy_count = 2};
  ModelJob stopped(config);
  stopped.stop_step = 8;
  ASSERT_EQ(stopped.run().message(), "");
  for (const Disks& used : {Disks{disks[0], disks[1], disks[2]}, {disks[1], disks[3], disks[4]}}) {
    config.disks = used;
    ASSERT_EQ(ModelJob(config).run().message(), "");
  }
  for (unsigned subset = 1; subset < 1U << disks.size(); ++subset) {
    if (subset == 1U << 5U) continue;  // It has no finished run.
    SCOPED_TRACE(subset);
    Disks selected;
    for (unsigned index = 0; index < disks.size(); ++index) {
      if ((subset >> index & 1U) != 0) selected.push_back(disks[index]);
    }
    const ReadResult result = read_local_ranges(selected);
    EXPECT_EQ(result.read_extents, result.stored_extents);
    std::ranges::reverse(selected);
    EXPECT_EQ(read_local_ranges(selected).ranges, result.ranges);
  }
}

TEST(LocalOutput, TheStepsAreDividedByThePartitionCountThatTheDirectoriesHaveWholly) {
  const Disks disks = make_disks(4);
  ASSERT_EQ(ModelJob({.disks = {disks[0], disks[1], disks[2]}, .hosts = {0, 0, 0, 0, 1, 2}}).run().message(), "");
  ASSERT_EQ(ModelJob({.disks = {disks[3]}, .hosts = {0, 0}}).run().message(), "");
  for (const Disks& selected : {Disks{disks[0], disks[3]}, {disks[3], disks[0]}}) {
    const ReadResult result = read_local_ranges(selected);
    EXPECT_EQ(result.read_extents.size(), 2 * kModelStepCount);
    EXPECT_THAT(result.ranges, testing::Each(testing::Field(&OutputRange::partition_count, 2)));
  }
}

}  // namespace
}  // namespace rankscan::test
