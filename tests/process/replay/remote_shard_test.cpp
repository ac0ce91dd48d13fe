// Launchers that each have their own directory of shards read from one another what they lack.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <memory>

#include "base/copy_placement.hpp"
#include "launcher/job_output.hpp"
#include "rankscan/status.hpp"
#include "replay/migration/legacy_shards.hpp"
#include "replay/replay_job.hpp"
#include "transport/address.hpp"
#include "transport/secure_stream.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::Not;

class RemoteShards : public testing::Test {
 protected:
  void convert_input(int host_count, int rank_count, const std::string& options = "") {
    host_count_ = host_count;
    rank_count_ = rank_count;
    const ProcessResult result = run_rankscan(
        fmt::format("convert {} -n {} --nodes {} {}", events_, rank_count, host_count, options), {get_path("shards")});
    ASSERT_EQ(result.exit_status, 0) << result;
  }

  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const { return directory_.get_path() / name; }
  [[nodiscard]] std::filesystem::path get_share(int host) const {
    return get_path(fmt::format("shards/host-{}", host));
  }
  [[nodiscard]] std::filesystem::path get_shard(int host, int shard) const {
    return replay::get_shard_path(get_share(host), shard);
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
    for (const int host : hosts) ::kill(hosts_.at(host)->get_pid(), SIGKILL);
    for (const int host : hosts) hosts_.extract(host).mapped()->wait();
  }

  [[nodiscard]] pid_t find_server(int host) const {
    for (const pid_t process : find_descendants(hosts_.at(host)->get_pid())) {
      std::string name;
      if (std::ifstream(fmt::format("/proc/{}/comm", process)) >> name && name == "rankscan-server") return process;
    }
    return 0;
  }

