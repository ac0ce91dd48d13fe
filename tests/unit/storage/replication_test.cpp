// Two copies of the output on local disks, and the commit record.
#include <gmock/gmock.h>

#include "storage/catalog/directory_check.hpp"
#include "storage/merged_output.hpp"
#include "unit/storage/model_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Replication : public testing::Test {
 protected:
  Disks disks{std::make_shared<ModelDisk>(), std::make_shared<ModelDisk>(), std::make_shared<ModelDisk>()};
  ModelJobConfig config{.disks = disks, .hosts = {0, 1, 2, 2}, .resume = true, .copy_count = 2};
};

TEST_F(Replication, AnyFileOfOneDiskMayBeCorruptAndThatHostFindsItAlone) {
  ASSERT_EQ(ModelJob(config).run().message(), "");
  for (const auto& [path, content] : disks[2]->read_files()) {
    SCOPED_TRACE(path);
    const ModelJobConfig damaged = lose_power(config);
    damaged.disks[2]->edit_file(path, [](auto& bytes) { bytes.at(70) ^= std::byte{1}; });
    EXPECT_EQ(check_saved_output(damaged), kModelStepCount);
    if (path.find("checkpoint-") != std::string::npos && path.find("00014.") == std::string::npos) continue;
    ModelFileSystem file_system(damaged.disks[2]);
    EXPECT_THROW(storage::check_committed_directory({file_system, kModelDirectory}), std::runtime_error);
  }
}

TEST_F(Replication, AResumeRestoresAnEmptyDiskWithoutRecomputing) {
  config.max_step_bytes = 3'000'000;  // A block takes several requests.
  ASSERT_EQ(ModelJob(config).run().message(), "");
  config.disks[2] = std::make_shared<ModelDisk>();
  config.hosts = {2, 1, 0};
  ModelJob job(config);
  ASSERT_EQ(job.run().message(), "");
  EXPECT_THAT(job.written_step_counts, testing::Each(0));
  expect_committed_output(config);
}

TEST_F(Replication, OnlyOutputThatHasLostAllCopiesIsRecomputed) {
  ASSERT_EQ(ModelJob(config).run().message(), "");
  for (const auto& disk : disks) {
    for (const char* prefix : {"/data/output/part-00001", "/data/output/replica-00001", "/data/output/part-00003"}) {
      for (const std::string& path : disk->list_paths(prefix)) disk->remove_file(path);
    }
  }
  ModelJob job(config);
  ASSERT_EQ(job.run().message(), "");
  EXPECT_THAT(job.written_step_counts, testing::ElementsAre(0, kModelStepCount, 0, 0));
  expect_committed_output(config);
}

TEST_F(Replication, HostsThatAreLostOneAfterTheOtherCostNoRecomputation) {
  ModelJob job(config);
  std::atomic<int> lost_host_count = 0;
  for (std::uint64_t index = 0; index < 3000; ++index) {
    job.inject_fault(0, index, [&] {
      int count = lost_host_count;
      // The second loss follows a checkpoint of the second epoch.
      const bool is_due =
          count == 0 ? job.saved_step > 0 : count == 1 && job.first_step > 0 && job.saved_step > job.first_step;
      if (is_due && lost_host_count.compare_exchange_strong(count, count + 1))
        job.kill_host(count + 1, [&job, count] { job.config.disks[count + 1] = std::make_shared<ModelDisk>(); });
      return 0;
    });
  }
  ASSERT_EQ(job.run().message(), "");
  EXPECT_EQ(lost_host_count, 2);
  EXPECT_GE(job.first_step, 4);
  EXPECT_EQ(job.repair_count, 0);
  expect_committed_output(job.config);
}

TEST_F(Replication, HostsWithTheInputCompleteTheirCopiesFromItAndOthersGetAllBytes) {
  config.input_hosts = {0, 2};
  ModelJob job(config);
  ASSERT_EQ(job.run().message(), "");
  EXPECT_GE(job.read_cell_count, kModelStepCount / 2);
  expect_committed_output(config);
}

