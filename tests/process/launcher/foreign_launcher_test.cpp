#include <csignal>
#include <memory>

#include "job_output.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

TEST(ForeignLauncher, ProgramAloneIsAJobOfOneRank) {
  const ProcessResult result = Subprocess({get_program_path("recovering_rank"), "split=1"}, {"PATH="}).wait();
  expect_finished(result, 1);
  EXPECT_THAT(result.standard_output, HasSubstr("rank=0 size=1"));
}

TEST(ForeignLauncher, TheStopCommandDoesNotWaitForRanksThatIgnoreIt) {
  const TemporaryDirectory directory;
  const std::string key_file = create_key_file(directory);
  std::vector<std::unique_ptr<Subprocess>> ranks;
  for (const std::string rank : {"0", "1"}) {
    ranks.push_back(std::make_unique<Subprocess>(
        std::vector<std::string>{get_program_path("recovering_rank"), "steps=1000000000"},
        std::vector<std::string>{"RANK=" + rank, "GROUP_RANK=" + rank, "WORLD_SIZE=2", "LOCAL_RANK=0",
                                 "LOCAL_WORLD_SIZE=1", "MASTER_ADDR=" + make_rendezvous(),
                                 "RANKSCAN_RENDEZVOUS=" + make_rendezvous(), "RANKSCAN_TIMEOUT=30s",
                                 "RANKSCAN_KEY_FILE=" + key_file}));
  }
  for (const auto& rank : ranks) ASSERT_TRUE(wait_for_matches(*rank, "connected", 1));
  const ProcessResult result = run_rankscan("stop --rendezvous " + make_rendezvous(), {"--key-file", key_file});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_output, HasSubstr("another launcher"));
}

TEST(ForeignLauncher, GlobalLocaleDoesNotAffectConnect) {
  expect_finished(Subprocess({get_program_path("recovering_rank"), "locale=1"}).wait(), 1);
}

void check_mpi_launcher(std::vector<std::string> command) {
  command.insert(command.end(), {"-n", "3", get_program_path("recovering_rank"), "split=2"});
  expect_finished(Subprocess(command, {"RANKSCAN_TIMEOUT=30s"}).wait(), 3);
}

TEST(ForeignLauncher, OpenMpi) { check_mpi_launcher({"mpirun.openmpi", "--allow-run-as-root", "--oversubscribe"}); }

TEST(ForeignLauncher, Mpich) { check_mpi_launcher({"mpiexec.mpich"}); }

TEST(ForeignLauncher, MpichWithAPortDoesNotStartJobsOfOneRank) {
  const ProcessResult result =
      Subprocess({"mpiexec.mpich", "-iface", "lo", "-pmi-port", "-n", "2", get_program_path("recovering_rank")}).wait();
  EXPECT_NE(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_output, testing::AllOf(HasSubstr("PMI_ID"), testing::Not(HasSubstr("connected"))));
}

TEST(ForeignLauncher, MpichRanksThatCannotSeeTheirProxyNeedARendezvousToNameTheJob) {
  if (!can_isolate("true")) GTEST_SKIP() << "the kernel refuses user namespaces";
  const std::vector<std::string> command = {
      "mpiexec.mpich",      "-n",    "2",      "unshare",
      "--map-current-user", "--pid", "--fork", get_program_path("recovering_rank")};
  const ProcessResult refusal = Subprocess(command).wait();
  EXPECT_NE(refusal.exit_status, 0) << refusal;
  EXPECT_THAT(refusal.standard_output, HasSubstr("set RANKSCAN_RENDEZVOUS"));
  const ProcessResult named = Subprocess(command, {"RANKSCAN_RENDEZVOUS=" + make_rendezvous()}).wait();
  EXPECT_THAT(named.standard_output, HasSubstr("connected rank=0 size=2")) << named;
}

