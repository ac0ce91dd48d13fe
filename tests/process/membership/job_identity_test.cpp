// A host joins only the job that its own command describes, although the jobs share a key.
#include <gtest/gtest-spi.h>

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kOtherJob = "belongs to another job";

class JobIdentity : public ClusterTest {
 protected:
  // The ranks of `machine` must not have joined any job.
  void expect_refusal(int machine, const std::string& reason) {
    ASSERT_TRUE(wait_for_log(machine, "belongs to another job|waits as a spare|started step"));
    ASSERT_GT(count_matches(machine, kOtherJob), 0);
    const ProcessResult result = wait_for_exit(machine);
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_output + result.standard_error, HasSubstr(reason));
  }

  // Job A runs on machines 0 to 2, and has lost machine 2. Job B has the same command, and its rendezvous on machine 3.
  void expect_separate_jobs(const std::string& node_2_options) {
    define_loop(3);
    start_machine(2, "--node-rank 2 " + node_2_options);
    start_job(2);
    crash_machine(2);
    set_rendezvous("10.9.0.4:7000");
    start_machine(2, "--node-rank 2 " + node_2_options);
    // Job A polls the address of its lost host for seconds before this warning.
    ASSERT_TRUE(wait_for_log(2, "still missing: host 0, which does not answer|started step"));
    ASSERT_EQ(count_matches(2, "started step"), 0);
    start_machine(3, "--node-rank 0");
    start_machine(4, "--node-rank 1");
    ASSERT_TRUE(wait_for_log(2, "started step=\\d+ hosts=3"));
    EXPECT_EQ(read_status(0).at("recovery_count"), 0);
  }
};

TEST_F(JobIdentity, AnotherJobStartsAtTheAddressOfALostHost) { expect_separate_jobs(""); }

TEST_F(JobIdentity, AnotherJobStartsWithTheStateDirectoryOfALostHost) {
  expect_separate_jobs("--state-directory " + get_state_home(2).string());
}

TEST_F(JobIdentity, ARendezvousOnAHostOfAnotherJobReplacesNoneOfItsHosts) {
  define_loop(3);
  start_job(3);
  set_rendezvous("10.9.0.2:7000");
  start_machine(3, "--node-rank 2");
  expect_refusal(3, "--rendezvous is '10.9.0.1:7000' on the running job and '10.9.0.2:7000' on host 2");
  EXPECT_EQ(read_status(0).at("recovery_count"), 0);
}