TEST_F(Replication, GroupsThatSpanHostsAreStoredWholeAfterAnyLoss) {
  config.has_partition_groups = true;
  config.input_hosts = {0, 1};
  config.hosts = {0, 1, 2, 0, 1, 2, 0, 1, 2, 0, 1, 2};
  for (const int copy_count : {1, 2}) {
    for (std::uint64_t index = 0; index < 1000; index += 97) {
      SCOPED_TRACE(index);
      ModelJob job(lose_power(config));
      job.config.copy_count = copy_count;
      job.inject_fault(0, index, [&] {
        job.kill_host(1, [&] { job.config.disks[1] = std::make_shared<ModelDisk>(); });
        return 0;
      });
      ASSERT_EQ(job.run().message(), "");
      expect_committed_output(job.config);
    }
  }
}

TEST_F(Replication, ARunKeepsItsGroupsOnOtherHostsAndWithoutItsManifests) {
  config.has_partition_groups = true;
  ASSERT_EQ(ModelJob(config).run().message(), "");
  config.disks.push_back(std::make_shared<ModelDisk>());
  config.hosts = {3, 2, 1, 0};
  for (const auto& disk : disks) disk->remove_file("/data/output/manifest.json");
  ModelJob job(config);
  ASSERT_EQ(job.run().message(), "");
  EXPECT_THAT(job.written_step_counts, testing::Each(0));
  expect_committed_output(config);
}

TEST_F(Replication, ADirectoryOfAStartWithOtherGroupsKeepsItsFilesAndJoinsTheRun) {
  ModelJobConfig other = lose_power(config);
  other.has_partition_groups = true;
  ASSERT_EQ(ModelJob(other).run().message(), "");
  ASSERT_EQ(ModelJob(config).run().message(), "");
  config.disks[2] = other.disks[2];
  EXPECT_EQ(check_saved_output(config), kModelStepCount);
  auto earlier_files = config.disks[2]->read_files();
  earlier_files.erase("/data/output/manifest.json");
  ModelJob job(config);
  ASSERT_EQ(job.run().message(), "");
  EXPECT_THAT(job.written_step_counts, testing::Each(0));
  expect_committed_output(config);
  EXPECT_TRUE(std::ranges::includes(config.disks[2]->read_files(), earlier_files));
  EXPECT_EQ(check_saved_output(other), kModelStepCount);
}

TEST_F(Replication, CheckpointsWithoutAFaultNeedNoPause) {
  config.has_partition_groups = true;
  ModelJob job(config);
  ASSERT_EQ(job.run().message(), "");
  EXPECT_GT(job.saved_step, 0);
  EXPECT_EQ(job.pause_count, 0);
}

TEST_F(Replication, AJobThatPausesForEachScanCommitsItsOutput) {
  config.max_send_time = {};
  ModelJob job(config);
  ASSERT_EQ(job.run().message(), "");
  expect_committed_output(config);
}

TEST_F(Replication, ADrainLeavesAllCopiesOnTheOtherHosts) {
  for (const int copy_count : {1, 2}) {
    ModelJob job(lose_power(config));
    job.config.copy_count = copy_count;
    job.draining_host = 2;
    job.stop_step = 8;
    ASSERT_EQ(job.run().message(), "");
    const Disks& stored = job.config.disks;
    EXPECT_EQ(check_saved_output({.disks = {stored[0], stored[1]}}), 8);
    for (int host = 0; host < 2 && copy_count == 2; ++host) EXPECT_EQ(check_saved_output({.disks = {stored[host]}}), 8);
  }
}

TEST_F(Replication, ALastSurvivorCommitsOnlyWithAnExplicitSingleCopy) {
  config.hosts = {0, 0, 0};
  config.checkpoint_interval = std::chrono::hours(1);
  EXPECT_THAT(ModelJob(config).run().message(), HasSubstr("needs copies on 2 machines, but the loop's ranks run on 1"));
  EXPECT_THAT(disks[0]->list_paths("/data/output/c"), IsEmpty());
  config.copy_count = 1;
  ModelJob job(config);
  ASSERT_EQ(job.run().message(), "");
  EXPECT_EQ(job.first_step, kModelStepCount);
  expect_committed_output(config);
}

