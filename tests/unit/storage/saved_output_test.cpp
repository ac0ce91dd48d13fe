// What a job reports as saved is whole, and is so on the devices.
#include <gmock/gmock.h>

#include "storage/merged_output.hpp"
#include "unit/storage/model_job.hpp"

namespace rankscan::test {
namespace {

constexpr const char* kPartPath = "/data/output/part-00001";

class SavedOutput : public testing::Test {
 protected:
  void run_until_step(std::uint64_t step) {
    ModelJob job(config);
    job.stop_step = step;
    const Status status = job.run();
    ASSERT_TRUE(status.ok()) << status.message();
  }

  void expect_complete_output() {
    run_until_step(kModelStepCount);
    EXPECT_EQ(check_saved_output(lose_power(config)), kModelStepCount);
  }

  // Calls `fault` before the first file operation of rank 1 that follows the checkpoint of step 4.
  void inject_after_checkpoint(ModelJob& job, const std::function<void()>& fault) {
    for (std::uint64_t index = 0; index < 1000; ++index) {
      job.inject_fault(1, index, [this, &job, fault] {
        if (job.saved_step >= 4 && !has_fault.exchange(true)) fault();
        return 0;
      });
    }
  }

  [[nodiscard]] std::string find_latest_checkpoint() const {
    return disk->list_paths("/data/output/checkpoint-").back();
  }

