// The output directory: its records, and what the replay does with one that is damaged or in use.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "replay/replay_job.hpp"
#include "storage/format/checkpoint_file.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kJob = "-n 5 --virtual-nodes 2 --generate 40000 --steps 100";

class ReplayOutput : public testing::Test {
 protected:
  void SetUp() override {
    result = run_replay(kJob, {"--output", output_directory});
    expected_records = describe_records(output_directory);
  }

  void expect_refusal(const std::string& command, const std::string& message) const {
    const auto hashes = hash_files(output_directory);
    const ProcessResult refusal = run_rankscan(command, {output_directory});
    EXPECT_EQ(refusal.exit_status, 1) << refusal;
    EXPECT_THAT(refusal.standard_error, HasSubstr(message));
    EXPECT_EQ(hash_files(output_directory), hashes);
  }

  // Returns the step at which the replay resumed.
  int expect_resume_to_restore_records() {
    const nlohmann::json resumed = run_replay(kJob, {"--resume", "--output", output_directory});
    EXPECT_EQ(resumed["digest"], result["digest"]);
    EXPECT_EQ(describe_records(output_directory), expected_records);
    return resumed["first_step"];
  }

  [[nodiscard]] ProcessResult run_example() const {
    return Subprocess({"/usr/bin/python3", RANKSCAN_SOURCE_DIRECTORY "/examples/map_records.py", output_directory},
                      {"PATH=" + std::filesystem::path(get_program_path("rankscan")).parent_path().string()})
        .wait();
  }

  TemporaryDirectory directory;
  std::filesystem::path output_directory = directory.get_path() / "nested/output";
  nlohmann::json result;
  std::string expected_records;
};

TEST_F(ReplayOutput, RecordsMatchTheDigestAndDoNotDependOnTheLayout) {
  EXPECT_THAT(run_rankscan("records --check", {output_directory}).standard_output,
              HasSubstr(result["digest"].get<std::string>()));
  run_replay("-n 1 --generate 40000 --steps 3 --commit blocking", {"--output", directory.get_path() / "other"});
  const std::string records = run_rankscan("records --binary", {output_directory}).standard_output;
  EXPECT_EQ(records.size(), 64 * result["record_count"].get<std::size_t>());
  EXPECT_TRUE(records == run_rankscan("records --binary", {directory.get_path() / "other"}).standard_output);
}

TEST_F(ReplayOutput, RanksThatOutnumberTheCoresWriteTheSameRecordsWithDirectIo) {
  run_replay(fmt::format("-n {} --generate 40000 --steps 100", sysconf(_SC_NPROCESSORS_ONLN) + 1),
             {"--output", directory.get_path() / "direct"});
  EXPECT_EQ(describe_records(directory.get_path() / "direct"), expected_records);
}

TEST_F(ReplayOutput, TheNumPyExampleReadsOnlyIntactRecords) {
  std::string expected;
  for (const nlohmann::json& book : result["books"])
    expected += fmt::format("{} {}\n", book.value("symbol", ""), book.value("position", ""));
  EXPECT_EQ(run_example().standard_output, expected);

  // The high half of a record's event index.
  std::fstream(output_directory / "part-00001", std::ios::in | std::ios::out).seekp(6 * 64 + 4).put('\1').flush();
  const ProcessResult refusal = run_example();
  EXPECT_EQ(refusal.exit_status, 1) << refusal;
  EXPECT_EQ(refusal.standard_output, "");
  expect_resume_to_restore_records();
  EXPECT_EQ(run_example().standard_output, expected);
}

TEST_F(ReplayOutput, TheNumPyExampleNamesTheAccountOfEachBook) {
  const std::filesystem::path trades_path = directory.get_path() / "trades.csv";
  std::ofstream(trades_path) << "client,symbol,side,quantity,price\nx,ACME,buy,7,18\ny,ACME,sell,4,19\n";
  output_directory = directory.get_path() / "accounts";
  run_replay("-n 2 --account-column client", {"--trades", trades_path, "--output", output_directory});
  EXPECT_EQ(run_example().standard_output, "x ACME 7\ny ACME -4\n");
}

