// What the store and the reader do with slow disks and with directories that are damaged or in use.
#include <gmock/gmock.h>

#include <thread>

#include "storage/merged_output.hpp"
#include "unit/storage/model_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

class OutputStoreTest : public testing::Test {
 protected:
  void run_job() {
    const Status status = ModelJob(config).run();
    ASSERT_TRUE(status.ok()) << status.message();
    EXPECT_EQ(check_saved_output(lose_power(config)), kModelStepCount);
  }

  void expect_refusal(const std::string& message) {
    const auto files = disk->read_files();
    EXPECT_THAT(ModelJob(config).run().message(), HasSubstr(message));
    EXPECT_TRUE(disk->read_files() == files);
  }

  std::shared_ptr<ModelDisk> disk = std::make_shared<ModelDisk>();
  ModelJobConfig config{.disks = {disk, disk}};
};

TEST_F(OutputStoreTest, RefusesAnEarlierRunWithoutResumeEvenAfterARestart) {
  run_job();
  expect_refusal("/data/output already holds a run");
  ModelJob job(config);
  job.inject_fault(0, 0, [&] {
    job.kill_rank(0);
    return 0;
  });
  EXPECT_THAT(job.run().message(), HasSubstr("already holds a run"));
}

TEST_F(OutputStoreTest, RefusesAnotherRunWithAndWithoutItsManifest) {
  run_job();
  config.resume = true;
  config.seed = 2;
  config.disks[0] = std::make_shared<ModelDisk>();
  expect_refusal("/data/output belongs to another run: its seed is 1, not 2");
  disk->remove_file("/data/output/manifest.json");
  expect_refusal("belongs to another run");
  EXPECT_THAT(config.disks[0]->read_files(), testing::IsEmpty());
}

TEST_F(OutputStoreTest, ResumingACompleteRunChangesNoFile) {
  run_job();
  const auto files = disk->read_files();
  config.resume = true;
  for (const std::vector<int>& hosts : {config.hosts, {0}, {0, 0, 1, 1, 1}}) {
    config.hosts = hosts;
    run_job();
    EXPECT_TRUE(disk->read_files() == files);
  }
}

TEST_F(OutputStoreTest, AStopRequestSavesTheStepAtWhichTheJobStopped) {
  ModelJob job(config);
  job.stop_step = 8;
  ASSERT_TRUE(job.run().ok());
  EXPECT_EQ(check_saved_output(lose_power(config)), 8);
}

TEST_F(OutputStoreTest, WorksWhereADirectoryCannotBeSynchronised) {
  disk->has_directory_sync = false;
  run_job();
}

TEST_F(OutputStoreTest, AJobThatHasLostADiskContinuesAtItsCheckpointAndRepairsAtTheEnd) {
  config.disks[0] = std::make_shared<ModelDisk>();
  ModelJob job(config);
  job.stop_step = 8;
  ASSERT_TRUE(job.run().ok());
  ModelJob resumed({.disks = {disk}, .hosts = {0, 0, 0}, .resume = true});
  EXPECT_THAT([&] { check_saved_output(resumed.config); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("part-00000 is missing")));
  ASSERT_TRUE(resumed.run().ok());
  EXPECT_EQ(resumed.first_step, 8);
  EXPECT_THAT(resumed.written_step_counts,
              testing::ElementsAre(kModelStepCount, kModelStepCount - 8, kModelStepCount - 8));
  EXPECT_EQ(check_saved_output(lose_power(resumed.config)), kModelStepCount);
}

TEST_F(OutputStoreTest, AJobWhosePartsKeepBeingRemovedStops) {
  ModelJob job(config);
  for (std::uint64_t index = 0; index < 10'000; ++index) {
    job.inject_fault(1, index, [&] {
      for (const std::string& path : disk->list_paths("/data/output/part-00001")) disk->remove_file(path);
      return 0;
    });
  }
  EXPECT_THAT(job.run().message(),
              HasSubstr("the lowest is rank 1, in /data/output, although it was recomputed 5 times"));
}

TEST_F(OutputStoreTest, ABlockedOperationIsReportedAndThenStopsTheJob) {
  config.io_timeout = std::chrono::seconds(1);
  std::promise<void> release;
  ModelJob job(config);
  job.inject_fault(2, 1, [future = release.get_future().share()] {
    future.wait();
    return 0;
  });
  testing::internal::CaptureStderr();
  const auto is_report = testing::ContainsRegex("host .+ has waited .+ s to write /data/output/part-00002");
  EXPECT_THAT(job.run().message(), testing::AllOf(is_report, HasSubstr("exceeds the I/O timeout")));
  EXPECT_THAT(testing::internal::GetCapturedStderr(), is_report);
  release.set_value();
}

