#include "input/copy_restoration.hpp"

#include <gtest/gtest.h>

namespace rankscan::input {
namespace {

TEST(CopyRestoration, SetsThatShareALimitTogetherLeaveThreeQuartersOfTheFreeSpace) {
  const std::filesystem::path path = std::filesystem::temp_directory_path();
  const storage::Directory directory(storage::get_kernel_file_system(), path);
  SetRecord record;
  ChunkDescriptor& chunk = record.chunks.emplace_back();
  chunk.partitions = {0, 1};
  chunk.byte_count = 1 << 24;
  const std::vector<ChunkRange> missing(std::filesystem::space(path).available / 6 / chunk.byte_count,
                                        {chunk.id, chunk.partitions});
  std::atomic<std::uint64_t> reserved_bytes = 0;
  EXPECT_NO_THROW(check_free_space(directory, record, missing, &reserved_bytes));
  EXPECT_THROW(check_free_space(directory, record, missing, &reserved_bytes), std::runtime_error);
  EXPECT_NO_THROW(check_free_space(directory, record, missing, nullptr));
}

}  // namespace
}  // namespace rankscan::input