TEST_F(JobIdentity, AHostWithOtherArgumentsIsRefusedAtTheStartAndTheOthersWaitForTheRightOne) {
  define_loop(3);
  for (const int machine : {0, 1}) start_machine(machine);
  define_loop(3, "", "declare");
  start_machine(2);
  expect_refusal(2, "pass --job-name if it may differ");
  define_loop(3);
  start_machine(2);
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

TEST_F(JobIdentity, AReplayOfOtherInputIsRefusedAsAReturnedHostAndAsASpare) {
  define_replay(3, "--takeover-after 0");
  start_job(3);
  crash_machine(2);
  ASSERT_TRUE(wait_for_log(0, "from lost host 2"));
  for (const auto& [machine, option, reason] :
       {std::tuple(2, "--seed 2", "the input fingerprint"),
        std::tuple(3, "--fee-bps 1", "--fee-bps is '2.5' on the running job")}) {
    define_replay(3, fmt::format("--takeover-after 0 {}", option));
    start_machine(machine);
    expect_refusal(machine, reason);
  }
  define_replay(3, "--takeover-after 0");
  start_machine(2);
  ASSERT_TRUE(wait_for_log(2, "waits as a spare"));
  ASSERT_EQ(run_client("stop", 0).exit_status, 0);
  expect_exit_status({0, 1, 2}, kSigtermStatus);
}

// Node 0 needs the answers of the hosts at the other two addresses before it starts the job.
TEST_F(JobIdentity, NodeZeroMaySpellItsAddressDifferentlyWithAStartTimeout) {
  define_loop(3, "--start-timeout 1min");
  open_gate();
  set_rendezvous("0.0.0.0:7000,10.9.0.2:7000,10.9.0.3:7000");
  start_machine(0);
  set_rendezvous("10.9.0.1:7000,10.9.0.2:7000,10.9.0.3:7000");
  for (const int machine : {1, 2}) start_machine(machine);
  ASSERT_TRUE(wait_for_log(0, "started step"));
  expect_exit_status({0, 1, 2}, 0);
}

// The hosts are launchers on this machine.
class CommandIdentity : public testing::Test {
 protected:
  std::unique_ptr<Subprocess> start_host(const std::string& options, const std::vector<std::string>& arguments,
                                         const std::vector<std::string>& environment = {}) {
    return std::make_unique<Subprocess>(
        make_rankscan_command(
            fmt::format("{} -n 3 --nodes 3 --rendezvous {} --key-file {}", options, make_rendezvous(), key_file_),
            arguments),
        environment);
  }
  std::unique_ptr<Subprocess> start_replay_host(const std::string& role, const std::string& options) {
    return start_host(fmt::format("replay {} {}", role, options), {"--state-directory", get_path("state")});
  }
  std::unique_ptr<Subprocess> start_loop(int node_rank, const std::string& output_name) {
    return start_host(fmt::format("run --node-rank {}", node_rank),
                      {"--", get_program_path("gated_rank"), get_path("gate"), get_path(output_name)});
  }
  [[nodiscard]] std::string get_path(const std::string& name) const { return directory_.get_path() / name; }

  // Writes trades.csv with one trade into a new directory, and returns the path of its conversion, trades.bin.
  [[nodiscard]] std::string convert_trades(const std::string& directory_name, int quantity) const {
    std::filesystem::create_directory(get_path(directory_name));
    const std::string path = get_path(directory_name + "/trades");
    std::ofstream(path + ".csv") << "symbol,side,quantity,price\nA,buy," << quantity << ",1\n";
    EXPECT_EQ(run_rankscan("convert", {path + ".csv", path + ".bin"}).exit_status, 0);
    return path + ".bin";
  }

 private:
  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
};

TEST_F(CommandIdentity, AHostWithAnotherPathIsRefused) {
  std::filesystem::create_directory(get_path("gate"));
  const std::array hosts = {start_loop(0, "night-2"), start_loop(1, "night-2")};
  const ProcessResult refused = start_loop(2, "night-1")->wait();
  EXPECT_EQ(refused.exit_status, 1) << refused;
  EXPECT_THAT(refused.standard_output, HasSubstr(kOtherJob));
  EXPECT_EQ(start_loop(2, "night-2")->wait().exit_status, 0);
  for (const auto& host : hosts) EXPECT_EQ(host->wait().exit_status, 0);
}

using KnownIssueCommandIdentity = CommandIdentity;

// Two jobs run at once with one command. The program succeeds only if an all-reduce has combined all three hosts.
TEST_F(KnownIssueCommandIdentity, AHostWithAnotherEnvironmentIsRefused) {
  const auto start_night = [&](int node_rank, const std::string& night) {
    return start_host(
        fmt::format("run --node-rank {}", node_rank),
        {"--", "sh", "-c", R"("$0" 1 close && echo "night $NIGHT")", get_program_path("reconnecting_rank")},
        {"NIGHT=" + night});
  };
  const std::array hosts = {start_night(0, "2"), start_night(1, "2")};
  const ProcessResult other_host = start_night(2, "1")->wait();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(other_host.standard_output, HasSubstr(kOtherJob)), "night 1");
  for (const auto& host : hosts) EXPECT_THAT(host->wait().standard_output, HasSubstr("night 2"));
}

TEST_F(CommandIdentity, AHostWithAnotherPathDoesNotFailAJobThatIsStarting) {
  const auto start_reader = [&](int node_rank, const std::string& name) {
    return start_host(fmt::format("run --node-rank {}", node_rank),
                      {"--", "sh", "-c", R"(ls "$0" 2>&1)", get_path(name)});
  };
  std::filesystem::create_directory(get_path("night-2"));
  std::vector<std::unique_ptr<Subprocess>> hosts;
  hosts.push_back(start_reader(0, "night-2"));
  EXPECT_NE(start_reader(2, "night-1")->wait().exit_status, 0);
  for (const int node_rank : {1, 2}) hosts.push_back(start_reader(node_rank, "night-2"));
  for (const auto& host : hosts) {
    const ProcessResult result = host->wait();
    EXPECT_EQ(result.exit_status, 0) << result;
  }
}

