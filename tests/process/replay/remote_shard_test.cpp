// Launchers that each have their own directory of shards read from one another what they lack.
#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <memory>

#include "base/rank_placement.hpp"
#include "launcher/job_output.hpp"
#include "rankscan/data_set.hpp"
#include "replay/replay_job.hpp"
#include "transport/address.hpp"
#include "transport/secure_stream.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr int kStepCount = 6000;

class RemoteShards : public testing::Test {
 protected:
  void convert_input(int host_count, int rank_count, const std::string& options = "") {
    host_count_ = host_count;
    rank_count_ = rank_count;
    convert_on_hosts(fmt::format("{} -n {} {}", events_, rank_count, options), host_count, get_path("shards"));
  }

  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const { return directory_.get_path() / name; }
  [[nodiscard]] std::filesystem::path get_share(int host) const {
    return get_path(fmt::format("shards/host-{}", host));
  }
  // The largest file of the share.
  [[nodiscard]] std::filesystem::path get_cell_file(int host) const {
    const std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(get_share(host)), {});
    return std::ranges::max(paths, {}, [](const std::filesystem::path& path) { return file_size(path); });
  }
  [[nodiscard]] int count_local_partitions(int host) const {
    if (!DataSet::is_committed(get_share(host))) return 0;
    const DataSet shards = DataSet::open_local(get_share(host));
    int count = 0;
    for (int partition = 0; partition < rank_count_; ++partition) count += shards.is_local(partition) ? 1 : 0;
    return count;
  }

  void start_host(int host, const std::string& options = "") {
    const std::string role = host < host_count_ ? fmt::format("--node-rank {}", host) : "--spare";
    hosts_[host] = std::make_unique<Subprocess>(
        make_rankscan_command(fmt::format("replay -n {} --nodes {} {} --rendezvous {} --fee-bps 2.5 --json --window 1 "
                                          "--checkpoint-interval 20ms {}",
                                          rank_count_, host_count_, role, make_rendezvous(), options),
                              {"--trades", get_share(host), "--key-file", key_file_, "--output", get_path("output"),
                               "--state-directory", get_path("state")}));
  }

  void start_hosts(const std::string& options = "") {
    for (int host = 0; host < host_count_; ++host) start_host(host, options);
  }

  void kill_hosts(const std::vector<int>& hosts) {
    wait_for_next_checkpoint(get_path("output"));
    for (const int host : hosts) signal_process_tree(*hosts_.at(host), SIGSTOP);
    for (const int host : hosts) kill_process_tree(*hosts_.at(host));
    for (const int host : hosts) hosts_.extract(host).mapped()->wait();
  }

  void wait_for_message(int host, const std::string& text) const {
    ASSERT_TRUE(wait_until([&] { return hosts_.at(host)->read_standard_error().find(text) != std::string::npos; }))
        << hosts_.at(host)->read_standard_error();
  }

  // Returns the standard error of all hosts.
  std::string expect_success() {
    const nlohmann::json expected = run_replay(fmt::format("-n 1 {}", events_), {"--output", get_path("expected")});
    std::string errors;
    for (const auto& [host, process] : hosts_) {
      const ProcessResult result = process->wait();
      errors += result.standard_error;
      EXPECT_EQ(result.exit_status, 0) << result;
      // A host that ends as a spare prints no result.
      if (!result.standard_output.empty()) result_ = parse_replay_result(result);
    }
    EXPECT_EQ(result_["digest"], expected["digest"]);
    EXPECT_EQ(describe_records(get_path("output")), describe_records(get_path("expected")));
    EXPECT_THAT(errors, Not(HasSubstr("hung")));
    return errors;
  }

  // The job then saves further steps without that host's disk.
  void expect_drain(int host) {
    wait_for_next_checkpoint(get_path("output"));
    ::kill(hosts_.at(host)->get_pid(), SIGTERM);
    const ProcessResult result = hosts_.extract(host).mapped()->wait();
    EXPECT_EQ(result.exit_status, 128 + SIGTERM) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("has drained"));
    remove_all(get_share(host));
    for (int count = 0; count < 3; ++count) ASSERT_NO_FATAL_FAILURE(wait_for_next_checkpoint(get_path("output")));
    std::vector<std::filesystem::path> shares;
    shares.reserve(hosts_.size());
    for (const auto& [other_host, process] : hosts_) shares.push_back(get_share(other_host));
    const DataSet shards = DataSet::open_local(shares);
    DataSetReader reader = shards.make_reader();
    for (std::uint64_t partition = 0; partition < shards.get_partition_count(); ++partition) {
      for (std::uint64_t step = 0; step < shards.get_step_count(); ++step)
        ASSERT_NO_THROW(reader.read(step, partition));
    }
  }

  // The first `complete_count` of three hosts get all shards, and the others an empty directory.
  void copy_all_shards(int complete_count, int step_count = 600'000) {
    host_count_ = rank_count_ = 3;
    const std::string arguments = fmt::format("convert --generate 600000 --steps {} -n 3", step_count);
    ASSERT_EQ(run_rankscan(arguments, {get_path("all")}).exit_status, 0);
    for (int host = 0; host < host_count_; ++host) {
      create_directories(get_share(host));
      if (host < complete_count) copy(get_path("all"), get_share(host));
    }
  }

  void start_with_shards_on_spare(int rank_count, int step_count) {
    copy_all_shards(0, step_count);
    rank_count_ = rank_count;
    copy(get_path("all"), get_share(3));
    for (const auto& entry : std::filesystem::directory_iterator(get_path("all"))) {
      if (entry.path().extension() == ".commit") copy(entry.path(), get_share(0));
    }
    // A job does not wait for its spares, so this one joins host 0 first. Only a warning after 5 s shows that it has.
    for (const int host : {0, 3}) start_host(host, "--recover-timeout 10s");
    wait_for_message(3, "still missing: hosts 1-2");
    for (const int host : {1, 2}) start_host(host, "--recover-timeout 10s");
  }

  void expect_failure(const std::string& message) {
    for (const auto& [host, process] : hosts_) {
      const ProcessResult result = process->wait();
      EXPECT_EQ(result.exit_status, 1) << result;
      EXPECT_THAT(result.standard_error, HasSubstr(message));
    }
  }

  // Each shard has several chunks, so reads continue throughout the job.
  std::string events_ = fmt::format("--generate 600000 --steps {}", kStepCount);
  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
  int host_count_ = 0;
  int rank_count_ = 0;
  std::map<int, std::unique_ptr<Subprocess>> hosts_;
  nlohmann::json result_;
};

