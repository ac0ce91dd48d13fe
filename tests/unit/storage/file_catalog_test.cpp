// What a catalog counts as durable.
#include "storage/catalog/file_catalog.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace rankscan::storage
