// Which directories a job takes for those of its run, and for one and the same.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "storage/merged_output.hpp"
#include "unit/storage/model_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

ModelJobConfig make_local_config() { return {.disks = {std::make_shared<ModelDisk>(), std::make_shared<ModelDisk>()}}; }

void run_until_step(const ModelJobConfig& config, std::uint64_t step) {
  ModelJob job(config);
  job.stop_step = step;
  const Status status = job.run();
  ASSERT_TRUE(status.ok()) << status.message();
}

// Host 1 is lost after its first checkpoint of this job, and its successor has `spare_disk`.
Status run_with_spare(const ModelJobConfig& config, const std::shared_ptr<ModelDisk>& spare_disk) {
  ModelJob job(config);
  std::atomic<bool> is_lost = false;
  const auto list_checkpoints = [&] { return config.disks[1]->list_paths("/data/output/checkpoint-"); };
  const std::vector<std::string> stored_checkpoints = list_checkpoints();
  for (std::uint64_t index = 0; index < 1000; ++index) {
    job.inject_fault(1, index, [&] {
      if (list_checkpoints() != stored_checkpoints && !is_lost.exchange(true))
        job.kill_host(1, [&] { job.config.disks[1] = spare_disk; });
      return 0;
    });
  }
  Status status = job.run();
  EXPECT_TRUE(is_lost);
  return status;
}

TEST(DirectoryIdentity, WithoutAnIdentityASparesEarlierRunIsRefusedOrSuperseded) {
  for (const bool is_resumed : {false, true}) {
    ModelJobConfig earlier = make_local_config();
    earlier.has_identity = false;
    run_until_step(earlier, kModelStepCount);
    const auto files = earlier.disks[1]->read_files();
    ModelJobConfig config{.disks = make_local_config().disks, .resume = is_resumed, .seed = 2, .has_identity = false};
    const Status status = run_with_spare(config, earlier.disks[1]);
    config.disks[1] = earlier.disks[1];
    if (is_resumed) {
      ASSERT_EQ(status.message(), "");
      expect_committed_output(config);
      config.disks[0] = earlier.disks[0];
    } else {
      EXPECT_THAT(status.message(), HasSubstr("already holds a run"));
      EXPECT_TRUE(earlier.disks[1]->read_files() == files);
    }
    EXPECT_THAT([&] { check_saved_output(config); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("belongs to another run")));
  }
}

TEST(DirectoryIdentity, AResumeWithoutAnIdentityRecomputesTheRunAndKeepsTheEarlierFiles) {
  const auto disk = std::make_shared<ModelDisk>();
  for (const Disks& disks : {make_local_config().disks, Disks{disk, disk}}) {
    ModelJobConfig config{.disks = disks, .resume = true, .has_identity = false};
    for (const std::uint64_t earlier_step : {std::uint64_t{8}, kModelStepCount}) {
      run_until_step(config, earlier_step);
      auto earlier_files = disks[1]->read_files();
      earlier_files.erase("/data/output/manifest.json");
      ++config.seed;
      ModelJob job(config);
      ASSERT_EQ(job.run().message(), "");
      EXPECT_EQ(job.first_step, 0);
      expect_committed_output(config);
      EXPECT_TRUE(std::ranges::includes(disks[1]->read_files(), earlier_files));
    }
  }
}

// The loop passes both as added_identity. Version 0.2.0 had no such parameters.
TEST(DirectoryIdentity, ARunThatStoredNoOperatorOrInitialCarryResumesOnlyWithACompleteIdentity) {
  ModelJobConfig config = make_local_config();
  ASSERT_NO_FATAL_FAILURE(run_until_step(config, 4));
  config.resume = true;
  config.added_identity = {{"operator's name", "sum"}, {"initial carry's checksum", "1"}};
  EXPECT_THAT(ModelJob(config).run().message(), HasSubstr("stored neither its operator nor its initial carry"));
  config.has_complete_identity = true;
  ModelJob job(config);
  ASSERT_EQ(job.run().message(), "");
  EXPECT_EQ(job.first_step, 4);
  expect_committed_output(config);
}