TEST_F(RemoteShards, TheJobFinishesWithoutHostZeroAndItsBackup) {
  convert_input(5, 7);
  start_hosts(make_link_delay_option(kStepCount));
  kill_hosts({0, get_default_backup_host(7, 5, 0)});
  expect_success();
}

TEST_F(RemoteShards, TheJobFinishesWithoutThreeConsecutiveHosts) {
  events_ = "--generate 600000 --steps 1500";
  convert_input(7, 21);
  start_hosts(make_link_delay_option(1500));
  kill_hosts({3, 4, 5});
  expect_success();
}

TEST_F(RemoteShards, TheOnlyHostWithAllShardsDrainsOnceOthersHaveThem) {
  copy_all_shards(1);
  start_hosts();
  expect_drain(0);
}

TEST_F(RemoteShards, ADrainDoesNotRelyOnATruncatedCopy) {
  copy_all_shards(2);
  resize_file(get_cell_file(1), file_size(get_cell_file(1)) / 2);
  start_hosts();
  expect_drain(0);
}

TEST_F(RemoteShards, ADrainDoesNotRelyOnCopiesThatHaveBecomeUnreadable) {
  copy_all_shards(2);
  start_hosts();
  wait_for_next_checkpoint(get_path("output"));
  rename(get_share(1), get_path("unmounted"));
  create_directory(get_share(1));
  expect_drain(0);
}

