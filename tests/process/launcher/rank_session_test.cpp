// setsid(1) runs a rank's program in a new session.
#include <gtest/gtest-spi.h>

#include <csignal>
#include <thread>

#include "job_output.hpp"
#include "system/process_info.hpp"

namespace rankscan::test {
namespace {

class RankSession : public testing::Test {
 protected:
  void TearDown() override {
    if (!job_) return;
    for (const std::string& match : find_matches(job_->read_standard_output(), R"((?:pid|daemon)=(\d+))")) {
      if (read_command_line(std::stoi(match)).find(directory_.get_path()) != std::string::npos)
        ::kill(std::stoi(match), SIGKILL);
    }
  }

  // In `script`, "$@" is a program that connects, and then scans forever unless `argument` injects a fault.
  void start_job(const std::string& options, const std::string& script, const std::string& argument = "fault=") {
    job_.emplace(make_rankscan_command(
        "run -n 1 " + options + " --",
        {"sh", "-c", "echo script=$$ parent=$PPID; " + script, directory_.get_path(),
         get_program_path("recovering_rank"), "recoveries=100", argument, directory_.get_path()}));
    ASSERT_TRUE(wait_for_matches(*job_, "connected", 1));
  }
  // The first process that was printed as NAME=PID.
  [[nodiscard]] pid_t find_process(const std::string& name) {
    return std::stoi(find_matches(get_job().read_standard_output(), name + R"(=(\d+))").at(0));
  }
  [[nodiscard]] bool wait_for_exit(const std::string& name,
                                   std::chrono::milliseconds timeout = std::chrono::seconds(20)) {
    return wait_until([process = find_process(name)] { return has_process_exited(process); }, timeout);
  }
  // The stopped launcher cannot react to its agent's death.
  void kill_agent_and_launcher() {
    ::kill(get_job().get_pid(), SIGSTOP);
    ASSERT_TRUE(wait_until([&] { return is_process_stopped(get_job().get_pid()); }));
    ::kill(find_process("parent"), SIGKILL);
    ASSERT_TRUE(wait_for_exit("parent"));
    ::kill(get_job().get_pid(), SIGKILL);
  }
  Subprocess& get_job() { return job_.value(); }

  static constexpr const char* kScript = R"(setsid "$@"; exit)";

