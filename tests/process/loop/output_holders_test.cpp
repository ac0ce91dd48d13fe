#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>

#include "harness/subprocess.hpp"
#include "loop/directory_probe.hpp"

namespace rankscan::loop {
namespace {

// Opening a FIFO for reading blocks until it has a writer.
TEST(OutputHolders, AnEarlierLoopsDirectoryThatBlocksIsAbandonedAfterTheIoTimeout) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path manifest_path = directory.get_path() / "manifest.json";
  ASSERT_EQ(::mkfifo(manifest_path.c_str(), 0600), 0);
  const ProbeTask task = [path = directory.get_path()](const DirectoryProbe& probe) {
    return std::vector<HolderEntry>{probe.read_directory(path)};
  };
  auto inspection =
      std::async(std::launch::async, [&] { return run_probe_task(nullptr, std::chrono::milliseconds(50), task); });
  EXPECT_EQ(inspection.wait_for(std::chrono::seconds(20)), std::future_status::ready);
  const int descriptor = ::open(manifest_path.c_str(), O_RDWR | O_CLOEXEC);
  EXPECT_TRUE(inspection.get().empty());
  ::close(descriptor);
}

}  // namespace
}  // namespace rankscan::loop