TEST_F(RemoteShards, ADrainStopsTheJobIfNoOtherHostCanStoreTheOnlyCopies) {
  copy_all_shards(1, kStepCount);
  start_hosts("--recover-timeout 10s " + make_link_delay_option(kStepCount));
  ASSERT_NO_FATAL_FAILURE(wait_for_next_checkpoint(get_path("output")));
  // A regular file at the directory's path fails all writes, also for root. The hosts may be storing copies there.
  for (const int host : {1, 2}) {
    const std::filesystem::path file_path = get_path(fmt::format("exchanged-{}", host));
    ASSERT_TRUE(std::ofstream(file_path).is_open());
    ASSERT_EQ(::renameat2(AT_FDCWD, file_path.c_str(), AT_FDCWD, get_share(host).c_str(), RENAME_EXCHANGE), 0);
  }
  ::kill(hosts_.at(0)->get_pid(), SIGTERM);
  for (const auto& [host, process] : hosts_) {
    const ProcessResult result = process->wait();
    EXPECT_EQ(result.exit_status, host == 0 ? 1 : 128 + SIGTERM) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("only draining hosts have some partitions"));
    EXPECT_THAT(result.standard_error, Not(HasSubstr("has drained")));
  }
  for (const int host : {1, 2}) {
    remove(get_share(host));
    create_directory(get_share(host));
  }
  start_hosts("--resume");
  expect_success();
}

TEST_F(RemoteShards, ASpareWithTheOnlyCopiesSuppliesThemAndDrainsOnceOthersHaveThem) {
  start_with_shards_on_spare(6, 600'000);
  expect_drain(3);
}

using KnownIssueRemoteShards = RemoteShards;

// A host supplies input only through a rank, and no host gives up its last one.
TEST_F(KnownIssueRemoteShards, ASpareSuppliesTheOnlyCopiesToHostsWithOneRankEach) {
  start_with_shards_on_spare(3, 600);
  const ProcessResult result = hosts_.at(0)->wait();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, "no reachable host has all of partition 0");
}

TEST_F(RemoteShards, ASpareNeedsOnlyAnEmptyDirectory) {
  convert_input(3, 6, "--copies 2");
  create_directory(get_share(3));
  const std::string options = "--takeover-after never " + make_link_delay_option(kStepCount);
  start_host(3, options);
  start_hosts(options);
  kill_hosts({1});
  expect_success();
}

TEST_F(RemoteShards, TheJobFinishesAfterEveryHostWasReplacedByOneWithAnEmptyDirectory) {
  convert_input(3, 3, "--copies 2");
  ASSERT_EQ(::mkfifo(get_path("fifo").c_str(), S_IRUSR | S_IWUSR), 0);  // It keeps the job running.
  const std::string options = "--verify --closing " + get_path("fifo").string();
  start_hosts(options);
  wait_for_next_checkpoint(get_path("output"));
  for (const int host : {2, 1, 0}) {
    kill_process_tree(*hosts_.at(host));
    hosts_.extract(host).mapped()->wait();
    remove_all(get_share(host));
    create_directory(get_share(host));
    start_host(host, options);
    ASSERT_TRUE(wait_until([&] {
      return count_local_partitions(0) + count_local_partitions(1) + count_local_partitions(2) >= 6;
    })) << hosts_.at(host)->read_standard_error();
  }
  const FileDescriptor reader(::open(get_path("fifo").c_str(), O_RDONLY | O_NONBLOCK));
  expect_success();
}

TEST_F(RemoteShards, SurvivorsReplaceTheCopiesOfALostHost) {
  events_ = "--generate 600000 --steps 600000";
  convert_input(3, 3, "--copies 2");
  start_hosts();
  kill_hosts({2});
  for (const int host : {0, 1}) EXPECT_TRUE(wait_until([&] { return count_local_partitions(host) == 3; })) << host;
}

TEST_F(RemoteShards, HostsMayHaveTheSharesOfOtherNodeRanks) {
  convert_input(3, 6, "--copies 1");
  std::filesystem::rename(get_share(0), get_share(3));
  for (const int host : {0, 1, 2}) std::filesystem::rename(get_share(host + 1), get_share(host));
  rank_count_ = 4;
  start_hosts();
  expect_success();
}

TEST_F(RemoteShards, TheJobWaitsForTheLastCopyToReturn) {
  convert_input(3, 6, "--copies 1");
  start_hosts(make_link_delay_option(kStepCount));
  kill_hosts({2});
  wait_for_message(0, "no reachable host has");
  start_host(2, make_link_delay_option(kStepCount));
  expect_success();
}

TEST_F(RemoteShards, TheJobFindsTheOnlyCopyOnAHostThatArrivesAfterTheStart) {
  convert_input(3, 3, "--copies 1");
  for (const int host : {0, 1}) start_host(host, "--start-timeout 1s");
  wait_for_message(0, "partition 2");
  start_host(2, "--start-timeout 1s");
  expect_success();
}