TEST_F(CommandIdentity, AReplacementMayDifferInItsPathsAndInResume) {
  const std::string replay = "replay --generate 20000000 --steps 10000000 --window 1 --takeover-after never";
  const auto start_replay = [&](int node_rank, const std::string& output_name, const std::string& option) {
    return start_host(fmt::format("{} --node-rank {} {}", replay, node_rank, option),
                      {"--output", get_path(output_name), "--checkpoint-interval", "20ms"});
  };
  std::array hosts = {start_replay(0, "a", ""), start_replay(1, "a", ""), start_replay(2, "a", "")};
  wait_for_next_checkpoint(get_path("a"));
  kill_process_tree(*hosts[2]);
  hosts[2] = start_replay(2, "b", "--resume");
  // If the killed rank's last output is missing, the job writes only snapshots until it has recomputed that at its end.
  const auto is_state_file = [](const std::filesystem::directory_entry& entry) {
    const std::string name = entry.path().filename().string();
    return name.starts_with("checkpoint-") || name.starts_with("snapshot-");
  };
  EXPECT_TRUE(wait_until([&] {
    std::error_code error;
    return std::ranges::any_of(std::filesystem::directory_iterator(get_path("b"), error), is_state_file);
  }));
}

// The job's closing file is a FIFO, so it runs until the test reads that.
class RunningReplay : public CommandIdentity {
 protected:
  void start_job(const std::string& options) {
    ASSERT_EQ(::mkfifo(get_path("fifo").c_str(), S_IRUSR | S_IWUSR), 0);
    for (const int host : {0, 1, 2}) {
      hosts_.push_back(start_replay_host(fmt::format("--node-rank {}", host),
                                         fmt::format("{} --output {} {}", options, get_path("output"),
                                                     host == 2 ? "--closing " + get_path("fifo") : "")));
    }
    ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_path("output/manifest.json")); }));
  }

  void expect_refusal(const std::string& role, const std::string& options, const std::string& reason) {
    const std::unique_ptr<Subprocess> host = start_replay_host(role, options);
    const auto has_logged = [&](const char* text) {
      return host->read_standard_error().find(text) != std::string::npos;
    };
    ASSERT_TRUE(
        wait_until([&] { return has_logged(kOtherJob) || has_logged("waits as a spare") || has_logged("error"); }));
    ASSERT_THAT(host->read_standard_error(), HasSubstr(reason));
    EXPECT_EQ(host->wait().exit_status, 1);
    Subprocess({"cat", get_path("fifo")}).wait();
    for (const auto& member : hosts_) EXPECT_EQ(member->wait().exit_status, 0);
  }

  std::vector<std::unique_ptr<Subprocess>> hosts_;
};

TEST_F(RunningReplay, AJoiningHostWithAnotherCopyCountIsRefused) {
  start_job("--generate 1000 --output-copies 3");
  expect_refusal("--join", "--generate 1000 --output " + get_path("output"),
                 "--output-copies is '3' on the running job");
}

TEST_F(RunningReplay, ASpareWithoutShardsIsRefusedIfItNamesAnotherClosingFile) {
  ASSERT_EQ(run_rankscan("convert --generate 1000 -n 3", {get_path("tuesday")}).exit_status, 0);
  std::filesystem::create_directory(get_path("monday"));
  const std::string books = "symbol,position,cash,fees\nA,1,0,0\n";
  std::ofstream(get_path("monday.csv")) << books;
  start_job("--trades " + get_path("tuesday"));
  expect_refusal("--spare",
                 fmt::format("--trades {} --closing {} --output {}", get_path("monday"), get_path("monday.csv"),
                             get_path("monday-output")),
                 "the path of --closing");
  EXPECT_EQ(read_file(get_path("monday.csv")), books);
}

TEST_F(RunningReplay, ASpareOfAnotherNightWithAnEqualFileNameFailsOnlyItself) {
  start_job("--trades " + convert_trades("monday", 5));
  expect_refusal("--spare", fmt::format("--trades {} --output {}", convert_trades("tuesday", 7), get_path("other")),
                 "belongs to another job: the fingerprint of --trades");
}