TEST_F(OutputStoreTest, ASlowDiskPausesTheJobWithoutFailingIt) {
  config.max_step_bytes = 3'000'000;
  config.checkpoint_interval = std::chrono::hours(1);
  ModelJob job(config);
  job.inject_fault(2, 4, [&] {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
    while (job.pause_count == 0 && std::chrono::steady_clock::now() < deadline)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    return 0;
  });
  ASSERT_TRUE(job.run().ok());
  EXPECT_GT(job.pause_count, 0);
  EXPECT_EQ(check_saved_output(config), kModelStepCount);
}

// A reader gives an error or the whole output, and never other bytes. Padding and old checkpoints do not matter.
TEST_F(OutputStoreTest, AChangedByteInAnyFileIsDetectedOrHarmlessAndAResumeRepairsIt) {
  run_job();
  int detected_count = 0;
  for (const auto& [path, content] : disk->read_files()) {
    for (std::size_t offset = 9; offset < content.size() && !HasFailure();
         offset += std::min<std::size_t>(content.size() / 5, 1024)) {
      SCOPED_TRACE(path + " at byte " + std::to_string(offset));
      ModelJobConfig damaged = lose_power(config);
      damaged.disks[0]->edit_file(path, [offset](auto& bytes) { bytes[offset] ^= std::byte{0x80}; });
      try {
        EXPECT_EQ(check_saved_output(damaged), kModelStepCount);
      } catch (const std::runtime_error& error) {
        EXPECT_THAT(error.what(), HasSubstr(path));
        ++detected_count;
      }
      damaged.resume = true;
      if (detected_count % 2 == 0) damaged.hosts = {0, 1};
      ASSERT_TRUE(ModelJob(damaged).run().ok());
      EXPECT_EQ(check_saved_output(lose_power(damaged)), kModelStepCount);
    }
  }
  EXPECT_GT(detected_count, 50);
}

TEST_F(OutputStoreTest, AReaderCombinesTheIntactExtentsOfTwoDamagedCopies) {
  run_job();
  config.disks[1] = disk->copy_after_power_loss(nullptr);
  config.disks[0]->edit_file("/data/output/part-00001", [](auto& bytes) { bytes[100] ^= std::byte{1}; });
  config.disks[1]->edit_file("/data/output/part-00001", [](auto& bytes) { bytes.resize(bytes.size() / 2); });
  EXPECT_EQ(check_saved_output(config), kModelStepCount);
  for (const auto& copy : config.disks) EXPECT_THROW(check_saved_output({.disks = {copy}}), std::runtime_error);
}

TEST_F(OutputStoreTest, ReadsAndSkipsAtAnyOffsetOfExtentsLargerThanItsBuffer) {
  config.max_step_bytes = 1'500'000;
  run_job();
  const std::vector<std::byte> expected = make_expected_output(config, kModelStepCount);
  ModelFileSystem file_system(disk);
  storage::MergedOutput output({storage::Directory(file_system, kModelDirectory)}, false);
  std::mt19937_64 random(1);
  for (std::span<const std::byte> rest = expected; !rest.empty();) {
    const std::size_t skip_bytes = random() % 300'000;
    ASSERT_EQ(output.skip(skip_bytes), std::min(skip_bytes, rest.size()));
    rest = rest.subspan(std::min(skip_bytes, rest.size()));
    std::vector<std::byte> buffer(random() % 400'000);
    const std::size_t read_bytes = output.read(buffer);
    ASSERT_EQ(read_bytes, std::min(buffer.size(), rest.size()));
    ASSERT_TRUE(std::ranges::equal(rest.first(read_bytes), std::span(buffer).first(read_bytes)));
    rest = rest.subspan(read_bytes);
  }
  EXPECT_EQ(output.skip(1), 0);
}

TEST_F(OutputStoreTest, TheNumberOfCheckpointFilesIsBounded) {
  ModelFileSystem file_system(disk);
  const storage::Directory directory(file_system, kModelDirectory);
  directory.create();
  storage::CheckpointWriter writer(directory, 7, 1000);
  for (std::uint64_t step = 1; step <= 1000; ++step) writer.write_checkpoint({.step = step});
  EXPECT_LE(disk->read_files().size(), 18);
  const auto find_step = [&](std::uint64_t max_step) {
    return storage::find_checkpoint(directory, 7, max_step).checkpoint.value_or(storage::Checkpoint()).step;
  };
  EXPECT_EQ(find_step(1000), 1000);
  EXPECT_THAT(find_step(500), testing::AllOf(testing::Ge(500 - 1000 / 16), testing::Le(500)));
}

}  // namespace
}  // namespace rankscan::test