TEST_F(RemoteShards, TheJobFailsAfterTheRecoverTimeoutWithoutACopy) {
  convert_input(3, 3, "--copies 1");
  start_hosts("--recover-timeout 6s " + make_link_delay_option(kStepCount));
  kill_hosts({2});
  expect_failure("after waiting 6s (--recover-timeout), no reachable host has an intact copy of partition 2");
}

TEST_F(RemoteShards, AStopRequestEndsTheWaitForACopy) {
  convert_input(3, 3, "--copies 1");
  start_hosts(make_link_delay_option(kStepCount));
  kill_hosts({2});
  wait_for_message(0, "no reachable host has");
  ASSERT_EQ(run_rankscan("stop --rendezvous " + make_rendezvous(), {"--key-file", key_file_}).exit_status, 0);
  for (const auto& [host, process] : hosts_) {
    const ProcessResult result = process->wait();
    EXPECT_EQ(result.exit_status, 143) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("stopped the replay"));
  }
}

TEST_F(RemoteShards, DamagedCopiesGiveAVerifiedResultWithoutARecovery) {
  copy_all_shards(2, 6000);
  // The file has two chunks of three pieces. Each host loses a piece of the partition that it runs.
  const auto piece_bytes = static_cast<std::streamoff>(file_size(get_cell_file(0)) / 6);
  for (const int host : {0, 1}) corrupt_file(get_cell_file(host), host * piece_bytes + piece_bytes / 2);
  start_hosts("--timeout 30s --verify");
  const std::string log = expect_success();
  for (const int host : {0, 1}) EXPECT_THAT(log, HasSubstr(get_cell_file(host).string() + " is damaged"));
  EXPECT_EQ(result_["recovery_count"], 0);
  EXPECT_EQ(result_["verified"], true);
}

TEST_F(RemoteShards, RanksRestartOnHostsThatHaveLostTheirDirectory) {
  convert_input(3, 3);
  start_hosts(make_link_delay_option(kStepCount));
  wait_for_next_checkpoint(get_path("output"));
  signal_rank(*hosts_.at(1), 1, SIGSTOP);  // It keeps the job from finishing before the fault.
  for (const int host : {1, 2}) remove_all(get_share(host));
  for (const int host : {1, 2}) signal_rank(*hosts_.at(host), host, SIGKILL);
  expect_success();
}

TEST_F(RemoteShards, ARankRestartsOnAHostWhoseCommitRecordIsTruncated) {
  convert_input(3, 3);
  start_hosts(make_link_delay_option(kStepCount));
  wait_for_next_checkpoint(get_path("output"));
  signal_rank(*hosts_.at(2), 2, SIGSTOP);  // It keeps the job from finishing before the fault.
  for (const auto& entry : std::filesystem::directory_iterator(get_share(2))) {
    if (entry.path().extension() == ".commit") resize_file(entry.path(), 10);
  }
  signal_rank(*hosts_.at(2), 2, SIGKILL);
  expect_success();
}

TEST_F(RemoteShards, HostsWithOneCopyOfEachShardVerifyTogether) {
  convert_input(3, 6, "--copies 1");
  for (const int host : {0, 1, 2}) start_host(host, host == 1 ? "--verify" : "");
  EXPECT_THAT(expect_success(), Not(HasSubstr("warning")));
  EXPECT_TRUE(result_["stage_seconds"].contains("verify"));
  for (const int host : {0, 1, 2}) EXPECT_EQ(count_local_partitions(host), 2);
}

// The resume runs no step with output, but its verification needs all shards.
TEST_F(RemoteShards, VerificationWaitsForTheOnlyHostWithAShard) {
  convert_input(3, 3, "--copies 1");
  start_hosts();
  for (const auto& [host, process] : hosts_) ASSERT_EQ(process->wait().exit_status, 0);
  for (const int host : {0, 1}) start_host(host, "--resume --verify --start-timeout 1s");
  ASSERT_NO_FATAL_FAILURE(wait_for_message(0, "partition 2"));
  start_host(2, "--resume --verify --start-timeout 1s");
  expect_success();
  EXPECT_EQ(result_["verified"], true);
}