TEST(ForeignLauncher, HostsOfTwoMpichJobsDoNotFormOneJob) {
  const TemporaryDirectory directory;
  const std::string key_file = create_key_file(directory);
  const std::string program = get_program_path("recovering_rank");
  const auto start_job = [&](const std::string& first_script, const std::string& second_script) {
    return Subprocess(
        {"mpiexec.mpich",
         "-iface",
         "lo",
         "-launcher",
         "fork",
         "-hosts",
         "127.0.0.1,127.0.0.2",
         "-n",
         "1",
         "sh",
         "-c",
         first_script,
         program,
         ":",
         "-n",
         "1",
         "sh",
         "-c",
         second_script,
         program},
        {"RANKSCAN_RENDEZVOUS=" + make_rendezvous(), "RANKSCAN_TIMEOUT=30s", "RANKSCAN_KEY_FILE=" + key_file,
         first_script == second_script ? "RANKSCAN_RECOVER_TIMEOUT=60s" : "RANKSCAN_RECOVER_TIMEOUT=2s"});
  };
  const std::string script = R"(exec "$0")";
  expect_finished(start_job(script, script).wait(), 2);
  Subprocess first_job = start_job(script, "true");
  Subprocess second_job = start_job("true", script);
  for (const ProcessResult& result : {first_job.wait(), second_job.wait()}) {
    EXPECT_NE(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_output, testing::Not(HasSubstr("connected rank")));
  }
}

// The wrapper closes PMI_FD in its child, as Python's subprocess.run does.
TEST(ForeignLauncher, WrappedRanksOfTwoMpichJobsDoNotFormOneJob) {
  const auto start_job = [](const std::string& absent_rank) {
    constexpr const char* kScript = R"([ "$PMI_RANK" != "$1" ] || exit 0
        RANK=$PMI_RANK WORLD_SIZE=2 LOCAL_RANK=$PMI_RANK LOCAL_WORLD_SIZE=2 "$0" {PMI_FD}>&-; exit $?)";
    return Subprocess(
        {"mpiexec.mpich", "-n", "2", "bash", "-c", kScript, get_program_path("recovering_rank"), absent_rank},
        {"RANKSCAN_TIMEOUT=30s",
         absent_rank == "none" ? "RANKSCAN_RECOVER_TIMEOUT=60s" : "RANKSCAN_RECOVER_TIMEOUT=2s"});
  };
  expect_finished(start_job("none").wait(), 2);
  Subprocess first_job = start_job("0");
  Subprocess second_job = start_job("1");
  for (const ProcessResult& result : {first_job.wait(), second_job.wait()}) {
    EXPECT_NE(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_output, testing::Not(HasSubstr("connected rank")));
  }
}

// The rank starts after its parent has exited, so the proxy is neither its peer nor its ancestor.
TEST(ForeignLauncher, DetachedRanksOfMpichNeedARendezvous) {
  constexpr const char* kScript = R"(exec {PMI_FD}>&-
      [ "$1" != exported ] || export RANK=$PMI_RANK WORLD_SIZE=2 LOCAL_RANK=$PMI_RANK LOCAL_WORLD_SIZE=2
      (parent=$BASHPID; (while kill -0 $parent 2>/dev/null; do sleep 0.01; done; exec "$0" 2>&1) &) | cat)";
  for (const char* placement : {"exported", "inherited"}) {
    const std::vector<std::string> command{
        "mpiexec.mpich", "-n", "2", "bash", "-c", kScript, get_program_path("recovering_rank"), placement};
    EXPECT_THAT(Subprocess(command, {"RANKSCAN_TIMEOUT=30s"}).wait().standard_output,
                HasSubstr("cannot be told apart"));
    expect_finished(Subprocess(command, {"RANKSCAN_TIMEOUT=30s", "RANKSCAN_RENDEZVOUS=" + make_rendezvous()}).wait(),
                    2);
  }
}

TEST(ForeignLauncher, ExportedRankAndWorldSizeDoNotSplitAnMpiJob) {
  check_mpi_launcher({"env", "RANK=0", "WORLD_SIZE=1", "mpiexec.mpich"});
}

TEST(ForeignLauncher, WorksOnAKernelWithoutCloseRange) {
  check_mpi_launcher({get_program_path("without_close_range"), "mpiexec.mpich"});
}