TEST_F(Replication, ASharedDirectoryHasOneCopyAndClonesOfADiskHaveTwo) {
  config.disks = {disks[0], disks[0], disks[0]};
  ModelJob job(config);
  job.stop_step = 8;
  ASSERT_EQ(job.run().message(), "");
  EXPECT_THAT(disks[0]->list_paths("/data/output/replica"), IsEmpty());
  for (auto& disk : config.disks) disk = disk->copy_after_power_loss(nullptr);
  ASSERT_EQ(ModelJob(config).run().message(), "");
  expect_committed_output(config);
}

TEST_F(Replication, AReaderRefusesARunWithoutItsCommitRecordUnlessPartialOutputIsAllowed) {
  config.disks = {disks[0], disks[0], disks[0]};
  ModelFileSystem file_system(disks[0]);
  const std::vector<storage::Directory> directories{{file_system, kModelDirectory}};
  const auto expect_refusal = [&](const char* message) {
    EXPECT_THAT([&] { storage::MergedOutput(directories, false); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr(message)));
    EXPECT_NO_THROW(storage::MergedOutput(directories, true));
  };
  ModelJob job(config);
  job.stop_step = 8;
  ASSERT_EQ(job.run().message(), "");
  expect_refusal("the run is unfinished; 8 of its 14 steps are saved");
  ASSERT_EQ(ModelJob(config).run().message(), "");
  EXPECT_NO_THROW(storage::MergedOutput(directories, false));
  disks[0]->remove_file(disks[0]->list_paths("/data/output/commit-").at(0));
  expect_refusal("no intact commit record");
}

TEST_F(Replication, AJobThatGrowsFromOneMachineStoresTwoCopies) {
  ModelJob job({.disks = {disks[0]}, .hosts = {0, 0, 0}, .copy_count = 2});
  std::atomic<bool> has_grown = false;
  for (std::uint64_t index = 0; index < 1000; ++index) {
    job.inject_fault(2, index, [&] {
      if (job.saved_step == 0 || has_grown.exchange(true)) return 0;
      job.add_host(disks[1], 2);
      return 0;
    });
  }
  ASSERT_EQ(job.run().message(), "");
  ASSERT_TRUE(has_grown);
  expect_committed_output(job.config);
}

// Hosts 0 and 1 are launchers of one machine, with one directory or with two.
TEST_F(Replication, TheOtherMachineHasACopyOfWhatTwoLaunchersOfOneMachineStore) {
  for (const bool has_one_directory : {true, false}) {
    SCOPED_TRACE(has_one_directory);
    for (auto& disk : config.disks) disk = std::make_shared<ModelDisk>();
    if (has_one_directory) {
      config.disks[1] = config.disks[0];
    } else {
      config.boot_hashes = {1, 1, 2};
    }
    ASSERT_EQ(ModelJob(config).run().message(), "");
    for (const Disks& remaining : {Disks{config.disks[2]}, {config.disks[0], config.disks[1]}})
      EXPECT_EQ(check_saved_output({.disks = remaining}), kModelStepCount);
  }
}

TEST_F(Replication, AReaderNeedsPermissionForOnlyOneCopy) {
  ASSERT_EQ(ModelJob(config).run().message(), "");
  disks[1]->fail_reads("/data/output/part-00001", EACCES);
  EXPECT_EQ(check_saved_output(config), kModelStepCount);
  for (const auto& disk : disks) {
    for (const std::string& path : disk->list_paths("/data/output/replica-00001")) disk->remove_file(path);
  }
  EXPECT_THAT([&] { check_saved_output(config); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("part-00001: Permission denied")));
}

}  // namespace
}  // namespace rankscan::test
