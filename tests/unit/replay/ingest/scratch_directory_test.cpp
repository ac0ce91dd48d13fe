#include "replay/ingest/scratch_directory.hpp"

#include <gmock/gmock.h>

#include "harness/subprocess.hpp"

namespace rankscan::replay {
namespace {

TEST(ScratchDirectory, ItCannotBeLockedForRemovalWhileAnotherJobUsesIt) {
  const rankscan::test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "events.tmp";
  {
    const FileDescriptor first_use = use_scratch_directory(path);
    EXPECT_TRUE(use_scratch_directory(path).is_open());
    EXPECT_FALSE(lock_unused_scratch_directory(path).is_open());
  }
  EXPECT_TRUE(lock_unused_scratch_directory(path).is_open());
}

}  // namespace
}  // namespace rankscan::replay