  pid_t signal_server(int host, int signal) const {
    pid_t server = 0;
    if (wait_until([&] { return (server = find_server(host)) != 0; })) ::kill(server, signal);
    EXPECT_NE(server, 0);
    return server;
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

  void expect_stop_after_drain(int draining_host, int spare_count = 0, const std::vector<int>& lost_hosts = {}) {
    // A job does not wait for its spares, so they join host 0 first. Only a warning after 5 s shows that they have.
    const std::string early_options = spare_count > 0 ? "--recover-timeout 20s" : "--recover-timeout 10s";
    start_host(0, early_options);
    for (int spare = host_count_; spare < host_count_ + spare_count; ++spare) {
      start_host(spare, early_options);
      wait_for_message(spare, "still missing: hosts 1-2");
    }
    for (int host = 1; host < host_count_; ++host) start_host(host, "--recover-timeout 10s");
    kill_hosts(lost_hosts);  // After the next checkpoint.
    ::kill(hosts_.at(draining_host)->get_pid(), SIGTERM);
    for (const auto& [host, process] : hosts_) {
      const ProcessResult result = process->wait();
      EXPECT_EQ(result.exit_status, 128 + SIGTERM) << result;
    }
  }

  // The first `complete_count` of three hosts get all shards, and the others only the manifest.
  void copy_all_shards(int complete_count, int step_count = 600'000) {
    host_count_ = rank_count_ = 3;
    const std::string arguments = fmt::format("convert --generate 600000 --steps {} -n 3", step_count);
    ASSERT_EQ(run_rankscan(arguments, {get_path("all")}).exit_status, 0);
    for (int host = 0; host < host_count_; ++host) {
      create_directories(get_share(host));
      copy(get_path(host < complete_count ? "all" : "all/manifest"), get_share(host));
    }
  }

  // Host 0 has --verify and all shards. The FIFO keeps the job running after its last step.
  void kill_verifying_host(const std::string& options, bool has_shares = false) {
    events_ = "--generate 600000 --steps 20";
    if (has_shares) {
      convert_input(3, 3, "--copies 2");
      remove_all(get_share(0));
      ASSERT_EQ(run_rankscan(fmt::format("convert {} -n 3", events_), {get_share(0)}).exit_status, 0);
    } else {
      copy_all_shards(1, 20);
    }
    ASSERT_EQ(::mkfifo(get_path("fifo").c_str(), S_IRUSR | S_IWUSR), 0);
    start_host(0, fmt::format("{} --verify --closing {}", options, get_path("closing.csv").string()));
    start_host(1, fmt::format("{} --closing {}", options, get_path("fifo").string()));
    start_host(2, options);
    ASSERT_TRUE(wait_until([&] { return exists(get_path("closing.csv")); }));
    ::kill(hosts_.at(0)->get_pid(), SIGKILL);
    hosts_.extract(0).mapped()->wait();
    wait_for_message(2, "this host verifies the result");
  }

  void expect_failure(const std::string& message) {
    for (const auto& [host, process] : hosts_) {
      const ProcessResult result = process->wait();
      EXPECT_EQ(result.exit_status, 1) << result;
      EXPECT_THAT(result.standard_error, HasSubstr(message));
    }
  }

  // Each shard has several chunks, so reads continue throughout the job.
  std::string events_ = "--generate 600000 --steps 6000";
  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
  int host_count_ = 0;
  int rank_count_ = 0;
  std::map<int, std::unique_ptr<Subprocess>> hosts_;
  nlohmann::json result_;
};

TEST_F(RemoteShards, TheJobFinishesWithoutHostZeroAndItsBackup) {
  convert_input(5, 7);
  start_hosts();
  kill_hosts({0, get_default_backup_host(7, 5, 0)});
  expect_success();
}

TEST_F(RemoteShards, ADrainStopsTheJobIfTheOtherCopyOfAShardIsUnusable) {
  events_ = "--generate 600000 --steps 600000";
  convert_input(3, 3, "--copies 2");
  const std::filesystem::path path = get_shard(get_default_backup_host(3, 3, 1), 1);
  ASSERT_TRUE(std::filesystem::remove(path));
  std::ofstream(path) << "An existing file is not replaced.";
  start_hosts("--recover-timeout 10s");
  wait_for_next_checkpoint(get_path("output"));
  ::kill(hosts_.at(1)->get_pid(), SIGTERM);
  for (const auto& [host, process] : hosts_) {
    const ProcessResult result = process->wait();
    EXPECT_EQ(result.exit_status, 128 + SIGTERM) << result;
  }
}

TEST_F(RemoteShards, ADrainStopsTheJobIfTheOtherCopyIsInTheShareOfAnAbsentNodeRank) {
  events_ = "--generate 600000 --steps 600000";
  convert_input(4, 8, "--copies 2");
  host_count_ = 3;
  expect_stop_after_drain(1);
}

TEST_F(RemoteShards, ADrainOfTheOnlyHostWithAllShardsStopsTheJob) {
  copy_all_shards(1);
  expect_stop_after_drain(0);
}

TEST_F(RemoteShards, OneOfTwoHostsWithAllShardsDrains) {
  copy_all_shards(2);
  start_hosts();
  wait_for_next_checkpoint(get_path("output"));
  ::kill(hosts_.at(0)->get_pid(), SIGTERM);
  wait_for_message(0, "has drained");
}

TEST_F(RemoteShards, ADrainStopsTheJobIfTheOtherCompleteDirectoryHasATruncatedShard) {
  copy_all_shards(2);
  resize_file(get_shard(1, 2), 0);
  expect_stop_after_drain(0);
}

TEST_F(RemoteShards, ADrainStopsTheJobIfTheOtherCopiesHaveBecomeUnreadable) {
  copy_all_shards(2, 16'000'000);
  start_hosts("--recover-timeout 10s");
  wait_for_next_checkpoint(get_path("output"));
  rename(get_share(1), get_path("unmounted"));
  wait_for_message(1, "a drain will not rely on this host's input");
  ::kill(hosts_.at(0)->get_pid(), SIGTERM);
  for (const auto& [host, process] : hosts_) {
    const ProcessResult result = process->wait();
    EXPECT_EQ(result.exit_status, 128 + SIGTERM) << result;
  }
}

TEST_F(RemoteShards, AHostDrainsOnceTheOtherCopiesAreReadableAgain) {
  copy_all_shards(2, 16'000'000);
  start_hosts();
  wait_for_next_checkpoint(get_path("output"));
  rename(get_share(1), get_path("unmounted"));
  wait_for_message(1, "a drain will not rely on this host's input");
  rename(get_path("unmounted"), get_share(1));
  wait_for_message(1, "can read its input again");
  ::kill(hosts_.at(0)->get_pid(), SIGTERM);
  wait_for_message(0, "has drained");
}

TEST_F(RemoteShards, ADrainOfASpareWithTheOnlyCopiesStopsTheJob) {
  copy_all_shards(0);
  copy(get_path("all"), get_share(3));
  expect_stop_after_drain(3, 1);
}

TEST_F(RemoteShards, ADrainingSpareWithTheOnlyCopiesStaysDuringATakeover) {
  copy_all_shards(0);
  copy(get_path("all"), get_share(3));
  expect_stop_after_drain(3, 1, {1});
}

TEST_F(RemoteShards, ADrainStopsTheJobIfTheOtherSharesHaveFewerCopies) {
  events_ = "--generate 600000 --steps 600000";
  convert_input(3, 3, "--copies 2");
  rename(get_path("shards"), get_path("two-copies"));
  convert_input(3, 3, "--copies 1");
  remove_all(get_share(2));
  rename(get_path("two-copies/host-2"), get_share(2));
  expect_stop_after_drain(2);
}

TEST_F(RemoteShards, TheJobFinishesWithoutThreeConsecutiveHosts) {
  events_ = "--generate 600000 --steps 1500";
  convert_input(7, 21);
  start_hosts();
  kill_hosts({3, 4, 5});
  expect_success();
}

TEST_F(RemoteShards, ASpareNeedsOnlyAManifest) {
  convert_input(3, 6, "--copies 2");
  std::filesystem::create_directory(get_share(3));
  std::filesystem::copy(get_share(0) / "manifest", get_share(3));
  start_host(3, "--takeover-after never");
  start_hosts("--takeover-after never");
  kill_hosts({1});
  expect_success();
}

TEST_F(RemoteShards, TheJobFinishesAfterEveryHostWasReplacedByOneWithOnlyAManifest) {
  convert_input(3, 3, "--copies 2");
  copy(get_share(0) / "manifest", get_path("manifest"));
  ASSERT_EQ(::mkfifo(get_path("fifo").c_str(), S_IRUSR | S_IWUSR), 0);  // It keeps the job running.
  const std::string options = "--closing " + get_path("fifo").string();
  start_hosts(options);
  wait_for_next_checkpoint(get_path("output"));
  for (const int host : {2, 1, 0}) {
    ::kill(hosts_.at(host)->get_pid(), SIGKILL);
    hosts_.extract(host).mapped()->wait();
    remove_all(get_share(host));
    create_directory(get_share(host));
    copy(get_path("manifest"), get_share(host));
    start_host(host, options);
    ASSERT_NO_FATAL_FAILURE(wait_for_message(host, ": 2 of 2"));
  }
  const FileDescriptor reader(::open(get_path("fifo").c_str(), O_RDONLY | O_NONBLOCK));
  expect_success();
}

TEST_F(RemoteShards, SurvivorsReplaceTheCopiesOfALostHost) {
  events_ = "--generate 600000 --steps 600000";
  convert_input(3, 3, "--copies 2");
  start_hosts();
  kill_hosts({2});
  for (const int host : {0, 1}) {
    for (const int shard : {0, 1, 2}) {
      ASSERT_TRUE(wait_until([&] { return exists(get_shard(host, shard)); })) << host << " " << shard;
    }
  }
}

TEST_F(RemoteShards, ADrainReliesOnAShareOnceItIsRestored) {
  events_ = "--generate 600000 --steps 600000";
  convert_input(3, 3, "--copies 2");
  ASSERT_TRUE(std::filesystem::remove(get_shard(get_default_backup_host(3, 3, 1), 1)));
  start_hosts();
  wait_for_message(get_default_backup_host(3, 3, 1), "can read its input again");
  wait_for_next_checkpoint(get_path("output"));
  ::kill(hosts_.at(1)->get_pid(), SIGTERM);
  wait_for_message(1, "has drained");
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
  start_hosts();
  kill_hosts({2});
  wait_for_message(0, "no reachable host has a copy of shard-00005, which was written to host 2");
  start_host(2);
  expect_success();
}

TEST_F(RemoteShards, AServerWithAnotherKeyAtALostHostsPortSuppliesNoEvents) {
  convert_input(3, 3, "--copies 1");
  start_hosts();
  kill_hosts({0});
  // The agent outlives its launcher for a moment, and another job exits if its rendezvous port is taken.
  ASSERT_TRUE(wait_until([] {
    try {
      return transport::bind_udp_socket(transport::resolve_host_and_port(make_rendezvous())).get() >= 0;
    } catch (const Error&) {
      return false;
    }
  }));
  {
    const TemporaryDirectory other_directory;
    // It waits for its second host, and serves the same shards meanwhile.
    Subprocess other_job(
        make_rankscan_command("replay -n 3 --nodes 2 --node-rank 0 --rendezvous " + make_rendezvous(),
                              {"--trades", get_path("shards"), "--key-file", create_key_file(other_directory),
                               "--state-directory", other_directory.get_path() / "state"}));
    wait_for_message(1, "the peer uses a different job key");
    ::kill(other_job.get_pid(), SIGKILL);
    other_job.wait();
  }
  start_host(0);
  expect_success();
}

TEST_F(RemoteShards, TheJobFindsTheOnlyCopyOnAHostThatArrivesAfterTheStart) {
  convert_input(3, 3, "--copies 1");
  for (const int host : {0, 1}) start_host(host, "--start-timeout 1s");
  wait_for_message(0, "shard-00002, which was written to host 2; host 2: it is not in the job");
  start_host(2, "--start-timeout 1s");
  expect_success();
}

TEST_F(RemoteShards, TheJobFailsAfterTheRecoverTimeoutWithoutACopy) {
  convert_input(3, 3, "--copies 1");
  start_hosts("--recover-timeout 6s");
  kill_hosts({2});
  expect_failure(
      "after 6s (--recover-timeout), no reachable host has a copy of shard-00002, which was written to host 2");
}

TEST_F(RemoteShards, AStopRequestEndsTheWaitForACopy) {
  convert_input(3, 3, "--copies 1");
  start_hosts();
  kill_hosts({2});
  wait_for_message(0, "no reachable host has a copy");
  ASSERT_EQ(run_rankscan("stop --rendezvous " + make_rendezvous(), {"--key-file", key_file_}).exit_status, 0);
  for (const auto& [host, process] : hosts_) {
    const ProcessResult result = process->wait();
    EXPECT_EQ(result.exit_status, 143) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("was stopped while no reachable host has a copy"));
  }
}

