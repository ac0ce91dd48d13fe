#include "system/file.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

namespace rankscan::replay {
namespace {

// A memfd is on tmpfs, which answers a read with RWF_NOWAIT with EOPNOTSUPP.
TEST(File, KnowsThatAPageIsCachedWithoutNonBlockingReads) {
  const FileDescriptor memory(::memfd_create("cached", MFD_CLOEXEC));
  File file = File::open_for_writing("/proc/self/fd/" + std::to_string(memory.get()));
  file.write_at(0, std::vector<std::byte>(100'000, std::byte{1}));
  EXPECT_TRUE(File::open_for_reading(file.get_descriptor_path()).is_cached(70'001));
}

}  // namespace
}  // namespace rankscan::replay