// On a file system without a device, both counts are 0.
TEST_F(ReplayOutput, ACheckReadsTheDeviceAlthoughTheFilesAreCached) {
  const auto count_device_blocks = [&](const std::string& command) {
    rusage before{};
    rusage after{};
    ::getrusage(RUSAGE_CHILDREN, &before);
    EXPECT_EQ(run_rankscan(command, {output_directory}).exit_status, 0);
    ::getrusage(RUSAGE_CHILDREN, &after);
    return after.ru_inblock - before.ru_inblock;
  };
  const storage::Directory stored(storage::get_kernel_file_system(), output_directory);
  for (const auto& [name, hash] : hash_files(output_directory)) stored.flush_file(name);
  const auto uncached_block_count = count_device_blocks("records --binary");
  EXPECT_GE(count_device_blocks("records --check"), uncached_block_count / 2);
}

TEST_F(ReplayOutput, PrintsARangeOfRecords) {
  EXPECT_THAT(run_rankscan("records --offset 30000 --count 2", {output_directory}).standard_output,
              testing::MatchesRegex("offset,event,[a-z,]*\n30000,[^\n]*\n30001,[^\n]*\n"));
}

TEST_F(ReplayOutput, RefusesADirectoryThatHoldsARun) {
  expect_refusal(fmt::format("replay {} --output", kJob), "already holds a run");
}

TEST_F(ReplayOutput, ARepeatedReplayPrintsOnlyItsRefusal) {
  EXPECT_THAT(run_rankscan(fmt::format("replay {} --output", kJob), {output_directory}).standard_error,
              testing::MatchesRegex("rankscan: error: [^\n]* already holds a run; [^\n]*\n"));
}

TEST_F(ReplayOutput, AResumeWithOtherOpeningBooksNamesThem) {
  const std::filesystem::path opening_path = directory.get_path() / "opening.csv";
  std::ofstream(opening_path) << "symbol,position\nBOOK-0,5\n";
  expect_refusal(fmt::format("replay {} --opening {} --resume --output", kJob, opening_path.string()),
                 "the --opening books differ");
}

TEST_F(ReplayOutput, RefusesToResumeAnotherRun) {
  expect_refusal(fmt::format("replay {} --seed 2 --resume --output", kJob), "input fingerprint");
  expect_refusal(fmt::format("replay {} --fee-bps 1 --resume --output", kJob), "--fee-bps is 2.5, not 1");
  for (const std::string& name : list_checkpoint_names(output_directory))
    std::filesystem::remove(output_directory / name);
  expect_refusal("replay -n 5 --generate 40000 --steps 99 --resume --output", "--steps is 100, not 99");
}

TEST_F(ReplayOutput, ResumingACompleteRunComputesNothing) {
  const auto hashes = hash_files(output_directory);
  EXPECT_EQ(expect_resume_to_restore_records(), 100);
  // The default of --steps depends on -n, so a resume takes the stored value.
  EXPECT_EQ(run_replay("-n 3 --generate 40000 --resume", {"--output", output_directory})["first_step"], 100);
  EXPECT_EQ(hash_files(output_directory), hashes);
}

TEST_F(ReplayOutput, ReportsAndRecomputesATornCheckpoint) {
  for (const std::string& name : list_checkpoint_names(output_directory))
    std::filesystem::resize_file(output_directory / name, 200);
  expect_refusal("records --check", "not a valid checkpoint");
  EXPECT_EQ(expect_resume_to_restore_records(), 0);
}

TEST_F(ReplayOutput, IgnoresACheckpointPastTheLastStep) {
  const storage::Directory stored(storage::get_kernel_file_system(), output_directory);
  storage::CheckpointFile file =
      storage::decode_checkpoint(stored.read_file(*list_checkpoint_names(output_directory).rbegin()).value()).value();
  file.checkpoint.step = 101;
  storage::CheckpointWriter(stored, file.run_id, 101).write_checkpoint(file.checkpoint);
  EXPECT_EQ(expect_resume_to_restore_records(), 100);
}

TEST_F(ReplayOutput, RecomputesTheFilesOfALostDisk) {
  std::filesystem::remove(output_directory / "part-00003");
  std::filesystem::resize_file(output_directory / "part-00004", 0);
  expect_refusal("records --check", "part-00003 is missing");
  expect_resume_to_restore_records();
}

