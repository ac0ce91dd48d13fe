// A step loop whose input is a data set.
#include <numeric>

#include "data_set/data_set_job.hpp"
#include "rankscan/output.hpp"

namespace rankscan::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class LoopInput : public DataSetJob {
 protected:
  LoopInput() { program_ = "input_loop_rank"; }

  // The records sum to the digest, which the program has checked.
  void expect_result_and_output(const std::vector<int>& hosts) {
    const std::string digest = expect_success();
    std::vector<std::filesystem::path> directories;
    directories.reserve(hosts.size());
    for (const int host : hosts) directories.push_back(get_directory(host) += "-output");
    OutputReader reader(directories);
    std::vector<std::uint64_t> records(reader.get_step_count() * kPartitionCount + 1);
    EXPECT_EQ(reader.read(std::as_writable_bytes(std::span(records))), (records.size() - 1) * sizeof(std::uint64_t));
    EXPECT_EQ(fmt::format("{:016x}", std::accumulate(records.begin(), records.end(), std::uint64_t{0})), digest);
  }

  void start_job_until_steps(int host_count) { start_job_until_gate(host_count, "steps", 0); }
};

TEST_F(LoopInput, AnInitialCarryThatOnlyRank0HasIsRefusedWithoutAFault) {
  settings_["LOCAL_INITIAL"] = "1";
  start_machine("-n 3");
  EXPECT_THAT(wait_for_job(1), HasSubstr("the initial carry differs between ranks"));
}

TEST_F(LoopInput, GivesTheCountsAndIdentifiesTheRun) {
  start_machine("-n 20");
  expect_result_and_output({0});
  start_machine("-n 3");
  EXPECT_THAT(wait_for_job(0), HasSubstr("first step 1500"));
  settings_["PARTITIONS"] = "3";
  start_machine("-n 3");
  EXPECT_THAT(wait_for_job(1), HasSubstr("partition_count is 3, but the input has 1500 steps and 13 partitions"));
  settings_ = {{"SALT", "1"}};
  std::filesystem::remove_all(get_directory(0));
  start_machine("-n 3");
  EXPECT_THAT(wait_for_job(1), HasSubstr("belongs to another run: its input data set's fingerprint is"));
}

TEST_F(LoopInput, ChangedInputIsRefusedWithAnIdentityThatAllowsAnotherRankCount) {
  settings_ = {{"DAY", "monday"}, {"OTHER_RANK_COUNT", "1"}};
  start_machine("-n 2");
  expect_success();
  settings_["SALT"] = "1";
  std::filesystem::remove_all(get_directory(0));
  start_machine("-n 2");
  EXPECT_THAT(wait_for_job(1), HasSubstr("belongs to another run: its input data set's fingerprint is"));
}

TEST_F(LoopInput, ASecondLoopOnTheSameInputNeedsAnIdentity) {
  settings_["SECOND_LOOP"] = "1";
  start_machine("-n 2");
  EXPECT_THAT(wait_for_job(1), HasSubstr("this step loop has the settings of an earlier one"));
}

TEST_F(LoopInput, SurvivesAHostThatIsLostWithItsDisk) {
  start_job_until_steps(4);
  destroy_host(1);
  open_gate();
  expect_result_and_output({0, 2, 3});
}

TEST_F(LoopInput, ResumesOnOtherHostsThatLackTheCells) {
  start_job_until_steps(2);
  kill_host(0);
  kill_host(1);
  open_gate();
  start_job(5);
  expect_result_and_output({0, 1, 2, 3, 4});
}

TEST_F(LoopInput, WaitsForTheOnlyHostThatHasAPartition) {
  settings_["COPIES"] = "1";
  start_job_until_steps(3);
  kill_host(2);
  open_gate();
  wait_for_message(0, "because no reachable host has an intact copy of partition");
  start_host(2);
  expect_result_and_output({0, 1, 2});
}

TEST_F(LoopInput, TheWaitEndsWithTheRecoverTimeout) {
  settings_["COPIES"] = "1";
  options_ = "--recover-timeout 4s";
  start_job_until_steps(3);
  kill_host(2);
  open_gate();
  EXPECT_THAT(wait_for_job(1), ContainsRegex("failed with unavailable: .*no reachable host has an intact copy"));
}

TEST_F(LoopInput, AStopEndsTheWait) {
  settings_["COPIES"] = "1";
  start_job_until_steps(3);
  kill_host(2);
  wait_for_message(0, "because no reachable host has an intact copy of partition");
  for (const int host : {0, 1}) ::kill(hosts_.at(host)->get_pid(), SIGTERM);
  for (const int host : {0, 1}) {
    const ProcessResult result = wait_for_host(host);
    EXPECT_THAT(result.standard_output, HasSubstr("failed with interrupted: the job was stopped after"));
  }
}

TEST_F(LoopInput, ALoopWithoutInputReplacesLostCopiesAndItsMovedRanksReadThem) {
  settings_["OWN_READER"] = "1";
  start_job_until_steps(3);
  destroy_host(1);
  ASSERT_TRUE(wait_until([&] { return count_min_copies({0, 2}) == 2; }));
  open_gate();
  expect_result_and_output({0, 2});
}

TEST_F(LoopInput, ADrainCopiesTheOnlyCellsOfItsHost) {
  settings_["COPIES"] = "1";
  start_job_until_steps(3);
  ::kill(hosts_.at(1)->get_pid(), SIGTERM);
  wait_for_host(1);
  std::filesystem::remove_all(get_directory(1).parent_path());
  open_gate();
  expect_result_and_output({0, 2});
}

TEST_F(LoopInput, DamageInAllCopiesNamesTheStepAndThePartition) {
  start_machine("-n 2");
  expect_success();
  std::filesystem::remove_all(get_directory(0) += "-output");
  const std::filesystem::path path = list_files(0, ".cells").at(0);
  corrupt_file(path, std::filesystem::file_size(path) / 2);
  settings_["OPEN"] = "1";
  start_machine("-n 2");
  EXPECT_THAT(wait_for_job(1),
              ContainsRegex("invalid-argument: step [0-9]+: reading the input failed on partition [0-9]+: .*damaged"));
}

}  // namespace
}  // namespace rankscan::test