TEST_F(RemoteShards, CopiesThatAreDamagedAtDifferentEventsGiveTheResultWithoutARecovery) {
  convert_input(2, 2);
  for (const int host : {0, 1}) {
    // The shares are hard links.
    std::filesystem::remove(get_shard(host, 1));
    std::filesystem::copy(replay::get_shard_path(get_path("shards"), 1), get_shard(host, 1));
    corrupt_file(get_shard(host, 1), host == 1 ? 300'000 : 1'500'000);
  }
  std::filesystem::remove(get_shard(0, 0));
  start_hosts("--timeout 30s");
  const std::string errors = expect_success();
  EXPECT_THAT(errors, HasSubstr("host-0/shard-00000 is missing"));
  EXPECT_THAT(errors, HasSubstr("host-1/shard-00001 is corrupt"));
  EXPECT_EQ(result_["recovery_count"], 0);
}

TEST_F(RemoteShards, RanksRestartOnHostsThatHaveLostTheirDirectoryOrTheirManifest) {
  convert_input(3, 3);
  start_hosts();
  wait_for_next_checkpoint(get_path("output"));
  signal_rank(*hosts_.at(1), 1, SIGSTOP);  // It keeps the job from finishing before the fault.
  std::filesystem::remove_all(get_share(1));
  std::filesystem::resize_file(get_share(2) / "manifest", 10);
  for (const int host : {1, 2}) signal_rank(*hosts_.at(host), host, SIGKILL);
  expect_success();
}

TEST_F(RemoteShards, VerificationReadsAnotherCopyOfADamagedShard) {
  convert_input(2, 2);
  std::filesystem::remove(get_shard(0, 1));  // The shares are hard links.
  std::filesystem::copy(get_shard(1, 1), get_shard(0, 1));
  corrupt_file(get_shard(0, 1), 1'000'000);
  start_hosts("--verify");
  EXPECT_THAT(expect_success(), HasSubstr("host-0/shard-00001 is corrupt"));
  EXPECT_EQ(result_["verified"], true);
}

TEST_F(RemoteShards, VerificationWaitsForTheOnlyHostWithAShard) {
  ASSERT_NO_FATAL_FAILURE(kill_verifying_host(""));
  ASSERT_NO_FATAL_FAILURE(wait_for_message(2, "waiting up to 5min (--recover-timeout), because no reachable host"));
  start_host(0);
  const FileDescriptor reader(::open(get_path("fifo").c_str(), O_RDONLY | O_NONBLOCK));
  expect_success();
}

TEST_F(RemoteShards, VerificationDoesNotWarnAboutTheShardsOfOtherShares) {
  ASSERT_NO_FATAL_FAILURE(kill_verifying_host("", true));
  const FileDescriptor reader(::open(get_path("fifo").c_str(), O_RDONLY | O_NONBLOCK));
  EXPECT_THAT(expect_success(), Not(HasSubstr("looking for a copy")));
}

TEST_F(RemoteShards, VerificationFailsAtTheRecoverTimeoutWithoutAShard) {
  ASSERT_NO_FATAL_FAILURE(kill_verifying_host("--recover-timeout 10s"));
  EXPECT_EQ(hosts_.at(1)->wait().exit_status, 1);
  hosts_.erase(1);
  expect_failure("after 10s (--recover-timeout), no reachable host has a copy of shard-");
}

TEST_F(RemoteShards, SharesOfGeneratedEventsWithOtherBookCountsAreNotCombined) {
  const std::string opening_path = get_path("opening.csv");
  run_replay("-n 1 --generate 100 --books 10", {"--closing", opening_path});
  convert_input(2, 2, "--books 4");
  std::filesystem::remove_all(get_share(1));
  ASSERT_EQ(run_rankscan("convert -n 2 --nodes 2 --node-rank 1 --books 8 " + events_, {get_share(1)}).exit_status, 0);
  start_hosts("--opening " + opening_path);
  const ProcessResult result = hosts_.at(1)->wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("--books"));
}