TEST_F(ReplayOutput, RecomputesTwoCorruptFilesInOneResume) {
  corrupt_file(output_directory / "part-00001", file_size(output_directory / "part-00001") / 2);
  resize_file(output_directory / "part-00002", file_size(output_directory / "part-00002") / 2 + 1);
  expect_refusal("records --check", "is truncated or corrupt");
  expect_resume_to_restore_records();
}

TEST_F(ReplayOutput, DetectsAndRecomputesCorruptRecords) {
  corrupt_file(output_directory / "part-00001", file_size(output_directory / "part-00001") / 2);
  expect_refusal("records --check", "part-00001 is truncated or corrupt");
  expect_resume_to_restore_records();
  resize_file(output_directory / "part-00002", file_size(output_directory / "part-00002") / 2 + 1);
  expect_refusal("records --check", "part-00002 is truncated or corrupt");
  expect_resume_to_restore_records();
}

// A file size limit on one rank fails its writes as a full disk does. The link delay keeps the job running until then.
TEST(ReplayFullDisk, StopsTheJobAndLetsItResume) {
  const TemporaryDirectory directory;
  const std::string job = "-n 4 --virtual-nodes 2 --generate 100000 --steps 5000 --checkpoint-interval 10ms --output " +
                          directory.get_path().string();
  Subprocess launcher(make_rankscan_command("replay --window 1 --link-delay 1ms " + job));
  ASSERT_TRUE(wait_until([&] { return read_saved_step(directory.get_path()) > 0; }));
  const rlim_t max_bytes = std::filesystem::file_size(directory.get_path() / "part-00003") + 1000;
  const rlimit limit{max_bytes, max_bytes};
  const pid_t process = find_rank_process(launcher, 3);
  ASSERT_NE(process, 0);
  ASSERT_EQ(prlimit(process, RLIMIT_FSIZE, &limit, nullptr), 0);
  const ProcessResult failure = launcher.wait();
  EXPECT_EQ(failure.exit_status, 1) << failure;
  EXPECT_THAT(failure.standard_error, testing::AllOf(HasSubstr("part-00003"), HasSubstr("File too large")));
  EXPECT_THAT(failure.standard_error, HasSubstr("resource-exhausted"));
  EXPECT_EQ(run_rankscan("records --check --partial", {directory.get_path()}).exit_status, 0);

  EXPECT_EQ(run_replay(job + " --resume --verify")["verified"], true);
  EXPECT_EQ(run_rankscan("records --check", {directory.get_path()}).exit_status, 0);
}

// The file system exists only in the namespace, so the script copies what the failed job left in it.
TEST(ReplayFullDisk, AFullFileSystemStopsTheJobAndLetsItResume) {
  const TemporaryDirectory small_directory;
  const TemporaryDirectory directory;
  const std::string small_path = small_directory.get_path();
  const std::string setup = "mount -t tmpfs -o size=2m none " + small_path;
  if (!can_isolate(setup)) GTEST_SKIP() << "cannot mount a tmpfs in a user namespace";
  const std::string job = "-n 4 --virtual-nodes 2 --generate 200000 --steps 20000 --checkpoint-interval 1ms --output ";
  const std::string script = fmt::format(R"("$0" replay {0}{1}; status=$?; cp {1}/* {2}; exit $status)", job,
                                         small_path, directory.get_path().string());
  const ProcessResult failure =
      Subprocess(make_isolated_command(setup, {"sh", "-c", script, get_program_path("rankscan")})).wait();
  EXPECT_EQ(failure.exit_status, 1) << failure;
  EXPECT_THAT(failure.standard_error, HasSubstr("No space left on device"));
  EXPECT_THAT(failure.standard_error, HasSubstr("resource-exhausted"));

  EXPECT_EQ(run_replay(job + directory.get_path().string() + " --resume --verify")["verified"], true);
  EXPECT_EQ(run_rankscan("records --check", {directory.get_path()}).exit_status, 0);
}

}  // namespace
}  // namespace rankscan::test