TEST_F(RunningReplay, ASpareThatLacksTheBinaryTradeFileFailsOnlyItself) {
  start_job("--trades " + convert_trades("monday", 5));
  expect_refusal("--spare", fmt::format("--trades {} --output {}", get_path("absent.bin"), get_path("output")),
                 kOtherJob);
}

TEST_F(CommandIdentity, AListThatExtendsABinaryTradeFileFailsTheStartOnAllHosts) {
  const std::string short_list = convert_trades("monday", 5);
  const std::string long_list = short_list + " " + get_path("monday/trades.csv");
  for (const bool is_majority_short : {true, false}) {
    std::vector<std::unique_ptr<Subprocess>> hosts;
    for (const int host : {2, 1, 0}) {
      hosts.push_back(start_replay_host(fmt::format("--node-rank {} --recover-timeout 20s", host),
                                        "--trades " + ((host != 2) == is_majority_short ? short_list : long_list)));
    }
    for (const auto& host : hosts) {
      const ProcessResult result = host->wait();
      EXPECT_EQ(result.exit_status, 1) << result;
      EXPECT_THAT(result.standard_error, HasSubstr("the hosts disagree about their job: the kind of --trades"));
    }
  }
}

TEST_F(CommandIdentity, AnotherCopyOfABinaryTradeFileFailsTheStartOnAllHosts) {
  std::vector<std::unique_ptr<Subprocess>> hosts;
  for (const int host : {0, 1, 2}) {
    std::filesystem::create_directory(get_path(std::to_string(host)));
    const std::string path = get_path(fmt::format("{}/trades", host));
    std::ofstream(path + ".csv") << "symbol,side,quantity,price\nA,buy," << (host == 1 ? 7 : 5) << ",1\n";
    ASSERT_EQ(run_rankscan("convert", {path + ".csv", path + ".bin"}).exit_status, 0);
  }
  for (const int host : {1, 2, 0}) {
    hosts.push_back(start_replay_host(fmt::format("--node-rank {}", host),
                                      "--trades " + get_path(fmt::format("{}/trades.bin", host))));
  }
  for (const auto& host : hosts) {
    const ProcessResult result = host->wait();
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("the hosts disagree about their job: the fingerprint of --trades"));
  }
}

// Each night is a job whose hosts all exit with the returned status.
class CompletedJob : public CommandIdentity {
 protected:
  int run_night(const std::string& options, const std::string& exit_status = "0") {
    std::vector<std::unique_ptr<Subprocess>> hosts;
    for (const int node_rank : {0, 1, 2}) {
      hosts.push_back(
          start_host(fmt::format("run --node-rank {} --state-directory {} {}", node_rank, get_path("state"), options),
                     {"--", "sh", "-c", R"("$0" 1 close && exit $STATUS)", get_program_path("reconnecting_rank")},
                     {"STATUS=" + exit_status}));
    }
    last_result = hosts[0]->wait();
    for (const int node_rank : {1, 2}) EXPECT_EQ(hosts[node_rank]->wait().exit_status, last_result.exit_status);
    return last_result.exit_status;
  }

  ProcessResult last_result;
};

TEST_F(CompletedJob, ItsCommandIsRefusedUnlessItIsForced) {
  EXPECT_EQ(run_night("", "3"), 3);
  EXPECT_EQ(run_night(""), 0) << last_result;
  EXPECT_NE(run_night(""), 0);
  EXPECT_THAT(last_result.standard_error, HasSubstr("give all hosts a new --job-name"));
  EXPECT_EQ(last_result.standard_output, "");
  EXPECT_EQ(run_night("--force-new-job"), 0) << last_result;
}

TEST_F(CompletedJob, ItsNameIsRefusedAfterOtherJobs) {
  EXPECT_EQ(run_night("--job-name monday"), 0) << last_result;
  EXPECT_EQ(run_night("--job-name tuesday"), 0) << last_result;
  EXPECT_NE(run_night("--job-name monday"), 0);
  EXPECT_THAT(last_result.standard_error, HasSubstr("give all hosts a new --job-name"));
}

}  // namespace
}  // namespace rankscan::test
