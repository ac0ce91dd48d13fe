#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>

#include "harness/subprocess.hpp"
#include "loop/directory_probe.hpp"
#include "loop/output_holders.hpp"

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

// A run that an earlier release has started has no origin_id, and equal settings give equal run ids.
TEST(OutputHolders, OnlyUpgradedLoopsWithoutAnIdentityAreToldApartByTheirPaths) {
  EXPECT_NE(get_output_id({7, 0}, {}, 1), get_output_id({7, 0}, {}, 2));
  EXPECT_EQ(get_output_id({7, 5}, {}, 1), get_output_id({7, 5}, {}, 2));
  EXPECT_EQ(get_output_id({7, 0}, {{"day", "1"}}, 1), get_output_id({7, 0}, {{"day", "1"}}, 2));
}

TEST(HolderFile, SkipsTheEntryOfAProcessThatWasKilledInItsWrite) {
  const FileDescriptor descriptor = HolderFile::create_file();
  const std::string path = HolderFile::get_path(::getpid(), descriptor);
  HolderFile writer(path);
  HolderFile reader(path);
  writer.append_entries({{RunningDirectory{"first", true}}});
  writer.append_entries({{RunningDirectory{std::string(5000, 'x'), true}}});
  ASSERT_EQ(::ftruncate(descriptor.get(), 4096), 0);
  EXPECT_EQ(reader.load_state().running_paths, std::set<std::string>{"first"});
  writer.append_entries({{RunningDirectory{"third", true}}});
  EXPECT_EQ(reader.load_state().running_paths, (std::set<std::string>{"first", "third"}));
}

}  // namespace
}  // namespace rankscan::loop
