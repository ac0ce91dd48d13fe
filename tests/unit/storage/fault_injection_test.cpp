// Injects each kind of fault at every file operation of every rank, on a shared file system and on local disks with
// one and with two copies.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sched.h>

#include "unit/storage/model_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

// The output is complete as it is, and also after a power loss.
void expect_complete_output(const ModelJobConfig& config) {
  EXPECT_EQ(check_saved_output(config), kModelStepCount);
  EXPECT_EQ(check_saved_output(lose_power(config)), kModelStepCount);
}

void expect_success(ModelJob& job) {
  const Status status = job.run();
  ASSERT_TRUE(status.ok()) << status.message();
  expect_complete_output(job.config);
  expect_committed_output(job.config);
}

// What was reported as saved survives a power loss, and is neither lost nor computed again by a resume.
void expect_resume_from_saved_step(ModelJobConfig config, std::uint64_t saved_step) {
  EXPECT_GE(check_saved_output(config), saved_step);
  EXPECT_GE(check_saved_output(lose_power(config)), saved_step);
  for (std::size_t host = 0; config.copy_count > 1 && host < config.disks.size(); ++host) {
    ModelJobConfig remaining = lose_power(config);
    remaining.disks.erase(remaining.disks.begin() + static_cast<std::ptrdiff_t>(host));
    EXPECT_GE(check_saved_output(remaining), saved_step) << "without disk " << host;
  }
  config.resume = true;
  ModelJob resumed(config);
  expect_success(resumed);
  EXPECT_GE(resumed.first_step, saved_step);
  EXPECT_EQ(resumed.repair_count, 0);
}

// Of all three ranks. A host's leader reads the output of its other ranks back, so those have the fewest.
constexpr std::uint64_t kMinOperationCount = 100;

enum class Storage : std::uint8_t { kShared, kLocal, kReplicated };

class StorageFaults : public testing::TestWithParam<Storage> {
 protected:
  // The threads mostly wake each other, which takes less than half the processor time on one core.
  static void SetUpTestSuite() {
    cpu_set_t cores{};
    CPU_SET(::sched_getcpu(), &cores);
    ::sched_setaffinity(0, sizeof(cores), &cores);
  }

  static bool is_shared() { return GetParam() == Storage::kShared; }

  static ModelJobConfig make_config() {
    const auto disk = std::make_shared<ModelDisk>();
    disk->has_direct_io = !is_shared();
    if (GetParam() != Storage::kReplicated)
      return {.disks = {disk, is_shared() ? disk : std::make_shared<ModelDisk>()}};
    return {.disks = {disk, std::make_shared<ModelDisk>(), std::make_shared<ModelDisk>()},
            .hosts = {0, 1, 2},
            .copy_count = 2,
            .input_hosts = {0, 1}};
  }

  // Calls check(job, rank) with a job that has not run yet, and in which fault(job, rank) precedes one file operation.
  template <typename Fault, typename Check>
  static void for_each_operation(Fault fault, Check check) {
    std::uint64_t operation_count = 0;
    for (std::uint32_t rank = 0; rank < make_config().hosts.size(); ++rank) {
      std::uint64_t index = 0;
      for (bool has_fault = true; has_fault && !HasFailure(); ++index) {
        SCOPED_TRACE(fmt::format("operation {} of rank {}", index, rank));
        ModelJob job(make_config());
        job.inject_fault(rank, index, [&] {
          if constexpr (std::is_void_v<decltype(fault(job, rank))>) {
            fault(job, rank);
            return 0;
          } else {
            return fault(job, rank);
          }
        });
        EXPECT_NO_THROW(check(job, rank));
        has_fault = job.get_fault_count() > 0;
      }
      EXPECT_GT(index, 15);
      operation_count += index;
    }
    EXPECT_GT(operation_count, kMinOperationCount);
  }

  std::mt19937_64 random{1};
};

TEST_P(StorageFaults, AKilledRankLeavesNoGap) {
  for_each_operation([](ModelJob& job, std::uint32_t rank) { job.kill_rank(rank); },
                     [](ModelJob& job, std::uint32_t) {
                       expect_success(job);
                       EXPECT_EQ(job.repair_count, 0);
                     });
}

TEST_P(StorageFaults, AJobResumesAfterAPowerLossWithAnyRankCount) {
  for_each_operation([](ModelJob& job, std::uint32_t) { job.kill_job(); },
                     [&](ModelJob& job, std::uint32_t) {
                       std::ignore = job.run();
                       for (const std::vector<int>& hosts : {job.config.hosts, {1, 0}, {1, 0, 1, 0}}) {
                         ModelJobConfig config = lose_power(job.config, &random);
                         config.hosts = hosts;
                         expect_resume_from_saved_step(config, job.saved_step);
                       }
                     });
}

