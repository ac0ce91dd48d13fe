#include <sys/syscall.h>
#include <csignal>
#include <memory>

#include "job_output.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::test {
namespace {

using testing::Each;
using testing::HasSubstr;
using testing::SizeIs;

TEST(Recovery, RestartsOnlyTheCrashedRankAndPrintsEachFailureOnce) {
  for (const std::string fault : {"kill", "exit"}) {
    const ProcessResult result = run_job("-n 6 --virtual-nodes 3 --max-restarts 2 --timeout 30s",
                                         {"fault=" + fault, "victim=3", "faults=2", "recoveries=2"});
    expect_finished(result, 6, 2);
    EXPECT_THAT(find_matches(result.standard_output, "connected"), SizeIs(8));
    EXPECT_THAT(find_matches(result.standard_output, "failed rank-failed: rank 3 "), SizeIs(10));
    EXPECT_THAT(find_matches(result.standard_error, "rank-failed: rank 3 "), SizeIs(2));
  }
}

// The wrapper outlives the rank, and reaps it only after the agent has reported the failure.
TEST(Recovery, NamesTheExitStatusAndRestartsARankWhoseExitIsReportedLate) {
  const std::string wrapper =
      "import os, sys, time\n"
      "process = os.spawnv(os.P_NOWAIT, sys.argv[1], sys.argv[1:])\n"
      "status = os.waitid(os.P_PID, process, os.WEXITED | os.WNOWAIT).si_status\n"
      "time.sleep(1 if status else 0)\n"
      "sys.exit(status)";
  for (const auto& [fault, description] :
       {std::pair{"fault=kill", "was killed by signal 9"}, std::pair{"fault=exit", "exited with status 3"},
        std::pair{"fault=bus-error", "could not allocate a page of shared memory"}}) {
    const ProcessResult result = run_rankscan(
        "run -n 2 --max-restarts 1 --timeout 30s --",
        {"python3", "-c", wrapper, get_program_path("recovering_rank"), fault, "victim=1", "recoveries=1"});
    expect_finished(result, 2, 1);
    EXPECT_THAT(result.standard_output, testing::ContainsRegex(std::string("rank-failed: rank 1 .*") + description));
  }
}

TEST(Recovery, FailsEverywhereWhenNoRestartRemains) {
  const ProcessResult result =
      run_job("-n 3 --virtual-nodes 3 --timeout 30s --recover-timeout 1h", {"fault=kill", "victim=2", "recoveries=1"});
  EXPECT_EQ(result.exit_status, 128 + SIGKILL) << result;
  EXPECT_THAT(find_matches(result.standard_output, "error: .*rank 2 was killed by signal 9"), SizeIs(2)) << result;
}

TEST(Recovery, RestartsTheAgentOfAnyVirtualNode) {
  for (const std::string victim : {"0", "5"}) {
    expect_finished(run_job("-n 6 --virtual-nodes 3 --max-restarts 1 --timeout 30s",
                            {"fault=kill-agent", "victim=" + victim, "recoveries=1"}),
                    6, 1);
  }
}

TEST(Recovery, MemberThatDiesDuringASplitDoesNotBlockTheOthers) {
  for (const std::string fault : {"kill", "kill-agent"}) {
    expect_finished(run_job("-n 3 --virtual-nodes 3 --max-restarts 1 --timeout 30s --recover-timeout 1h",
                            {"fault=" + fault, "victim=1", "subgroup=1", "recoveries=1"}),
                    3, 1);
  }
}

TEST(Recovery, EndsTheJobWhenAnAgentCannotBeRestarted) {
  const ProcessResult result =
      run_job("-n 3 --virtual-nodes 3 --recover-timeout 1h", {"fault=kill-agent", "victim=0", "recoveries=1"});
  EXPECT_EQ(result.exit_status, 128 + SIGKILL) << result;
  EXPECT_THAT(find_matches(result.standard_output, "error: .*the agent of host 0"), SizeIs(2)) << result;
}

TEST(Recovery, ConnectNamesARankThatExitedWithoutConnecting) {
  const ProcessResult result =
      run_rankscan("run -n 2 --virtual-nodes 2 --recover-timeout 1h --",
                   {"sh", "-c", "[ $RANKSCAN_RANK = 1 ] || exec $0", get_program_path("recovering_rank")});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_output, HasSubstr("rank 1 exited with status 0"));
}

// Host 1 of 2 never starts.
ProcessResult run_first_of_two_hosts(const std::string& subcommand, const std::vector<std::string>& arguments = {}) {
  const TemporaryDirectory directory;
  return run_rankscan(subcommand + " -n 32 --nodes 2 --node-rank 0 --recover-timeout 2s --rendezvous " +
                          make_rendezvous() + " --key-file " + create_key_file(directory),
                      arguments);
}

TEST(Rendezvous, CommandsPrintAFailureOnceForEachHost) {
  for (const char* subcommand : {"bench", "replay --generate 1000 --start-timeout never"}) {
    const ProcessResult result = run_first_of_two_hosts(subcommand);
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(find_matches(result.standard_error, "cannot assemble all ranks: .* for host 1"), SizeIs(1)) << result;
  }
}

TEST(Rendezvous, EveryCallerGetsTheFailure) {
  const ProcessResult result = run_first_of_two_hosts("run", {"--", get_program_path("recovering_rank")});
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(find_matches(result.standard_output, "cannot assemble all ranks: .* for host 1"), SizeIs(16)) << result;
  EXPECT_THAT(find_matches(result.standard_error, "for host 1"), SizeIs(1)) << result;
}