 private:
  TemporaryDirectory directory_;  // Its path identifies the processes.
  std::optional<Subprocess> job_;
};

TEST_F(RankSession, EndsWithItsAgent) {
  start_job("--max-restarts 1", kScript);
  ::kill(find_process("parent"), SIGKILL);
  ASSERT_TRUE(wait_for_matches(get_job(), "script=", 2));
  EXPECT_TRUE(has_process_exited(find_process("pid")));
}

TEST_F(RankSession, ItsInnerScriptEndsWithItsAgentButADaemonDoesNot) {
  start_job("--max-restarts 1", R"(setsid sh -c 'echo inner=$$
      setsid sh -c "echo daemon=\$\$; while [ -d $0 ]; do sleep 0.1; done" &
      timeout 100 "$@"; while [ -d "$0" ]; do sleep 0.1; done' "$0" "$@"; exit)");
  ASSERT_TRUE(wait_for_matches(get_job(), "daemon=", 1));
  ::kill(find_process("parent"), SIGKILL);
  ASSERT_TRUE(wait_for_matches(get_job(), "connected", 2));
  EXPECT_TRUE(has_process_exited(find_process("pid")));
  EXPECT_TRUE(wait_for_exit("inner"));
  ::kill(get_job().get_pid(), SIGINT);
  get_job().wait();
  EXPECT_FALSE(has_process_exited(find_process("daemon")));
}

TEST_F(RankSession, EndsWithTheLauncher) {
  start_job("", kScript);
  ::kill(get_job().get_pid(), SIGKILL);
  EXPECT_TRUE(wait_for_exit("pid"));
}

TEST_F(RankSession, EndsIfItsAgentAndItsLauncherAreKilledTogether) {
  for (const char* script : {kScript, R"(exec setpriv --pdeathsig clear setsid "$@")"}) {
    start_job("", script);
    // A stopped program cannot notice anything by itself.
    ::kill(find_process("pid"), SIGSTOP);
    ASSERT_NO_FATAL_FAILURE(kill_agent_and_launcher());
    EXPECT_TRUE(wait_for_exit("pid")) << script;
  }
}

TEST_F(RankSession, EndsWithBothAsTheFirstProcessOfAPidNamespace) {
  if (!can_isolate("true")) GTEST_SKIP() << "the kernel refuses user namespaces";
  start_job("", R"(exec unshare --map-current-user --pid --fork setsid "$@")", "fault=hang");
  ASSERT_TRUE(wait_for_matches(get_job(), "fault", 1));
  const pid_t program = list_child_processes(find_process("script")).at(0);
  ASSERT_NO_FATAL_FAILURE(kill_agent_and_launcher());
  if (wait_until([&] { return has_process_exited(program); }, std::chrono::seconds(20))) return;
  ::kill(program, SIGKILL);
  FAIL() << "the program is still running";
}

TEST_F(RankSession, EndsWhenItsScriptIsRestarted) {
  start_job("--max-restarts 1", kScript, "fault=hang");
  ASSERT_TRUE(wait_for_matches(get_job(), "fault", 1));
  ::kill(find_process("script"), SIGKILL);
  EXPECT_TRUE(wait_for_exit("pid"));
}

TEST_F(RankSession, EndsWhenItsScriptFailsTheJob) {
  start_job("", kScript, "fault=hang");
  ASSERT_TRUE(wait_for_matches(get_job(), "fault", 1));
  ::kill(find_process("script"), SIGKILL);
  EXPECT_EQ(get_job().wait().exit_status, 128 + SIGKILL);
  EXPECT_TRUE(wait_for_exit("pid"));
}

TEST_F(RankSession, GetsSigterm) {
  start_job("", R"(trap : TERM; setsid "$@"; echo status=$?)", "fault=hang");
  ASSERT_TRUE(wait_for_matches(get_job(), "fault", 1));
  ::kill(get_job().get_pid(), SIGTERM);
  const ProcessResult result = get_job().wait();
  EXPECT_THAT(result.standard_output, testing::HasSubstr("status=143")) << result;
}

TEST_F(RankSession, IsKilledAfterTheGracePeriodIfItOutlivesItsScript) {
  start_job("--grace-period 2s", R"(setsid env --ignore-signal=TERM "$@"; exit)", "fault=hang");
  ASSERT_TRUE(wait_for_matches(get_job(), "fault", 1));
  ::kill(get_job().get_pid(), SIGTERM);
  EXPECT_EQ(get_job().wait().exit_status, 128 + SIGTERM);
  EXPECT_TRUE(wait_for_exit("pid"));
}

TEST_F(RankSession, OnAPseudoTerminalLeavesNoStoppedWrapperAfterASuspension) {
  start_job("--timeout none", R"(exec script -qec "$*" /dev/null)", "fault=hang");
  ASSERT_TRUE(wait_for_matches(get_job(), "fault", 1));
  ::kill(get_job().get_pid(), SIGTSTP);
  ASSERT_TRUE(wait_until([&] { return is_process_stopped(get_job().get_pid()); }));
  std::this_thread::sleep_for(std::chrono::milliseconds(200));  // The program's SIGCHLD must precede the resumption.
  ::kill(get_job().get_pid(), SIGCONT);
  ::kill(find_process("pid"), SIGKILL);
  EXPECT_TRUE(wait_for_exit("script"));
}

TEST_F(RankSession, IsSuspendedWithTheLauncher) {
  start_job("--timeout none", kScript);
  const pid_t program = find_process("pid");
  ::kill(get_job().get_pid(), SIGTSTP);
  EXPECT_TRUE(wait_until([&] { return is_process_stopped(program) && is_process_stopped(get_job().get_pid()); },
                         std::chrono::seconds(20)));
  ::kill(get_job().get_pid(), SIGCONT);
  EXPECT_TRUE(wait_until([&] { return !is_process_stopped(program); }, std::chrono::seconds(20)));
}

using KnownIssueRankSession = RankSession;

// The inner script is in the program's group. The wrapper forwards the signal once the first one has been handled.
TEST_F(KnownIssueRankSession, GetsOneSigtermIfItsWrapperForwardsIt) {
  start_job("--grace-period 60s", R"(setsid sh -c 'trap "echo signalled; touch $0/signalled" TERM
      env --ignore-signal=TERM "$@" & while [ -d "$0" ]; do sleep 0.1; done' "$0" "$@" & inner=$!
      trap 'until [ -e "$0/signalled" ]; do sleep 0.1; done; kill $inner' TERM; echo forwarding; wait; wait)",
            "fault=hang");
  ASSERT_TRUE(wait_for_matches(get_job(), "fault|forwarding", 2));
  ::kill(get_job().get_pid(), SIGTERM);
  ASSERT_TRUE(wait_for_matches(get_job(), "signalled", 1));
  const bool has_second_signal = wait_for_matches(get_job(), "signalled", 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_second_signal), "has_second_signal");
}

}  // namespace
}  // namespace rankscan::test
