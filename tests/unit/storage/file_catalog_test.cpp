// What a catalog counts as durable.
#include "storage/catalog/file_catalog.hpp"

#include <gmock/gmock.h>

#include "storage/format/part_writer.hpp"
#include "unit/storage/model_file_system.hpp"

namespace rankscan::storage {
namespace {

TEST(FileCatalog, ABlockIsDurableOnceItIsVerifiedAndSynchronisedAndStaysSoWhileItsFileGrows) {
  test::ModelFileSystem file_system(std::make_shared<test::ModelDisk>());
  const Directory directory(file_system, "/output");
  directory.create();
  PartWriter writer(directory, PartKind::kOutput);
  FileCatalog catalog(directory);
  catalog.configure({.step_count = 9}, [](std::uint32_t /*partition*/) { return true; });
  BlockBuffer block;
  std::uint64_t step = 0;
  // Returns the durable step count.
  const auto append_and_scan = [&](ScanDepth depth) {
    block.reset(step++);
    block.close_extent();
    writer.append_block(block, 0, 1);
    catalog.scan_files({depth, step});
    EXPECT_EQ(catalog.list_ranges(false).at(0).end_step, step);
    const std::vector<CommittedRange> ranges = catalog.list_ranges(true);
    return ranges.empty() ? 0 : ranges.front().end_step;
  };
  EXPECT_EQ(append_and_scan(ScanDepth::kList), 0);
  EXPECT_EQ(append_and_scan(ScanDepth::kVerify), 0);
  EXPECT_EQ(append_and_scan(ScanDepth::kSync), 3);
  EXPECT_EQ(append_and_scan(ScanDepth::kVerify), 3);
  EXPECT_EQ(append_and_scan(ScanDepth::kSync), 5);
}

// The device drops the block from its cache, and reports that to the writer's fsync alone.
TEST(FileCatalog, ABlockThatWasReadBackBeforeItsWriterDiedIsReadAgainAfterItsSynchronisation) {
  const auto disk = std::make_shared<test::ModelDisk>();
  test::ModelFileSystem file_system(disk);
  const Directory directory(file_system, "/output");
  directory.create();
  PartWriter writer(directory, PartKind::kOutput);
  FileCatalog catalog(directory);
  const auto begin_epoch = [&] {
    catalog.configure({.step_count = 9}, [](std::uint32_t /*partition*/) { return true; });
  };
  begin_epoch();
  BlockBuffer block;
  for (const ScanDepth depth : {ScanDepth::kSync, ScanDepth::kVerify}) {
    const std::uint64_t step = depth == ScanDepth::kSync ? 0 : 1;
    block.reset(step);
    block.close_extent();
    writer.append_block(block, 0, 1);
    catalog.scan_files({depth, step + 1});
  }
  disk->fail_writeback(disk->list_paths("/output/part-").at(0), kBlockAlignment);
  ASSERT_THROW(writer.sync_files(), std::system_error);
  begin_epoch();
  catalog.scan_files({ScanDepth::kSync, 2});
  const std::vector<CommittedRange> ranges = catalog.list_ranges(true);
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges.front().end_step, 1);
}

// The scan of a periodic checkpoint also synchronises later blocks, while their writer may be in the fsync of the
// commit.
TEST(FileCatalog, ABlockAfterTheCheckpointIsReadAgainIfItsWritersFsyncMayHaveTakenTheErrorFirst) {
  const auto disk = std::make_shared<test::ModelDisk>();
  test::ModelFileSystem file_system(disk);
  const Directory directory(file_system, "/output");
  directory.create();
  PartWriter writer(directory, PartKind::kOutput);
  FileCatalog catalog(directory);
  const auto begin_epoch = [&] {
    catalog.configure({.step_count = 9}, [](std::uint32_t /*partition*/) { return true; });
  };
  begin_epoch();
  BlockBuffer block;
  for (const std::uint64_t step : {0, 1}) {
    block.reset(step);
    block.close_extent();
    writer.append_block(block, 0, 1);
    if (step == 0) writer.sync_files();
  }
  catalog.scan_files({ScanDepth::kVerify, 2});
  disk->fail_writeback(disk->list_paths("/output/part-").at(0), kBlockAlignment);
  ASSERT_THROW(writer.sync_files(), std::system_error);
  catalog.scan_files({ScanDepth::kSync, 1});
  begin_epoch();
  catalog.scan_files({ScanDepth::kSyncQuiescent, 2});
  const std::vector<CommittedRange> ranges = catalog.list_ranges(true);
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges.front().end_step, 1);
}

TEST(FileCatalog, EachPartitionHasOneRangeInACombinedFileUntilItRepeatsAStepOrTheFileIsFull) {
  const auto disk = std::make_shared<test::ModelDisk>();
  test::ModelFileSystem file_system(disk);
  const Directory directory(file_system, "/output");
  directory.create();
  PartWriter writer(directory, PartKind::kReplica);
  writer.configure({.combines_partitions = true});
  FileCatalog catalog(directory);
  catalog.configure({.step_count = 9}, [](std::uint32_t /*partition*/) { return true; });
  BlockBuffer block;
  const auto append_block = [&](std::uint32_t partition, std::uint64_t step, std::size_t byte_count = 0) {
    block.reset(step);
    std::ignore = block.extend_extent(byte_count);
    block.close_extent();
    writer.append_block(block, partition, 300);
  };
  for (const std::uint64_t step : {0, 1, 2}) {
    for (const std::uint32_t partition : {7, 255, 256}) append_block(partition, step);
  }
  append_block(255, 1);
  append_block(7, 3, std::size_t{64} << 20U);
  append_block(256, 3);
  catalog.scan_files({ScanDepth::kSync, 9});
  std::vector<std::array<std::uint64_t, 3>> ranges;
  for (const CommittedRange& range : catalog.list_ranges(true))
    ranges.push_back({range.partition, range.first_step, range.end_step});
  EXPECT_THAT(ranges, testing::UnorderedElementsAreArray<decltype(ranges)>(
                          {{7, 0, 3}, {255, 0, 3}, {255, 1, 2}, {7, 3, 4}, {256, 0, 4}}));
  EXPECT_THAT(disk->list_paths("/output/combined-"), testing::SizeIs(3));
  EXPECT_THAT(disk->list_paths("/output/replica-00007"), testing::SizeIs(1));
}

// After an abort, ext4 answers each fsync with EROFS.
TEST(FileCatalog, AnAbortedFileSystemMakesNothingDurable) {
  test::ModelFileSystem file_system(std::make_shared<test::ModelDisk>());
  const Directory directory(file_system, "/output");
  directory.create();
  directory.publish_file("file", {});
  int operation_count = 0;
  file_system.before_operation = [&] { return ++operation_count > 1 ? EROFS : 0; };  // The first opens the file.
  const auto is_refused = testing::ThrowsMessage<std::system_error>(testing::HasSubstr("cannot synchronise"));
  EXPECT_THAT([&] { directory.sync(); }, is_refused);
  operation_count = 0;
  EXPECT_THAT([&] { directory.flush_file("file"); }, is_refused);
}

}  // namespace
}  // namespace rankscan::storage
