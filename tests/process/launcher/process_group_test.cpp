// timeout(1) runs each rank's program in a new process group.

#include <algorithm>
#include <csignal>
#include <fstream>

#include "job_output.hpp"
#include "system/process_info.hpp"

namespace rankscan::test {
namespace {

// Each program prints its host, its process and its agent, and runs until it is signalled or its wrapper times out.
class RankProcessGroup : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(wait_for_matches(job_, "started", 2)); }
  void TearDown() override {
    for (const pid_t process : list_processes(R"(program=(\d+))")) {
      if (read_command_line(process).find(directory_.get_path()) != std::string::npos) ::kill(process, SIGKILL);
    }
  }

  [[nodiscard]] std::vector<pid_t> list_processes(const std::string& pattern) const {
    std::vector<pid_t> processes;
    for (const std::string& match : find_matches(job_.read_standard_output(), pattern))
      processes.push_back(std::stoi(match));
    return processes;
  }
  Subprocess& get_job() { return job_; }

 private:
  static constexpr const char* kScript = R"(timeout 100 sh -c 'trap "echo handled; exit 0" TERM
      echo "host=$RANKSCAN_HOST program=$$ agent=$1 started"; while :; do sleep 0.1; done' "$0" $PPID; exit)";

  TemporaryDirectory directory_;  // Its path identifies the programs.
  Subprocess job_{make_rankscan_command("run -n 2 --virtual-nodes 2 --max-restarts 1 --",
                                        {"sh", "-c", std::string("trap : TERM; ") + kScript, directory_.get_path()})};
};

TEST_F(RankProcessGroup, EndsWithItsAgent) {
  const pid_t other_program = list_processes(R"(host=0 program=(\d+))").at(0);
  const pid_t program = list_processes(R"(host=1 program=(\d+))").at(0);
  ::kill(list_processes(R"(host=1 program=\d+ agent=(\d+))").at(0), SIGKILL);
  ASSERT_TRUE(wait_for_matches(get_job(), "started", 3));
  EXPECT_TRUE(wait_until([&] { return has_process_exited(program); }, std::chrono::seconds(20)));
  EXPECT_FALSE(has_process_exited(other_program));
}

TEST_F(RankProcessGroup, EndsWithTheLauncher) {
  ::kill(get_job().get_pid(), SIGKILL);
  EXPECT_TRUE(wait_until([&] { return std::ranges::all_of(list_processes(R"(program=(\d+))"), has_process_exited); },
                         std::chrono::seconds(20)));
}

TEST_F(RankProcessGroup, GetsSigterm) {
  ::kill(get_job().get_pid(), SIGTERM);
  const ProcessResult result = get_job().wait();
  EXPECT_THAT(result.standard_output,
              testing::AllOf(testing::HasSubstr("[0] handled"), testing::HasSubstr("[1] handled")))
      << result;
}

TEST_F(RankProcessGroup, IsSuspendedWithTheLauncher) {
  const auto is_stopped = [](pid_t process) {
    std::string status;
    std::getline(std::ifstream("/proc/" + std::to_string(process) + "/stat"), status);
    // A shell waits uninterruptibly for a child that has stopped between vfork() and exec().
    return status.find(") T ") != std::string::npos || status.find("(sh) D ") != std::string::npos;
  };
  std::vector<pid_t> processes = list_processes(R"(program=(\d+))");
  processes.push_back(get_job().get_pid());
  ::kill(get_job().get_pid(), SIGTSTP);
  EXPECT_TRUE(wait_until([&] { return std::ranges::all_of(processes, is_stopped); }, std::chrono::seconds(20)));
  ::kill(get_job().get_pid(), SIGCONT);
  EXPECT_TRUE(wait_until([&] { return std::ranges::none_of(processes, is_stopped); }, std::chrono::seconds(20)));
}

TEST(LaterProcessGroup, GetsSigtermAfterAnEarlierProgramHasClosedItsCommunicator) {
  constexpr const char* kScript = R"(trap : TERM; "$0" && timeout 100 sh -c 'trap "echo handled; exit 0" TERM
      echo started; for index in $(seq 200); do sleep 0.1; done'; exit)";
  Subprocess job(make_rankscan_command("run -n 1 --", {"sh", "-c", kScript, get_program_path("recovering_rank")}));
  ASSERT_TRUE(wait_for_matches(job, "started", 1));
  ::kill(job.get_pid(), SIGTERM);
  const ProcessResult result = job.wait();
  EXPECT_THAT(result.standard_output, testing::HasSubstr("handled")) << result;
}

TEST(OrphanedProgram, IsKilledBeforeTheLauncherExits) {
  constexpr const char* kScript =
      R"(timeout 100 sh -c 'trap "" TERM; echo "program=$$ started"; exec sleep 100'; exit)";
  Subprocess job(make_rankscan_command("run -n 1 --", {"sh", "-c", kScript}));
  ASSERT_TRUE(wait_for_matches(job, "started", 1));
  ::kill(job.get_pid(), SIGTERM);
  const pid_t program = std::stoi(find_matches(job.wait().standard_output, R"(program=(\d+))").at(0));
  const bool has_exited = has_process_exited(program);
  if (!has_exited) ::kill(program, SIGKILL);
  EXPECT_TRUE(has_exited);
}

void expect_orphan_to_finish(const std::string& options) {
  constexpr const char* kScript = R"(timeout 100 sh -c 'trap "trap \"\" TERM; sleep 1; echo saved; exit" TERM
      echo started; for index in $(seq 200); do sleep 0.1; done'; exit)";
  Subprocess job(make_rankscan_command("run -n 1 " + options + " --", {"sh", "-c", kScript}));
  ASSERT_TRUE(wait_for_matches(job, "started", 1));
  ::kill(job.get_pid(), SIGTERM);
  const ProcessResult result = job.wait();
  EXPECT_THAT(result.standard_output, testing::HasSubstr("[0] saved")) << result;
  EXPECT_THAT(result.standard_error, testing::Not(testing::HasSubstr("--grace-period"))) << result;
}

TEST(OrphanedProgram, MayFinishWithinTheGracePeriod) { expect_orphan_to_finish(""); }

TEST(OrphanedProgram, MayFinishWithinAnUnlimitedGracePeriod) { expect_orphan_to_finish("--grace-period none"); }

// The daemon never reaps timeout(1). See journal/bugs/processes/program-outlives-its-script.md.
TEST(OrphanedProgram, AGroupWithOnlyAZombieDelaysNoStop) {
  constexpr const char* kScript = R"((timeout 100 sh -c 'echo started; exec sleep 100' &
      exec setsid sh -c 'echo daemon=$$; exec sleep 100 >/dev/null 2>&1') & sleep 100)";
  Subprocess job(make_rankscan_command("run -n 1 --grace-period 20s --", {"sh", "-c", kScript}));
  ASSERT_TRUE(wait_for_matches(job, R"(started|daemon=\d+)", 2));
  const pid_t daemon = std::stoi(find_matches(job.read_standard_output(), R"(daemon=(\d+))").at(0));
  EXPECT_TRUE(wait_until([&] { return read_command_line(daemon).starts_with("sleep"); }));
  ::kill(job.get_pid(), SIGTERM);
  const std::string errors = job.wait().standard_error;
  ::kill(daemon, SIGKILL);
  EXPECT_THAT(errors, testing::Not(testing::HasSubstr("--grace-period")));
}

}  // namespace
}  // namespace rankscan::test
