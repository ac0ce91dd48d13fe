// Each rank runs a script that starts several programs in turn. A recovery never pairs two different ones.
#include "job_output.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

// `script` calls the program as "$0".
ProcessResult run_script(const std::string& options, const std::string& script) {
  return run_rankscan("run -n 3 --timeout 30s " + options + " --",
                      {"sh", "-c", script, get_program_path("recovering_rank")});
}

void expect_refusal(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_output, HasSubstr("the ranks run different programs of their script"));
}

using ProgramSequence = testing::TestWithParam<std::string>;

TEST_P(ProgramSequence, ARankThatContinuesWithTheNextProgramJoinsNoRecoveryOfTheFirst) {
  expect_refusal(run_script(GetParam(), R"("$0" fault=kill victim=1 recoveries=1 || "$0" steps=10)"));
}

TEST_P(ProgramSequence, ARestartedRankInTheFirstProgramJoinsNoRecoveryOfTheSecond) {
  expect_refusal(run_script(GetParam() + " --max-restarts 1",
                            R"("$0" steps=10 && "$0" fault=kill victim=1 faults=2 recoveries=2)"));
}

TEST_P(ProgramSequence, AScriptMayRetryItsProgram) {
  const std::string program = R"("$0" fault=kill victim=1 recoveries=1)";
  expect_finished(run_script(GetParam(), program + " || " + program), 3, 1);
}

TEST_P(ProgramSequence, RanksWithTheirOwnArgumentsMayBeRestarted) {
  expect_finished(run_script(GetParam() + " --max-restarts 1",
                             R"("$0" fault=kill victim=1 recoveries=1 unused=$RANKSCAN_RANK$RANKSCAN_RESTART_COUNT)"),
                  3, 1);
}

// The agent is stopped from before the rank connects until after it has been killed.
TEST_P(ProgramSequence, AProcessThatDiesBeforeTheAgentReadsItsRequestIsNoProgram) {
  const ProcessResult result = run_script(GetParam() + " --max-restarts 1", R"(
      if [ "$RANKSCAN_RANK $RANKSCAN_RESTART_COUNT" = "1 0" ]; then
        sleep 0.3; kill -STOP $PPID; (sleep 0.5; kill -KILL $$; sleep 0.1; kill -CONT $PPID) &
      fi
      exec "$0" unused=$RANKSCAN_RANK)");
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(find_matches(result.standard_output, "finished recoveries").size(), 3U) << result;
}

INSTANTIATE_TEST_SUITE_P(Hosts, ProgramSequence, testing::Values("", "--virtual-nodes 3"),
                         [](const auto& test) { return test.param.empty() ? "One" : "Three"; });

}  // namespace
}  // namespace rankscan::test
