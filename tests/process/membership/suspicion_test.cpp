// Faults in a stage with default options. A call's deadline would report each of them as "timeout of 30s".
#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

class SupervisedStage : public ClusterTest {
 protected:
  void start_stage(const std::string& options = "", const std::string& mode = "") {
    define_program(3, options, "supervised_rank", mode);
    start_job(3);
    for (const int machine : {0, 1, 2}) ASSERT_TRUE(wait_for_log(machine, "stage rank", 2));
  }
  void finish_stage(const std::vector<int>& machines) {
    open_gate();
    expect_exit_status(machines, 0);
    EXPECT_EQ(count_matches_in_exited_logs("timeout of"), 0U);
  }
};

TEST_F(SupervisedStage, ALateRankFailsNoCallAndTheTimeoutIsRestoredAfterwards) {
  start_stage("", "late");
  finish_stage({0, 1, 2});
  EXPECT_GE(count_matches_in_exited_logs(R"(stage rank=\d hosts=\d timeout=30 )"), 6U);
  EXPECT_GE(count_matches_in_exited_logs(R"(end rank=\d hosts=\d timeout=2 )"), 6U);
}

TEST_F(SupervisedStage, AnExplicitTimeoutApplies) {
  start_stage("--timeout 1s", "late");
  EXPECT_TRUE(wait_for_log(0, "timeout of 1s: rank 0"));
}

TEST_F(SupervisedStage, AnExplicitTimeoutThatEqualsTheDefaultApplies) {
  start_stage("--timeout 2s");
  EXPECT_TRUE(wait_for_log(0, R"(stage rank=0 hosts=\d timeout=2 )"));
}

TEST_F(SupervisedStage, AKilledHostIsTakenOver) {
  start_stage();
  crash_machine(2);
  ASSERT_TRUE(wait_for_log(0, "takeover: moving ranks 4-5 from lost host 2"));
  finish_stage({0, 1});
  EXPECT_GT(count_matches_in_exited_logs("no heartbeat of host 2"), 0U);
}

TEST_F(SupervisedStage, AHostThatIsCutOffHasNoQuorumAndIsTakenOver) {
  start_stage();
  block_links({0}, {1, 2});
  ASSERT_TRUE(wait_for_log(1, "takeover: moving ranks 0-1 from lost host 0"));
  ASSERT_TRUE(wait_for_log(0, "no-quorum"));
  finish_stage({1, 2});
}

TEST_F(SupervisedStage, ABrokenLinkEndsTheEpoch) {
  start_stage();
  block_links({1}, {2});
  EXPECT_TRUE(wait_for_log(0, "no heartbeat of host [12]"));
  ASSERT_TRUE(wait_for_log(0, "stage rank=. hosts=2"));
  heal_links();
  finish_stage({0});
}

TEST_F(SupervisedStage, AStoppedRankIsRestarted) {
  start_stage();
  const std::string output = get_launcher(1).read_standard_output();
  ASSERT_EQ(::kill(std::stoi(find_matches(output, R"(rank=3 .* pid=(\d+))").back()), SIGSTOP), 0);
  ASSERT_TRUE(wait_for_log(1, "rank 3 was stopped or hung for 500ms"));
  finish_stage({0, 1, 2});
}

}  // namespace
}  // namespace rankscan::test