TEST_F(RemoteShards, TheJobFailsWithoutWaitingIfEveryCopyIsDamaged) {
  convert_input(3, 3, "--copies 2");
  corrupt_file(get_shard(1, 1), 1'000'000);
  start_hosts("--recover-timeout none");
  expect_failure("no host has an intact copy of shard-00001, which was written to hosts 1-2");
}

class RemoteShardServerFault : public RemoteShards, public testing::WithParamInterface<int> {};

// Without a call timeout, only the reading rank itself can start the recovery in which the job waits.
TEST_P(RemoteShardServerFault, TheJobContinuesOnceTheOnlyServerDoes) {
  convert_input(2, 2);
  std::filesystem::remove(get_shard(0, 0));
  std::ofstream(get_shard(0, 0)) << "An existing file is not replaced.";
  start_hosts("--timeout none");
  wait_for_next_checkpoint(get_path("output"));
  // A stopped rank keeps the job from finishing before the fault.
  signal_rank(*hosts_.at(1), 1, SIGSTOP);
  const pid_t server = signal_server(1, GetParam());
  signal_rank(*hosts_.at(1), 1, SIGCONT);
  if (GetParam() == SIGSTOP) {
    wait_for_message(1, "waiting up to 5min (--recover-timeout), because no reachable host has a copy of shard-00000");
    ASSERT_EQ(signal_server(1, SIGCONT), server);
  }
  expect_success();
}

INSTANTIATE_TEST_SUITE_P(Signals, RemoteShardServerFault, testing::Values(SIGKILL, SIGSTOP));

TEST_F(RemoteShards, ATakenTcpPortIsOnlyAWarning) {
  convert_input(2, 2);
  const FileDescriptor listener = transport::listen_for_streams(transport::resolve_host_and_port(make_rendezvous()));
  start_host(0);
  wait_for_message(0, "other hosts cannot read this host's input");
  start_host(1);
  expect_success();
}

}  // namespace
}  // namespace rankscan::test