// Until the ranks connect, the membership lists host 1 without an address.
TEST(Rendezvous, RanksThatConnectLongAfterTheStartTimeoutCauseNoNetworkWarning) {
  const TemporaryDirectory directory;
  const ProcessResult result = run_rankscan(
      "run -n 2 --nodes 2 --node-rank 0 --start-timeout 1s --rendezvous " + make_rendezvous() + " --key-file " +
          create_key_file(directory),
      {"--", "sh", "-c", "[ $RANKSCAN_RANK = 1 ] || sleep 5; exec $0", get_program_path("recovering_rank")});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("starting without host 1"));
  EXPECT_THAT(result.standard_error, testing::Not(HasSubstr("cannot send")));
}

TEST(Rendezvous, AStartWithoutAHostIsNoSuccessIfItsRanksNeverRun) {
  const ProcessResult result = run_first_of_two_hosts("run --start-timeout 1s", {"--", "sleep", "1.5"});
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("for host 1"));
}

TEST(Rendezvous, NamesAPortThatIsInUse) {
  const FileDescriptor other = transport::bind_udp_socket(transport::resolve_host_and_port(make_rendezvous()));
  const TemporaryDirectory directory;
  const ProcessResult result = run_job("-n 2 --nodes 2 --node-rank 0 --recover-timeout 1h --rendezvous " +
                                       make_rendezvous() + " --key-file " + create_key_file(directory));
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("is in use by another program"));
}

// The test holds the port as the agent of a killed launcher does, until the new launcher has tried it.
TEST(Rendezvous, WaitsForAPortThatIsAboutToBeReleased) {
  if (!std::filesystem::exists("/proc/self/syscall")) GTEST_SKIP() << "the kernel does not show system calls";
  FileDescriptor other = transport::bind_udp_socket(transport::resolve_host_and_port(make_rendezvous()));
  const TemporaryDirectory directory;
  const std::string options =
      "-n 2 --nodes 2 --rendezvous " + make_rendezvous() + " --key-file " + create_key_file(directory);
  Subprocess first_host(make_run_command(options + " --node-rank 0"));
  ASSERT_TRUE(wait_until([&] {
    const std::string system_call = read_file("/proc/" + std::to_string(first_host.get_pid()) + "/syscall");
    return system_call.starts_with(std::to_string(SYS_clock_nanosleep) + " ");
  }));
  other = {};
  EXPECT_EQ(run_job(options + " --node-rank 1").exit_status, 0);
  EXPECT_EQ(first_host.wait().exit_status, 0);
}

TEST(Rendezvous, WarnsOfASilentFirstHostLongBeforeTheTimeout) {
  const TemporaryDirectory directory;
  Subprocess host(make_run_command("-n 2 --nodes 2 --node-rank 1 --recover-timeout 1h --rendezvous " +
                                   make_rendezvous() + " --key-file " + create_key_file(directory)));
  EXPECT_TRUE(wait_until([&] { return host.read_standard_error().find("blocks UDP") != std::string::npos; }));
}

// Three launchers on one machine. Node 0 binds the rendezvous port, and the others bind the following ports.
class RealNodes : public testing::Test {
 protected:
  std::unique_ptr<Subprocess> start_node(int node, const std::string& options,
                                         const std::vector<std::string>& arguments = {},
                                         const std::string& rendezvous = make_rendezvous()) {
    const std::string key_option = options.find("--key-file") == std::string::npos ? " --key-file " + key_file_ : "";
    return std::make_unique<Subprocess>(make_run_command("-n 6 --nodes 3 --node-rank " + std::to_string(node) +
                                                             " --rendezvous " + rendezvous + key_option + " " + options,
                                                         arguments));
  }

  [[nodiscard]] const TemporaryDirectory& get_directory() const { return directory_; }

 private:
  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
};

TEST_F(RealNodes, ReplaceTheFirstHostThroughASurvivor) {
  std::vector<std::unique_ptr<Subprocess>> nodes;
  for (const int node : {0, 1, 2}) nodes.push_back(start_node(node, "--timeout 30s", {"recoveries=1"}));
  for (const auto& node : nodes) ASSERT_TRUE(wait_for_matches(*node, "connected", 2));
  nodes[0].reset();
  nodes[0] = start_node(0, "--timeout 30s", {"recoveries=1"}, make_rendezvous() + "," + make_rendezvous(9001));
  for (const auto& node : nodes) expect_finished(node->wait(), 2, 1);
}

TEST_F(RealNodes, ReturnTheStatusOfARemoteFailure) {
  std::vector<std::unique_ptr<Subprocess>> nodes;
  for (const int node : {2, 1, 0})
    nodes.push_back(start_node(node, "--timeout 30s", {"fault=exit", "victim=5", "recoveries=1"}));
  for (const auto& node : nodes) EXPECT_EQ(node->wait().exit_status, 3);
}

TEST_F(RealNodes, RefuseUnequalTimeouts) {
  const std::array nodes = {start_node(0, ""), start_node(1, ""), start_node(2, "--timeout 3s")};
  for (const auto& node : nodes) {
    const ProcessResult result = node->wait();
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error, testing::ContainsRegex("settings differ: --timeout is .*3s on host 2"));
  }
}

TEST_F(RealNodes, NameAMissingHostAndAWrongKey) {
  const std::array nodes = {start_node(0, "--recover-timeout 2s"), start_node(1, ""),
                            start_node(2, "--key-file " + create_key_file(get_directory(), "other.key"))};
  const std::array errors = {nodes[0]->wait().standard_error, nodes[1]->wait().standard_error,
                             nodes[2]->wait().standard_error};
  EXPECT_THAT(errors, Each(HasSubstr("uses a different job key")));
  EXPECT_THAT(errors[1], HasSubstr("for host 2"));
}

}  // namespace
}  // namespace rankscan::test