// The resumed job sees the page cache, which still has the pages whose write-back failed.
TEST_P(StorageFaults, AnIoErrorStopsTheJobAndAResumeRewritesWhatWasNotSaved) {
  for_each_operation([](ModelJob&, std::uint32_t) { return EIO; },
                     [](ModelJob& job, std::uint32_t) {
                       const Status status = job.run();
                       job.kill_job();
                       if (status.ok()) return expect_complete_output(job.config);
                       EXPECT_THAT(status.message(), testing::ContainsRegex("cannot .* /.*: Input/output error"));
                       expect_resume_from_saved_step(job.config, job.saved_step);
                     });
}

TEST_P(StorageFaults, AReplacedRankThatContinuesChangesNoSavedByte) {
  for_each_operation([](ModelJob& job, std::uint32_t rank) { job.stop_rank(rank); },
                     [](ModelJob& job, std::uint32_t) {
                       expect_success(job);
                       job.continue_stopped_processes();
                       job.wait_for_stopped_processes();
                       expect_complete_output(job.config);
                     });
}

TEST_P(StorageFaults, OnlyTheOutputOfALostDiskIsWrittenAgain) {
  const auto lose_host = [](ModelJob& job, std::uint32_t rank) {
    const int host = job.config.hosts[rank];
    job.kill_host(host, [&job, host] {
      const int successor = (host + 1) % static_cast<int>(job.config.disks.size());
      std::ranges::replace(job.config.hosts, host, successor);
      job.config.disks[host] = job.config.disks[successor];
    });
  };
  for_each_operation(lose_host, [](ModelJob& job, std::uint32_t rank) {
    expect_success(job);
    EXPECT_EQ(job.written_step_counts[rank == 0 ? 1 : 0], kModelStepCount);
    EXPECT_LE(job.repair_count, GetParam() == Storage::kLocal ? 1 : 0);
  });
}

TEST_P(StorageFaults, RemovedOrTruncatedPartsAreWrittenAgain) {
  for (const bool is_truncated : {false, true}) {
    bool is_committed = false;
    const auto damage_part = [&](ModelJob& job, std::uint32_t rank) {
      ModelDisk& disk = *job.config.disks[job.config.hosts[rank]];
      const std::string path = fmt::format("{}/part-{:05}", kModelDirectory, rank);
      is_committed = job.has_committed;
      is_truncated ? disk.edit_file(path, [](auto& bytes) { bytes.resize(bytes.size() / 2); }) : disk.remove_file(path);
    };
    const auto check_job = [&](ModelJob& job, std::uint32_t) {
      const Status status = job.run();
      ASSERT_TRUE(status.ok()) << status.message();
      if (!is_committed || job.config.copy_count > 1) expect_complete_output(job.config);
      if (!is_committed) return expect_committed_output(job.config);
      // In the job's last commit, the damage can follow the last look at that file.
      job.config.resume = true;
      ModelJob resumed(job.config);
      expect_success(resumed);
    };
    for_each_operation(damage_part, check_job);
    // A slow job has more operations before its commit, so no fixed index is certain to follow it.
    for (std::uint32_t rank = 0; rank < make_config().hosts.size(); ++rank) {
      SCOPED_TRACE(fmt::format("the first operation of rank {} after the commit", rank));
      ModelJob job(make_config());
      std::atomic<bool> has_fault = false;
      for (std::uint64_t index = 0; index < 10'000; ++index) {
        job.inject_fault(rank, index, [&] {
          if (job.has_committed && !has_fault.exchange(true)) damage_part(job, rank);
          return 0;
        });
      }
      check_job(job, rank);
      EXPECT_TRUE(has_fault);
    }
  }
}

TEST_P(StorageFaults, OfTwoDifferentJobsExactlyOneSucceeds) {
  Status other_status;
  const auto run_other_job = [&](ModelJob& job, std::uint32_t) {
    other_status = ModelJob({.disks = job.config.disks, .resume = true, .seed = 2}).run();
  };
  for_each_operation(run_other_job, [&](ModelJob& job, std::uint32_t) {
    other_status = {StatusCode::kUnavailable, "the job did not run"};
    job.config.resume = true;
    const Status status = job.run();
    // On local disks each job can claim one of the directories, and then both fail.
    EXPECT_TRUE(status.ok() != other_status.ok() || (!is_shared() && !status.ok()));
    EXPECT_THAT(status.message(), HasSubstr(status.ok() ? "" : "its seed is 2, not 1"));
    if (status.ok() || other_status.ok())
      expect_complete_output({.disks = job.config.disks, .seed = status.ok() ? 1U : 2U});
  });
}

TEST_P(StorageFaults, TwoJobsThatResumeOneRunBothSucceed) {
  const auto run_other_job = [](ModelJob& job, std::uint32_t) {
    ModelJob other_job(job.config);
    expect_success(other_job);
  };
  for_each_operation(run_other_job, [](ModelJob& job, std::uint32_t) {
    job.config.resume = true;
    expect_success(job);
  });
}