  std::shared_ptr<ModelDisk> disk = std::make_shared<ModelDisk>();
  ModelJobConfig config{.disks = {disk, disk}, .resume = true};
  std::atomic<bool> has_fault = false;
};

// Extents have up to a tenth of the read-ahead, or more than all of it.
TEST_F(SavedOutput, ARangeOfStepsHasItsBytesWithAndWithoutDirectIo) {
  for (const std::size_t max_step_bytes : {75'000, 1'000'000}) {
    disk = std::make_shared<ModelDisk>();
    config = {.disks = {disk, disk}, .max_step_bytes = max_step_bytes, .checkpoint_interval = std::chrono::hours(1)};
    run_until_step(kModelStepCount);
    ModelFileSystem file_system(disk);
    const std::vector<storage::Directory> directories{{file_system, kModelDirectory}};
    for (const auto& [first_step, end_step] :
         {std::pair<std::uint64_t, std::uint64_t>{0, 14}, {3, 9}, {4, 5}, {6, 8}}) {
      disk->has_direct_io = first_step != 6;
      std::vector<std::byte> expected = make_expected_output(config, end_step);
      expected.erase(expected.begin(), expected.begin() + std::ssize(make_expected_output(config, first_step)));
      storage::MergedOutput output(directories, storage::read_saved_run(directories), false,
                                   {{first_step, end_step, 3, {0, 1, 2}}});
      std::vector<std::byte> actual(expected.size() + 1);
      actual.resize(output.read(actual));
      EXPECT_TRUE(actual == expected) << first_step;
    }
  }
}

TEST_F(SavedOutput, NoStepIsSavedWhileOutputOfAMovedRankIsMissing) {
  config.disks[0] = std::make_shared<ModelDisk>();
  run_until_step(4);
  ModelJob job({.disks = {config.disks[0]}, .hosts = {0, 0, 0}, .resume = true});
  job.stop_step = 12;
  ASSERT_TRUE(job.run().ok());
  EXPECT_EQ(job.saved_step, 0);
  EXPECT_EQ(check_saved_output(config), 4);

  ModelJob resumed(job.config);
  ASSERT_TRUE(resumed.run().ok());
  EXPECT_EQ(resumed.first_step, 12);
  EXPECT_EQ(check_saved_output(lose_power(resumed.config)), kModelStepCount);
}

TEST_F(SavedOutput, NoStepIsSavedAfterAPartFileIsRemoved) {
  ModelJob job(config);
  std::uint64_t earlier_saved_step = 0;
  inject_after_checkpoint(job, [&] {
    disk->remove_file(kPartPath);
    earlier_saved_step = job.saved_step;
  });
  job.stop_step = 12;
  ASSERT_TRUE(job.run().ok());
  ASSERT_TRUE(has_fault);
  EXPECT_EQ(job.saved_step, earlier_saved_step);
  EXPECT_THAT(disk->list_paths("/data/output/checkpoint-00000012"), testing::IsEmpty());
  expect_complete_output();
}

// The fault precedes the rank's own fsync of the block, and so its read-back.
TEST_F(SavedOutput, OutputThatNeverReachesTheDeviceIsRecomputed) {
  config.max_step_bytes = 60000;
  ModelJob job(config);
  for (std::uint64_t index = 0; index < 1000; ++index) {
    job.inject_fault(2, index, [&] {
      const std::size_t byte_count = disk->read_files()["/data/output/part-00002"].size();
      if (byte_count > 8192 && !has_fault.exchange(true))
        disk->lose_write("/data/output/part-00002", byte_count - 8192);
      return 0;
    });
  }
  ASSERT_TRUE(job.run().ok());
  ASSERT_TRUE(has_fault);
  EXPECT_EQ(job.repair_count, 1);
  expect_committed_output(config);
}

TEST_F(SavedOutput, AnOnlyCopyThatTheDeviceCorruptsAfterItsReadBackIsRecomputed) {
  for (const int copy_count : {1, 2}) {
    disk = std::make_shared<ModelDisk>();
    // With two copies requested, the directory is shared.
    config.disks = {copy_count == 2 ? disk : std::make_shared<ModelDisk>(), disk};
    config.copy_count = copy_count;
    has_fault = false;
    ModelJob job(config);
    inject_after_checkpoint(job, [&] { disk->corrupt_device(kPartPath, 100); });
    ASSERT_TRUE(job.run().ok());
    ASSERT_TRUE(has_fault);
    EXPECT_EQ(check_saved_output(lose_power(config)), kModelStepCount);
  }
}

TEST_F(SavedOutput, OutputThatAnotherProgramChangesAfterItsReadBackIsRecomputed) {
  ModelJob job(config);
  inject_after_checkpoint(job, [&] { disk->edit_file(kPartPath, [](auto& bytes) { bytes.at(100) ^= std::byte{1}; }); });
  ASSERT_TRUE(job.run().ok());
  ASSERT_TRUE(has_fault);
  expect_committed_output(config);
}

TEST_F(SavedOutput, AResumeVerifiesTheDeviceAndNotThePageCache) {
  run_until_step(kModelStepCount);
  disk->corrupt_device(kPartPath, 100);
  disk->corrupt_device(find_latest_checkpoint(), 100);
  expect_complete_output();
}

TEST_F(SavedOutput, AResumeMakesACopiedDirectoryDurable) {
  for (const std::uint64_t copied_step : {std::uint64_t{8}, kModelStepCount}) {
    run_until_step(copied_step);
    // With fewer ranks, the files of rank 2 have no rank of their own.
    for (const std::vector<int>& hosts : {config.hosts, {0, 0}}) {
      const auto copy = disk->copy_without_sync();
      ModelJob job({.disks = {copy, copy}, .hosts = hosts, .resume = true});
      job.stop_step = copied_step;
      ASSERT_TRUE(job.run().ok());
      EXPECT_EQ(check_saved_output(lose_power(job.config)), copied_step);
    }
  }
}

// The header of the block is intact.
TEST_F(SavedOutput, AResumeSucceedsAfterAFailedWritebackAndDoesNotCountItsOutput) {
  config.max_step_bytes = 60000;
  run_until_step(8);
  const auto copy = disk->copy_without_sync();
  copy->fail_writeback(kPartPath, 4096);
  config.disks = {copy, copy};
  ModelJob job(config);
  job.stop_step = 12;
  ASSERT_EQ(job.run().message(), "");
  EXPECT_EQ(job.saved_step, 0);
  expect_complete_output();
}

TEST_F(SavedOutput, AManifestThatTheDeviceCorruptsDuringTheJobIsWrittenAgain) {
  ModelJob job(config);
  inject_after_checkpoint(job, [&] { disk->corrupt_device("/data/output/manifest.json", 100); });
  ASSERT_EQ(job.run().message(), "");
  EXPECT_EQ(check_saved_output(lose_power(config)), kModelStepCount);
  expect_complete_output();
}

TEST_F(SavedOutput, AFinalCheckpointThatTheDeviceCorruptsIsWrittenAgain) {
  ModelJob job(config);
  for (std::uint64_t index = 0; index < 1000; ++index) {
    job.inject_fault(0, index, [&] {
      for (const std::string& path : disk->list_paths("/data/output/checkpoint-00000014")) {
        if (!path.ends_with(".tmp") && !has_fault.exchange(true)) disk->corrupt_device(path, 100);
      }
      return 0;
    });
  }
  ASSERT_EQ(job.run().message(), "");
  ASSERT_TRUE(has_fault);
  EXPECT_EQ(check_saved_output(lose_power(config)), kModelStepCount);
}

TEST_F(SavedOutput, AResumeRecomputesWhatUnreadableFilesHeld) {
  run_until_step(kModelStepCount);
  disk->fail_reads(find_latest_checkpoint(), EIO);
  disk->fail_lookups(kPartPath, EUCLEAN);
  EXPECT_THAT([&] { check_saved_output(config); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("is not a valid checkpoint")));
  expect_complete_output();
}

TEST_F(SavedOutput, ACorruptCheckpointDoesNotHideTheEarlierStepsThatAResumeSaves) {
  config.checkpoint_interval = std::chrono::hours(1);
  run_until_step(12);
  disk->edit_file(find_latest_checkpoint(), [](auto& bytes) { bytes.resize(100); });
  run_until_step(6);
  EXPECT_EQ(check_saved_output(lose_power(config)), 6);
}

TEST_F(SavedOutput, AnotherPartitionsBlockIsNeverReturnedAndAResumeReplacesIt) {
  for (const std::size_t offset : {std::size_t{0}, storage::kBlockAlignment}) {
    disk = std::make_shared<ModelDisk>();
    config = {.disks = {disk, disk}, .resume = true, .max_step_bytes = 90};
    run_until_step(kModelStepCount);
    const std::vector<std::byte> other = disk->read_files().at("/data/output/part-00002");
    ASSERT_GT(other.size(), offset + storage::kBlockAlignment);
    disk->edit_file(kPartPath,
                    [&](auto& bytes) { std::copy_n(&other[offset], storage::kBlockAlignment, &bytes.at(offset)); });
    EXPECT_THAT([&] { check_saved_output(config); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("part-00001")));
    expect_complete_output();
  }
}

}  // namespace
}  // namespace rankscan::test