TEST_F(RemoteShards, VerificationFailsAtTheRecoverTimeoutWithoutAShard) {
  events_ = "--generate 600000 --steps 20";
  convert_input(3, 3, "--copies 1");
  start_hosts();
  for (const auto& [host, process] : hosts_) ASSERT_EQ(process->wait().exit_status, 0);
  hosts_.clear();
  for (const int host : {0, 1}) start_host(host, "--resume --verify --start-timeout 1s --recover-timeout 10s");
  expect_failure("10s (--recover-timeout), no reachable host has");
}

TEST_F(RemoteShards, SharesOfGeneratedEventsWithOtherBookCountsAreNotCombined) {
  const std::string opening_path = get_path("opening.csv");
  run_replay("-n 1 --generate 100 --books 10", {"--closing", opening_path});
  convert_input(2, 2, "--books 4");
  std::filesystem::remove_all(get_share(1));
  ASSERT_EQ(run_rankscan("convert -n 2 --books 8 " + events_, {get_share(1)}).exit_status, 0);
  start_hosts("--opening " + opening_path);
  const ProcessResult result = hosts_.at(1)->wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("--books"));
}

TEST_F(RemoteShards, TheJobFailsWithoutWaitingIfEveryCopyIsDamaged) {
  copy_all_shards(3, 6000);
  for (const int host : {0, 1, 2}) corrupt_file(get_cell_file(host), 1'000'000);
  start_hosts("--recover-timeout none");
  expect_failure("is damaged");
}

TEST_F(RemoteShards, ATakenTcpPortIsOnlyAWarning) {
  convert_input(2, 2);
  const FileDescriptor listener = transport::listen_for_streams(transport::resolve_host_and_port(make_rendezvous()));
  start_hosts();
  expect_success();
}

// Release 0.3 has written these shares. Each shard is on two of three hosts.
class LegacyShares : public RemoteShards {
 protected:
  LegacyShares() {
    const std::filesystem::path stored = RANKSCAN_SOURCE_DIRECTORY "/tests/process/replay/stored/0.3.0";
    copy(stored / "shares-7", get_path("shards"), std::filesystem::copy_options::recursive);
    events_ = "--steps 70 --fee-bps 2.5 --trades " + (stored / "trades-7.bin").string();
    host_count_ = rank_count_ = 3;
  }

  // The two hosts that have the shard.
  [[nodiscard]] std::vector<std::filesystem::path> list_copies(const std::string& name) const {
    std::vector<std::filesystem::path> paths;
    for (int host = 0; host < host_count_; ++host) {
      if (exists(get_share(host) / name)) paths.push_back(get_share(host) / name);
    }
    return paths;
  }
};

TEST_F(LegacyShares, AreReplayedAndVerifiedAndStayUnchanged) {
  const auto hashes = hash_files(get_share(1));
  start_hosts("--verify");
  expect_success();
  EXPECT_EQ(result_["step_count"], 70);
  EXPECT_EQ(hash_files(get_share(1)), hashes);
  EXPECT_FALSE(exists(get_path("output/imported.tmp")));
}

TEST_F(LegacyShares, AreReplayedWithOtherRanksAndSteps) {
  rank_count_ = 5;
  events_.replace(0, events_.find(" --fee-bps"), "--steps 9");
  start_hosts("--steps 9");
  expect_success();
  EXPECT_EQ(result_["step_count"], 9);
}

TEST_F(LegacyShares, AHostNeedsOnlyTheManifest) {
  for (const char* name : {"shard-00000", "shard-00001", "shard-00002"}) remove(get_share(0) / name);
  start_hosts();
  expect_success();
}

TEST_F(LegacyShares, TheJobFinishesWithoutHostOne) {
  for (const int host : {0, 2}) start_host(host, "--start-timeout 1s");
  expect_success();
}

TEST_F(LegacyShares, ADamagedCopyIsSkipped) {
  corrupt_file(list_copies("shard-00002").front(), 4200);
  start_hosts();
  EXPECT_THAT(expect_success(), HasSubstr("shard-00002 is corrupt"));
}

TEST_F(LegacyShares, TheJobNamesAShardWithoutAnIntactCopy) {
  for (const std::filesystem::path& path : list_copies("shard-00002")) corrupt_file(path, 4200);
  start_hosts("--recover-timeout none");
  expect_failure("an intact copy of steps 0 to 69 of shard-00002");
}

}  // namespace
}  // namespace rankscan::test
