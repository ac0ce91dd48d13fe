// Hosts return with their disks, but the job fails. See journal/bugs/tests/open-bugs.md.
#include <gtest/gtest-spi.h>

#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

class KnownIssueReturnedHost : public ClusterTest {
 protected:
  void expect_failed_job(const std::string& cause) {
    open_gate();
    const ProcessResult result = wait_for_exit(0);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result, cause);
  }
};

using PausedHost = ClusterTest;

TEST_F(PausedHost, ItGetsItsRanksBackInTheStageSoThatLaterCallsArePossible) {
  define_program(3, "", "stage_rank", "tasks");
  for (const int machine : {0, 1, 2}) start_machine(machine);
  ASSERT_TRUE(wait_for_log(2, "stage rank=. hosts=3", 2));
  signal_process_tree(get_launcher(2), SIGSTOP);
  ASSERT_TRUE(wait_for_log(0, "stage rank=. hosts=2"));
  const std::size_t line_count = count_matches(2, "stage rank=. hosts=3");
  signal_process_tree(get_launcher(2), SIGCONT);
  ASSERT_TRUE(wait_for_log(2, "stage rank=. hosts=3", line_count + 2));
  open_gate();
  expect_exit_status({0, 1, 2}, 0);
}

// The stage ends before the host has got its ranks back.
TEST_F(KnownIssueReturnedHost, APauseInAStageLeavesLaterCallsPossible) {
  define_program(3, "", "stage_rank", "call-after");
  start_job(3);
  signal_process_tree(get_launcher(2), SIGSTOP);
  ASSERT_TRUE(wait_for_log(0, "stage rank=. hosts=2"));
  signal_process_tree(get_launcher(2), SIGCONT);
  ASSERT_TRUE(wait_for_log(2, "without ranks"));
  expect_failed_job("ranks have moved to hosts that may lack their input");
}

// Machines 1 and 2 have the output of a loop that has returned. The exit of their new ranks would end the job too
// early.
TEST_F(KnownIssueReturnedHost, OutputSurvivesARebootOfAllItsHosts) {
  for (const char* name : {"subgroup", "early", "declare", "linger"})
    create_directory(get_output_directory().parent_path() / name);
  define_program(3, "", "finished_loop_rank");
  for (const int machine : {0, 1, 2}) start_machine(machine);
  for (const int machine : {0, 1, 2}) ASSERT_TRUE(wait_for_log(machine, "the loop has returned", 2));
  for (const int machine : {1, 2}) {
    crash_machine(machine);
    start_machine(machine);
    ASSERT_TRUE(wait_until([&] { return read_status(machine).at("is_voter") == true; }));
  }
  expect_failed_job("hosts 1-2");
}

}  // namespace
}  // namespace rankscan::test
