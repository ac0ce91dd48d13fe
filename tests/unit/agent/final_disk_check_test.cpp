#include "agent/final_disk_check.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <thread>

namespace rankscan::agent {
namespace {

DiskCheckResult run_check(const HeldDirectory& held) {
  FinalDiskCheck check;
  for (Nanoseconds now = 0;; now = check.get_next_deadline()) {
    DiskCheckResult result = check.on_tick(now, [&] { return std::vector{held}; });
    if (!check.is_running()) return result;
    std::this_thread::yield();
  }
}

// A temporary directory stands for the mount point of a file system whose output the program has moved.
class MovedOutput : public testing::Test {
 protected:
  void SetUp() override { create_directories(mount_point / "lost+found"); }
  void TearDown() override { remove_all(mount_point); }

  // Returns the entry that the host's next launcher loads.
  [[nodiscard]] HeldDirectory record_move() const {
    const Mount mount{mount_point, read_file_system_id(mount_point)};
    HeldDirectory held = run_check({1, mount_point / "output", mount}).moved_directories.at(0);
    held.mount.file_system_id = Mount::kUnverifiedId;
    return held;
  }

  std::filesystem::path mount_point = testing::TempDir() + "moved-output-" + std::to_string(::getpid());
};

TEST_F(MovedOutput, AFileSystemThatTheProgramHasEmptiedIsNotLost) {
  const HeldDirectory held = record_move();
  EXPECT_FALSE(run_check(held).loss);
  remove(mount_point / "lost+found");
  EXPECT_FALSE(run_check(held).loss);
}

TEST_F(MovedOutput, AFileSystemThatBecomesEmptyLaterIsLost) {
  create_directory(mount_point / "archive");
  const HeldDirectory held = record_move();
  EXPECT_FALSE(run_check(held).loss);
  remove(mount_point / "archive");
  EXPECT_TRUE(run_check(held).loss);
}

// See journal/output-lost-without-a-recovery.md.
using KnownIssueFinalDiskCheck = MovedOutput;

TEST_F(KnownIssueFinalDiskCheck, OutputThatWasMovedElsewhereIsNotLostWithItsEmptyDirectory) {
  create_directory(mount_point / "output");
  const HeldDirectory held = record_move();
  remove(mount_point / "output");
  const bool is_lost = run_check(held).loss.has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_lost), "is_lost");
}

TEST_F(KnownIssueFinalDiskCheck, AReplacedFileSystemWithOnlyAManifestIsLost) {
  const HeldDirectory held{1, mount_point / "output", {mount_point, Mount::kUnverifiedId}};
  create_directory(mount_point / "output");
  ASSERT_TRUE(run_check(held).loss);
  ASSERT_TRUE(std::ofstream(mount_point / "output/manifest.json") << "{}");
  const bool is_lost = run_check(held).loss.has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_lost), "is_lost");
}

}  // namespace
}  // namespace rankscan::agent