TEST(DirectoryIdentity, ARunWithoutAnIdentityContinuesOnAnEmptySpare) {
  ModelJobConfig config = make_local_config();
  config.has_identity = false;
  const auto spare_disk = std::make_shared<ModelDisk>();
  ASSERT_TRUE(run_with_spare(config, spare_disk).ok());
  config.disks[1] = spare_disk;
  expect_committed_output(config);
}

TEST(DirectoryIdentity, AHostThatIsLostAfterItHasCreatedTheFirstManifestBelongsToTheRun) {
  const ModelJobConfig config{.disks = make_local_config().disks, .resume = true, .has_identity = false};
  {
    ModelJob job(config);
    std::atomic<bool> is_lost = false;
    const auto replace_host = [&] {
      job.config.disks[0] = std::make_shared<ModelDisk>();
      job.replace_launcher();
    };
    for (std::uint64_t index = 0; index < 100; ++index) {
      job.inject_fault(0, index, [&] {
        if (std::ranges::count(config.disks[0]->list_paths("/data/output/"), "/data/output/manifest.json") > 0 &&
            !is_lost.exchange(true)) {
          job.kill_host(0, replace_host);
        }
        return 0;
      });
    }
    ASSERT_EQ(job.run().message(), "");
    ASSERT_TRUE(is_lost);
  }
  run_until_step(config, kModelStepCount);
}

TEST(DirectoryIdentity, AResumeAcceptsASpareWhoseEarlierRunHasTheSameIdentity) {
  const ModelJobConfig earlier = make_local_config();
  run_until_step(earlier, kModelStepCount);
  ModelJobConfig config{.disks = make_local_config().disks, .resume = true};
  ASSERT_TRUE(run_with_spare(config, earlier.disks[1]).ok());
  config.disks[1] = earlier.disks[1];
  EXPECT_EQ(check_saved_output(config), kModelStepCount);
}

// Its files carry the id of the shorter identity, as do those of releases before manifest version 3.
TEST(DirectoryIdentity, ARunThatLacksAnAddedParameterResumesBesideAnEmptyDiskButNotWithoutItsManifest) {
  ModelJobConfig config = make_local_config();
  run_until_step(config, 8);
  config.resume = true;
  config.added_identity = {{"rules", "2"}};
  config.disks[0] = std::make_shared<ModelDisk>();
  ModelJob job(config);
  ASSERT_TRUE(job.run().ok());
  EXPECT_EQ(job.written_step_counts[1], kModelStepCount - 8);
  EXPECT_EQ(check_saved_output(config), kModelStepCount);
  config.disks[1]->remove_file("/data/output/manifest.json");
  EXPECT_THAT(ModelJob(config).run().message(), HasSubstr("may belong to another run"));
}

TEST(DirectoryIdentity, ARunThatLacksAnAddedParameterIsRecomputedIfNoManifestRemains) {
  const auto disk = std::make_shared<ModelDisk>();
  run_until_step({.disks = {disk, disk}}, 8);
  disk->remove_file("/data/output/manifest.json");
  ModelJob job({.disks = {disk, disk}, .resume = true, .added_identity = {{"rules", "2"}}});
  ASSERT_EQ(job.run().message(), "");
  EXPECT_THAT(job.written_step_counts, testing::Each(kModelStepCount));
  EXPECT_EQ(check_saved_output(job.config), kModelStepCount);
}

// The other job publishes the manifest of disk 0 while this job writes its own, and never reaches disk 1.
TEST(DirectoryIdentity, AJobWithoutAnIdentityThatLosesTheRaceForTheFirstDiskIsRefused) {
  const ModelJobConfig config{.disks = make_local_config().disks, .resume = true, .has_identity = false};
  ModelJob job(config);
  std::atomic<bool> has_other_job = false;
  for (std::uint64_t index = 0; index < 1000; ++index) {
    job.inject_fault(0, index, [&] {
      if (!config.disks[0]->list_paths("/data/output/manifest.json.").empty() && !has_other_job.exchange(true))
        run_until_step({.disks = {config.disks[0]}, .hosts = {0}, .resume = true, .has_identity = false}, 0);
      return 0;
    });
  }
  EXPECT_THAT(job.run().message(), HasSubstr("belongs to another run"));
  EXPECT_TRUE(has_other_job);
}

