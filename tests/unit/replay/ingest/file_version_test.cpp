#include "replay/ingest/file_version.hpp"

#include <gtest/gtest.h>
#include <linux/magic.h>

namespace rankscan::replay {
namespace {

// Two mounts of equal type stand for two machines with clones of one image.
TEST(FileVersion, OnlyANetworkFileSystemCountsAsShared) {
  for (const std::uint32_t type : {SQUASHFS_MAGIC, FUSE_SUPER_MAGIC, EXT4_SUPER_MAGIC}) {
    EXPECT_NE(identify_file_system(type, 1), identify_file_system(type, 2)) << type;
  }
  EXPECT_EQ(identify_file_system(NFS_SUPER_MAGIC, 1), identify_file_system(NFS_SUPER_MAGIC, 2));
}

}  // namespace
}  // namespace rankscan::replay