TEST(ForeignLauncher, NewJobStartsOnTheSocketsOfAKilledOne) {
  const TemporaryDirectory directory;
  const std::string key_file = create_key_file(directory);
  const auto start_ranks = [&](const std::string& argument) {
    std::vector<std::unique_ptr<Subprocess>> ranks;
    for (const std::string rank : {"0", "1", "2"}) {
      ranks.push_back(std::make_unique<Subprocess>(
          std::vector{get_program_path("recovering_rank"), argument},
          std::vector<std::string>{"RANK=" + rank, "GROUP_RANK=" + rank, "WORLD_SIZE=3", "LOCAL_RANK=0",
                                   "LOCAL_WORLD_SIZE=1", "MASTER_ADDR=" + make_rendezvous(),
                                   "RANKSCAN_RENDEZVOUS=" + make_rendezvous(), "RANKSCAN_TIMEOUT=30s",
                                   "RANKSCAN_KEY_FILE=" + key_file}));
    }
    return ranks;
  };
  auto killed_ranks = start_ranks("steps=1000000000");
  for (const auto& rank : killed_ranks) ASSERT_TRUE(wait_for_matches(*rank, "connected", 1));
  // With a host lost, the others' agents are not released, and would linger for twice the timeout.
  const ProcessResult sockets = Subprocess({"ss", "-uanp", "src", make_rendezvous(9001)}).wait();
  ::kill(std::stoi(find_matches(sockets.standard_output, R"(agent",pid=(\d+))").at(0)), SIGKILL);
  killed_ranks.clear();
  ASSERT_TRUE(wait_until(
      [] {
        return Subprocess({"ss", "-Huan", "src", make_rendezvous().substr(0, make_rendezvous().find(':'))})
            .wait()
            .standard_output.empty();
      },
      std::chrono::seconds(20)));
  for (const auto& rank : start_ranks("steps=10")) expect_finished(rank->wait(), 1);
}

TEST(ForeignLauncher, AgentExitsIfItsRankIsKilledWhileItStarts) {
  const TemporaryDirectory directory;
  const std::string key_variable = "RANKSCAN_KEY_FILE=" + create_key_file(directory);
  const ProcessResult result =
      Subprocess({get_program_path("aborted_connect_rank")},
                 {"RANK=0", "WORLD_SIZE=2", "LOCAL_RANK=0", "LOCAL_WORLD_SIZE=1", "MASTER_ADDR=" + make_rendezvous(),
                  "RANKSCAN_RENDEZVOUS=" + make_rendezvous(), key_variable})
          .wait();
  ASSERT_EQ(result.exit_status, 128 + SIGKILL) << result;
  pid_t agent = 0;
  const auto has_agent_exited = [&] {
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      agent = static_cast<pid_t>(std::strtol(entry.path().filename().c_str(), nullptr, 10));
      if (agent > 0 && read_file(entry.path() / "environ").find(key_variable) != std::string::npos) return false;
    }
    return true;
  };
  if (wait_until(has_agent_exited, std::chrono::seconds(30))) return;
  ::kill(agent, SIGKILL);
  FAIL() << "the agent is still running";
}

TEST(ForeignLauncher, AgentHoldsNoMemoryOfTheApplication) {
  const ProcessResult result = Subprocess({get_program_path("large_heap_rank")}).wait();
  const auto sizes = find_matches(result.standard_output, R"(RssAnon:\s*(\d+) kB)");
  ASSERT_EQ(sizes.size(), 2U) << result;
  EXPECT_GT(std::stoi(sizes[0]), 256 * 1024) << "the rank";
  EXPECT_LT(std::stoi(sizes[1]), 64 * 1024) << "the agent";
}

// Six ranks, placed round-robin on two hosts.
std::vector<ProcessResult> run_with_torchrun_variables(std::vector<std::string> arguments) {
  const TemporaryDirectory directory;
  const std::string key_file = create_key_file(directory);
  arguments.insert(arguments.begin(), get_program_path("recovering_rank"));
  std::vector<std::unique_ptr<Subprocess>> ranks;
  const std::string rendezvous = make_rendezvous();
  for (int rank = 5; rank >= 0; --rank) {
    ranks.push_back(std::make_unique<Subprocess>(
        arguments,
        std::vector<std::string>{"RANK=" + std::to_string(rank), "WORLD_SIZE=6", "LOCAL_WORLD_SIZE=3",
                                 "LOCAL_RANK=" + std::to_string(rank / 2), "GROUP_RANK=" + std::to_string(rank % 2),
                                 "MASTER_ADDR=" + rendezvous.substr(0, rendezvous.find(':')), "MASTER_PORT=9000",
                                 "RANKSCAN_TIMEOUT=30s", "RANKSCAN_KEY_FILE=" + key_file}));
  }
  std::vector<ProcessResult> results;
  results.reserve(ranks.size());
  for (const auto& rank : ranks) results.push_back(rank->wait());
  return results;
}

TEST(ForeignLauncher, TorchrunVariablesWithRoundRobinPlacement) {
  for (const ProcessResult& result : run_with_torchrun_variables({"split=3"})) {
    expect_finished(result, 1);
    EXPECT_THAT(result.standard_output, HasSubstr("size=6 hosts=2"));
  }
}

TEST(ForeignLauncher, AgentOutlivesTheRankThatStartedIt) {
  std::vector<ProcessResult> results = run_with_torchrun_variables({"fault=kill", "victim=0", "recoveries=1"});
  results.pop_back();
  for (const ProcessResult& result : results) {
    EXPECT_THAT(result.standard_output, HasSubstr("failed rank-failed: rank 0 exited without closing"));
    EXPECT_THAT(result.standard_output, HasSubstr("error: cannot assemble all ranks: rank 0 exited"));
  }
}

// The ranks of one host. They have no call timeout, so only the detection of an exit ends a call.
std::vector<std::unique_ptr<Subprocess>> start_local_ranks(const std::vector<std::string>& command) {
  std::vector<std::unique_ptr<Subprocess>> ranks;
  for (const std::string rank : {"0", "1"}) {
    ranks.push_back(std::make_unique<Subprocess>(
        command,
        std::vector<std::string>{"RANK=" + rank, "LOCAL_RANK=" + rank, "WORLD_SIZE=2", "LOCAL_WORLD_SIZE=2",
                                 "MASTER_ADDR=" + make_rendezvous(), "MASTER_PORT=9000", "RANKSCAN_TIMEOUT=none"}));
  }
  return ranks;
}

TEST(ForeignLauncher, ForkedChildDoesNotHideTheExitOfItsRank) {
  const auto first_job =
      start_local_ranks({get_program_path("recovering_rank"), "worker=1", "fault=kill", "victim=1", "recoveries=1"});
  ASSERT_TRUE(wait_for_matches(*first_job[0], "failed rank-failed: rank 1 exited without closing", 1));
  ASSERT_TRUE(wait_for_matches(*first_job[0], "error: cannot assemble all ranks", 1));
  // The children of the first job are still running. Its agent exits all the same, and releases the socket's name.
  EXPECT_TRUE(wait_until([] {
    const auto ranks = start_local_ranks({get_program_path("recovering_rank")});
    return ranks[0]->wait().exit_status == 0 && ranks[1]->wait().exit_status == 0;
  }));
}

TEST(ForeignLauncher, OverflowUserOfANamespaceIsRefusedBecauseOtherUsersHaveItsId) {
  if (!can_isolate("true")) GTEST_SKIP() << "the kernel refuses user namespaces";
  const auto run_as_user = [](int user_id) {
    return Subprocess({"unshare", "--map-user=" + std::to_string(user_id), get_program_path("recovering_rank")}).wait();
  };
  const int overflow_id = std::stoi(read_file("/proc/sys/kernel/overflowuid"));
  expect_finished(run_as_user(overflow_id - 1), 1);
  const ProcessResult refused = run_as_user(overflow_id);
  EXPECT_EQ(refused.exit_status, 1) << refused;
  EXPECT_THAT(refused.standard_output, HasSubstr("run as another user")) << refused;
}

}  // namespace
}  // namespace rankscan::test