// Two jobs supersede one run. The second runs before each file operation of the first in turn, until the first has
// retired the earlier manifest. Release 0.4.0 leaves a copy of that manifest if it is killed before the removal.
TEST(DirectoryIdentity, AJobThatSupersedesARunKeepsTheManifestOfAConcurrentJob) {
  const std::string path = "/data/output/manifest.json";
  for (const bool has_copy : {false, true}) {
    int race_count = 0;
    for (std::uint64_t index = 0; index < 30; ++index) {
      const auto disk = std::make_shared<ModelDisk>();
      const ModelJobConfig config{.disks = {disk}, .hosts = {0}, .resume = true, .has_identity = false};
      run_until_step(config, 4);
      const auto earlier_manifest = disk->read_files().at(path);
      if (has_copy) {
        ModelFileSystem file_system(disk);
        const storage::Directory directory(file_system, kModelDirectory);
        directory.publish_file(fmt::format("manifest.json.{:016x}", storage::read_manifest(directory).value().run_id),
                               earlier_manifest);
      }
      auto other_manifest = earlier_manifest;
      ModelJob job(config);
      job.inject_fault(0, index, [&] {
        const auto files = disk->read_files();
        if (!files.contains(path) || files.at(path) != earlier_manifest) return 0;
        run_until_step(config, 4);
        other_manifest = disk->read_files().at(path);
        ++race_count;
        return 0;
      });
      const Status status = job.run();
      EXPECT_TRUE(status.ok() || other_manifest != earlier_manifest) << status.message();
      EXPECT_THAT(disk->read_files(), testing::Contains(testing::Pair(testing::_, other_manifest))) << index;
    }
    EXPECT_THAT(race_count, testing::AllOf(testing::Gt(0), testing::Lt(30)));
  }
}

TEST(DirectoryIdentity, EachCopyOfADiskImageGetsTheCheckpoints) {
  const auto disk = std::make_shared<ModelDisk>();
  run_until_step({.disks = {disk, disk}}, 4);
  const Disks copies{disk->copy_after_power_loss(nullptr), disk->copy_after_power_loss(nullptr)};
  run_until_step({.disks = copies, .resume = true}, kModelStepCount);
  for (const auto& copy : copies) {
    EXPECT_THAT(copy->list_paths("/data/output/checkpoint-00000014"), testing::SizeIs(1));
    EXPECT_THAT(copy->list_paths("/data/output/probe"), testing::IsEmpty());
  }
}

TEST(DirectoryIdentity, DisksThatDoNotSeeEachOtherGetNoFilesOfTheSameName) {
  const ModelJobConfig config = make_local_config();
  run_until_step(config, 4);
  run_until_step({.disks = {config.disks[1]}, .hosts = {0, 0, 0}, .resume = true}, 8);
  run_until_step({.disks = {config.disks[0]}, .hosts = {0, 0, 0}, .resume = true}, kModelStepCount);
  std::vector<std::string> common_paths;
  std::ranges::set_intersection(config.disks[0]->list_paths("/data/output/"),
                                config.disks[1]->list_paths("/data/output/"), std::back_inserter(common_paths));
  EXPECT_THAT(common_paths, testing::ElementsAre("/data/output/manifest.json"));
}

// The second job corrects the metadata, with an empty disk in place of the first one.
TEST(DirectoryIdentity, ReadersOfAnyDirectoriesGetTheMetadataOfTheLatestJob) {
  ModelJobConfig config = make_local_config();
  config.resume = true;
  config.metadata = R"({"decimals":4})";
  run_until_step(config, kModelStepCount);
  Disks disks = config.disks;
  disks.push_back(config.disks[0] = std::make_shared<ModelDisk>());
  config.metadata = R"({ "decimals": 2 })";
  run_until_step(config, kModelStepCount);
  const auto files = disks[1]->read_files();
  run_until_step(config, kModelStepCount);
  EXPECT_EQ(disks[1]->read_files(), files);

  for (const auto& first_disk : disks) {
    for (const auto& second_disk : disks) {
      if (first_disk == second_disk) continue;
      ModelFileSystem first(first_disk);
      ModelFileSystem second(second_disk);
      const std::vector<storage::Directory> directories{{first, kModelDirectory}, {second, kModelDirectory}};
      EXPECT_EQ(storage::read_saved_run(directories).value().manifest.metadata, R"({"decimals":2})");
    }
  }
}

}  // namespace
}  // namespace rankscan::test