// Later faults hit recoveries and repairs, and replaced processes continue while their successors write.
TEST_P(StorageFaults, SequencesOfFaultsLeaveTheCompleteOutput) {
  for (int trial = 0; trial < 200 && !HasFailure(); ++trial) {
    SCOPED_TRACE(trial);
    std::mt19937_64 disk_random(trial);
    ModelJob job(make_config());
    const auto replace_disk = [&](int host, const std::shared_ptr<ModelDisk>& disk) {
      job.kill_host(host, [&, host, disk] {
        if (!is_shared())
          job.config.disks[host] = (disk ? disk : job.config.disks[host])->copy_after_power_loss(&disk_random);
      });
    };
    for (int index = 0; index < 8; ++index) {
      const auto rank = static_cast<std::uint32_t>(random() % 3);
      const int host = job.config.hosts[rank];
      job.inject_fault(rank, random() % 150, [&, rank, host, first_disk = job.config.disks[host], kind = random() % 6] {
        if (kind == 0) job.kill_rank(rank);
        if (kind == 1) job.stop_rank(rank);
        if (kind == 2) job.continue_stopped_processes();
        if (kind == 3) replace_disk(host, nullptr);                        // The host loses power,
        if (kind == 4) replace_disk(host, std::make_shared<ModelDisk>());  // or returns with an empty disk,
        if (kind == 5) replace_disk(host, first_disk);                     // or with an old one.
        return 0;
      });
    }
    expect_success(job);
  }
}

enum class SecondFault : std::uint8_t { kKilledRank, kStoppedRank, kLostDisk, kPowerLoss };

// With one copy the job recomputes the lost output, and with two it copies it.
class RestorationFaults : public testing::TestWithParam<std::tuple<SecondFault, int>> {
 protected:
  static SecondFault get_fault() { return std::get<SecondFault>(GetParam()); }

  static void cause_fault(ModelJob& job, std::uint32_t rank) {
    const int host = job.config.hosts[rank];
    if (get_fault() == SecondFault::kKilledRank) job.kill_rank(rank);
    if (get_fault() == SecondFault::kStoppedRank) job.stop_rank(rank);
    if (get_fault() == SecondFault::kLostDisk)
      job.kill_host(host, [&job, host] { job.config.disks[host] = std::make_shared<ModelDisk>(); });
    if (get_fault() == SecondFault::kPowerLoss) job.kill_job();
  }
};

TEST_P(RestorationFaults, AFaultAtAnyOperationOfAJobThatHasLostADiskLeavesTheCompleteOutput) {
  std::mt19937_64 random(1);
  const int copy_count = std::get<int>(GetParam());
  ModelJob first_job({.disks = {std::make_shared<ModelDisk>(), std::make_shared<ModelDisk>()},
                      .resume = true,
                      .copy_count = copy_count});
  std::uint64_t operation_count = 0;
  first_job.stop_step = 10;
  ASSERT_TRUE(first_job.run().ok());
  for (std::uint32_t rank = 0; rank < first_job.config.hosts.size(); ++rank) {
    for (std::uint64_t index = 0; !HasFailure(); ++index) {
      SCOPED_TRACE(fmt::format("operation {} of rank {}", index, rank));
      ModelJob job(lose_power(first_job.config));
      job.config.disks[1] = std::make_shared<ModelDisk>();
      job.inject_fault(rank, index, [&] {
        cause_fault(job, rank);
        return 0;
      });
      if (get_fault() != SecondFault::kPowerLoss) {
        expect_success(job);
      } else if (!job.run().ok()) {
        ModelJob resumed(lose_power(job.config, &random));
        expect_success(resumed);
      }
      if (job.get_fault_count() > 0) continue;
      EXPECT_GT(index, 5);
      EXPECT_EQ(job.repair_count, copy_count == 1 ? 1 : 0) << "only output without a copy is recomputed";
      operation_count += index;
      break;
    }
  }
  EXPECT_GT(operation_count, kMinOperationCount);
}

INSTANTIATE_TEST_SUITE_P(Kinds, RestorationFaults,
                         testing::Combine(testing::Values(SecondFault::kKilledRank, SecondFault::kStoppedRank,
                                                          SecondFault::kLostDisk, SecondFault::kPowerLoss),
                                          testing::Values(1, 2)));

constexpr std::array kStorageNames{"Shared", "Local", "Replicated"};

INSTANTIATE_TEST_SUITE_P(Disks, StorageFaults, testing::Values(Storage::kShared, Storage::kLocal, Storage::kReplicated),
                         [](const auto& parameter) { return kStorageNames.at(parameter.index); });

}  // namespace
}  // namespace rankscan::test
