// A replay never combines two inputs, or two divisions of one input among the ranks.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <csignal>
#include <fstream>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"
#include "storage/format/manifest.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

class ChangedInput : public testing::Test {
 protected:
  [[nodiscard]] std::string get_path(const std::string& name) const { return directory_.get_path() / name; }

  [[nodiscard]] std::string convert_events(const std::string& name, const std::string& options) const {
    EXPECT_EQ(run_rankscan("convert " + options, {get_path(name)}).exit_status, 0);
    return get_path(name);
  }

  static std::string get_stored_path(const std::string& name) {
    return std::filesystem::path(RANKSCAN_SOURCE_DIRECTORY) / "tests/process/replay/stored" / name;
  }

  void expect_refusal(const std::string& options,
                      const std::string& message = "its division of a step among the ranks is") const {
    const auto hashes = hash_files(get_path("output"));
    const ProcessResult result = run_rankscan("replay --resume " + options, {"--output", get_path("output")});
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
    EXPECT_EQ(hash_files(get_path("output")), hashes);
  }

  // Replaces the output's manifest with the one that an earlier release, which lacked the parameter, would have
  // written.
  void remove_stored_parameter(const std::string& name_prefix, const std::string& directory_name = "output") const {
    const storage::Directory output(storage::get_kernel_file_system(), get_path(directory_name));
    storage::Manifest manifest = storage::read_manifest(output).value();
    ASSERT_EQ(std::erase_if(manifest.identity, [&](const auto& entry) { return entry.first.starts_with(name_prefix); }),
              1);
    manifest.needs_commit_record = false;
    output.remove_file(storage::kManifestName);
    storage::publish_manifest(output, manifest);
  }

  // Host 0 uses the directory "output".
  [[nodiscard]] std::array<ProcessResult, 2> resume_on_two_hosts(const std::string& options,
                                                                 const std::string& other_directory_name,
                                                                 const std::string& shares_path = "") const {
    const TemporaryDirectory key_directory;
    const std::string key_file = create_key_file(key_directory);
    const auto start_host = [&](int host, const std::string& name) {
      const std::string input = shares_path.empty() ? "" : fmt::format(" --trades {}/host-{}", shares_path, host);
      return Subprocess(make_rankscan_command(
          fmt::format("replay --resume --nodes 2 --node-rank {} --rendezvous {} {}", host, make_rendezvous(),
                      options + input),
          {"--key-file", key_file, "--state-directory", get_path("state"), "--output", get_path(name)}));
    };
    std::array hosts{start_host(0, "output"), start_host(1, other_directory_name)};
    return {hosts[0].wait(), hosts[1].wait()};
  }

  // With its link delay the job takes minutes, so it ends only by the error.
  [[nodiscard]] std::vector<std::string> make_slow_command(const std::string& input_path) const {
    return make_rankscan_command(
        "replay -n 2 --virtual-nodes 2 --link-delay 2ms --window 1 --steps 50000 --checkpoint-interval 1ms",
        {"--trades", input_path, "--output", get_path("output")});
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(ChangedInput, GeneratedEventsAndTheirShardsDoNotResumeEachOther) {
  const std::string generated = "-n 2 --steps 20 --generate 400";
  const std::string shards = "-n 2 --fee-bps 2.5 --trades " + convert_events("shards", generated);
  for (const auto& [first, second] : {std::pair(generated, shards), std::pair(shards, generated)}) {
    std::filesystem::remove_all(get_path("output"));
    run_replay(first, {"--output", get_path("output")});
    expect_refusal(second);
  }
}

TEST_F(ChangedInput, ARunOfAnEarlierReleaseResumesOnlyWithItsOwnDivision) {
  const std::string generated = "-n 2 --steps 70 --generate 280 --seed 7 --books 3";
  const std::string shards = "-n 2 --fee-bps 2.5 --trades " + get_stored_path("0.2.0/shards");
  run_replay(generated, {"--output", get_path("expected")});
  for (const auto& [name, same, other] :
       {std::tuple("0.2.0/generated-run", generated, shards), std::tuple("0.2.0/shards-run", shards, generated)}) {
    std::filesystem::remove_all(get_path("output"));
    std::filesystem::copy(get_stored_path(name), get_path("output"));
    expect_refusal(other);
    const std::uint64_t saved_step = read_saved_step(get_path("output"));
    EXPECT_EQ(run_replay(same + " --resume", {"--output", get_path("output")})["first_step"], saved_step);
    EXPECT_EQ(describe_records(get_path("output")), describe_records(get_path("expected")));
  }
}

TEST_F(ChangedInput, AGeneratedRunOfFormatVersion1DoesNotResumeFromShards) {
  std::filesystem::copy(get_stored_path("0.1.0/generated-run"), get_path("output"));
  expect_refusal("-n 2 --fee-bps 2.5 --trades " +
                 convert_events("shards", "-n 2 --steps 70 --generate 70 --seed 7 --books 3"));
}

// In step 0, --generate gives all events to rank 0. The empty output of rank 1 fits any division.
TEST_F(ChangedInput, AnEarlierRunWhoseRecordsDoNotShowTheirDivisionResumesOnlyIfNoneCanBeMissing) {
  const std::string generated = "-n 2 --steps 1 --generate 400";
  run_replay(generated, {"--output", get_path("output")});
  const std::string records = describe_records(get_path("output"));
  remove_stored_parameter("division");
  std::filesystem::remove(get_path("output/part-00000"));
  expect_refusal("-n 2 --fee-bps 2.5 --trades " + convert_events("shards", generated));
  run_replay(generated + " --resume", {"--output", get_path("output")});
  EXPECT_EQ(describe_records(get_path("output")), records);
}

// The host with the directory "absent" misses the resume that converts the file for another rank count.
TEST_F(ChangedInput, AResumeReplacesTheEventsThatAReturnedHostHasForAnotherRankCount) {
  std::ofstream(get_path("trades.csv")) << "symbol,side,quantity,price\nA,buy,1,2\nB,sell,3,4\nA,buy,5,6\n";
  const std::string trades = " --trades " + get_path("trades.csv");
  for (const ProcessResult& result : resume_on_two_hosts("-n 2" + trades, "absent")) {
    ASSERT_EQ(result.exit_status, 0) << result;
  }
  const std::string records = describe_records(get_path("output"));
  std::filesystem::remove_all(get_path("output/events"));
  run_replay("-n 3 --resume" + trades, {"--output", get_path("output")});
  for (const ProcessResult& result : resume_on_two_hosts("-n 3" + trades, "absent")) {
    EXPECT_EQ(result.exit_status, 0) << result;
  }
  EXPECT_EQ(describe_records(get_path("absent")), records);
}

TEST_F(ChangedInput, AResumeConvertsTheFilesAgainIfTheCommitRecordOfTheEventsIsDamaged) {
  std::ofstream(get_path("trades.csv")) << "symbol,side,quantity,price\nA,buy,1,2\nB,sell,3,4\nA,buy,5,6\n";
  const std::string options = "-n 2 --resume --trades " + get_path("trades.csv");
  run_replay(options, {"--output", get_path("output")});
  const std::string records = describe_records(get_path("output"));
  for (const auto& entry : std::filesystem::directory_iterator(get_path("output/events"))) {
    if (entry.path().extension() == ".commit") std::filesystem::resize_file(entry.path(), 10);
  }
  const ProcessResult result = run_rankscan("replay " + options, {"--output", get_path("output")});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr(".commit is damaged"));
  EXPECT_EQ(describe_records(get_path("output")), records);
  const ProcessResult later_result = run_rankscan("replay " + options, {"--output", get_path("output")});
  EXPECT_EQ(later_result.exit_status, 0) << later_result;
  EXPECT_THAT(later_result.standard_error, testing::Not(HasSubstr("damaged")));
}

// Host 0 has no intact record of the earlier run, and completes it from shards without host 1. With so few books
// each extent can be read alone, as in any run of an earlier release.
TEST_F(ChangedInput, AReaderDoesNotMixTheTwoDivisionsOfAnEarlierRun) {
  const std::string generated = "-n 2 --steps 1 --generate 400 --books 3";
  run_replay(generated, {"--output", get_path("output")});
  const std::string expected = run_rankscan("records", {get_path("output")}).standard_output;
  remove_stored_parameter("division");
  std::filesystem::remove(get_path("output/part-00000"));
  std::filesystem::copy(get_path("output"), get_path("other-host"));
  std::filesystem::remove(get_path("output/part-00001"));
  run_replay("-n 2 --resume --fee-bps 2.5 --trades " + convert_events("shards", generated),
             {"--output", get_path("output")});
  const ProcessResult records = run_rankscan("records", {get_path("output"), get_path("other-host")});
  EXPECT_EQ(records.exit_status, 0) << records.standard_error;
  EXPECT_TRUE(records.standard_output == expected);
}

TEST_F(ChangedInput, AnEarlierRunWithPartFilesOfBothDivisionsIsRefused) {
  const std::string generated = "-n 2 --steps 70 --generate 280 --seed 7 --books 3";
  std::filesystem::copy(get_stored_path("0.2.0/generated-run"), get_path("output"));
  std::filesystem::copy(get_stored_path("0.2.0/shards-run/part-00001"), get_path("output/part-00001"),
                        std::filesystem::copy_options::overwrite_existing);
  expect_refusal(generated);
  expect_refusal("-n 2 --fee-bps 2.5 --trades " + get_stored_path("0.2.0/shards"));
}

TEST_F(ChangedInput, OpeningBooksDoNotHideAnotherCountOfGeneratedBooks) {
  run_replay("-n 1 --generate 1000 --books 16", {"--closing", get_path("opening.csv")});
  const std::string job = "-n 2 --generate 400 --opening " + get_path("opening.csv");
  run_replay(job + " --books 8", {"--output", get_path("output")});
  expect_refusal(job + " --books 16", "(--books) is 8, not 16");
  run_replay(job + " --books 8 --resume", {"--output", get_path("output")});
  remove_stored_parameter("input's book count");
  expect_refusal(job + " --books 16", "(--books) is not stored");
}

// The records decide in the long run, and the checkpoint in the short one.
TEST_F(ChangedInput, AnEarlierRunWithOpeningBooksResumesOnlyWithItsOwnCountOfGeneratedBooks) {
  run_replay("-n 1 --generate 1000 --books 16", {"--closing", get_path("opening.csv")});
  const std::string opening = " --opening " + get_path("opening.csv");
  for (const std::string count : {"2000", "30"}) {
    for (const bool is_generated : {true, false}) {
      const auto make_job = [&](const std::string& book_count) {
        const std::string generated = fmt::format("-n 2 --steps 10 --generate {} --books {}", count, book_count);
        if (is_generated) return generated + opening;
        return fmt::format("-n 2 --trades {}{}", convert_events(count + book_count, generated), opening);
      };
      const std::string job = make_job("8");
      std::filesystem::remove_all(get_path("output"));
      run_replay(job, {"--output", get_path("output")});
      remove_stored_parameter("input's book count");
      expect_refusal(make_job("9"), "its content shows that it is not 9");
      EXPECT_EQ(run_replay(job + " --resume", {"--output", get_path("output")})["first_step"], 10);
    }
  }
}

// Its records are those of 4 books, and its checkpoint is that of 3.
TEST_F(ChangedInput, AnEarlierRunThatMixesTwoCountsOfGeneratedBooksIsRefused) {
  std::filesystem::copy(get_stored_path("0.3.0/mixed-run"), get_path("output"));
  const std::string job = "-n 1 --generate 280 --steps 1 --opening " + get_path("output/opening.csv");
  expect_refusal(job + " --books 3", "its content shows that it is not 3");
  expect_refusal(job + " --books 4", "its content shows that it is not 4");
}

// The checkpoint and the books of all records are those of 3 books, but the amounts of one part file are not.
TEST_F(ChangedInput, AnEarlierRunWhoseRecordsHaveOnlyOtherAmountsIsRefused) {
  std::filesystem::copy(get_stored_path("0.3.0/mixed-amounts-run"), get_path("output"));
  expect_refusal("-n 2 --generate 280 --steps 70 --books 3 --opening " + get_stored_path("0.3.0/mixed-run/opening.csv"),
                 "its content shows that it is not 3");
}

// No launcher can compare the checkpoint with the events.
TEST_F(ChangedInput, HostsWithSharesOfTheShardsCompleteAnEarlierRunOnlyIfItHasOneCountOfGeneratedBooks) {
  const std::string shards = get_path("shards");
  convert_on_hosts("-n 2 --copies 1 --generate 600 --steps 1 --books 4", 2, shards);
  const std::string job = "-n 2 --fee-bps 2.5 --opening " + get_stored_path("0.3.0/mixed-run/opening.csv");
  for (const bool is_mixed : {false, true}) {
    for (const char* const name : {"output", "other"}) {
      std::filesystem::remove_all(get_path(name));
      std::filesystem::copy(get_stored_path("0.3.0/mixed-shards-run"), get_path(name));
      for (const auto& entry : std::filesystem::directory_iterator(get_path(name))) {
        if (!is_mixed && entry.path().filename().string().starts_with("checkpoint")) remove(entry.path());
      }
    }
    for (const char* const name : {"output/part-00001", "other/part-00000"}) std::filesystem::remove(get_path(name));
    for (const ProcessResult& result : resume_on_two_hosts(job, "other", shards)) {
      EXPECT_EQ(result.exit_status, is_mixed ? 1 : 0) << result;
      EXPECT_THAT(result.standard_error, HasSubstr(is_mixed ? "its content shows that it is not 4" : ""));
    }
  }
}

TEST_F(ChangedInput, AnEarlierRunWithoutItsManifestKeepsItsOutput) {
  const std::string generated = "-n 2 --steps 70 --generate 280 --seed 7 --books 3";
  run_replay(generated, {"--output", get_path("expected")});
  std::filesystem::copy(get_stored_path("0.2.0/generated-run"), get_path("output"));
  const std::uint64_t saved_step = read_saved_step(get_path("output"));
  std::filesystem::remove(get_path("output/manifest.json"));
  expect_refusal(generated + " --fee-bps 1", "belongs to another run");
  expect_refusal("-n 2 --fee-bps 2.5 --trades " + get_stored_path("0.2.0/shards"));
  EXPECT_EQ(run_replay(generated + " --resume", {"--output", get_path("output")})["first_step"], saved_step);
  EXPECT_EQ(describe_records(get_path("output")), describe_records(get_path("expected")));
}

TEST_F(ChangedInput, AnEarlierRunWithOnlyCheckpointsResumes) {
  const std::string generated = "-n 2 --steps 70 --generate 280 --seed 7 --books 3";
  run_replay(generated, {"--output", get_path("expected")});
  std::filesystem::copy(get_stored_path("0.2.0/generated-run"), get_path("output"));
  // Host 0 has the whole directory, so the job continues the run with the earlier release's id.
  std::filesystem::create_directory(get_path("checkpoints"));
  for (const auto& entry : std::filesystem::directory_iterator(get_path("output"))) {
    if (entry.path().filename().string().starts_with("checkpoint")) copy(entry.path(), get_path("checkpoints"));
  }
  for (const ProcessResult& result : resume_on_two_hosts(generated, "checkpoints"))
    ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_rankscan("records", {get_path("output"), get_path("checkpoints")}).standard_output,
            run_rankscan("records", {get_path("expected")}).standard_output);
}

TEST_F(ChangedInput, AnEarlierRunWithoutItsManifestOnOneHostResumesWithoutTheStepCount) {
  for (const char* const name : {"output", "other"})
    std::filesystem::copy(get_stored_path("0.2.0/generated-run"), get_path(name));
  std::filesystem::remove(get_path("other/manifest.json"));
  const ProcessResult result = resume_on_two_hosts("-n 2 --generate 280 --seed 7 --books 3", "other").back();
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(ChangedInput, AnEarlierRunsDirectoryJoinsTheSameRunThatThisVersionHasStartedAgain) {
  const std::string generated = "-n 2 --steps 70 --generate 280 --seed 7 --books 3";
  run_replay(generated, {"--output", get_path("output")});
  std::filesystem::copy(get_stored_path("0.2.0/generated-run"), get_path("other"));
  const std::string expected = run_rankscan("records", {get_path("output")}).standard_output;
  EXPECT_EQ(run_rankscan("records", {get_path("other"), get_path("output")}).standard_output, expected);
  for (const ProcessResult& result : resume_on_two_hosts(generated, "other"))
    ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_rankscan("records", {get_path("other")}).standard_output, expected);
}

using KnownIssueChangedInput = ChangedInput;

// See journal/bugs/night/resumed-generated-input.md.
TEST_F(KnownIssueChangedInput, HostsWithSharesOfTheShardsResumeAShortEarlierRunWithOpeningBooks) {
  const std::string shards = get_path("shards");
  convert_on_hosts("-n 2 --copies 1 --generate 100 --steps 1 --books 4", 2, shards);
  const std::string job = "-n 2 --opening " + get_stored_path("0.3.0/mixed-run/opening.csv");
  for (const ProcessResult& result : resume_on_two_hosts(job, "other", shards))
    ASSERT_EQ(result.exit_status, 0) << result;
  for (const char* const name : {"output", "other"}) remove_stored_parameter("input's book count", name);
  const ProcessResult result = resume_on_two_hosts(job, "other", shards).back();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.exit_status, 0) << result,
                          "may belong to another run: its input's book count");
}

// Each rank's output is on a disk of its own. With so few events, some of them fit both divisions.
TEST_F(ChangedInput, EachDirectoryOfAShortEarlierRunIsReadAndResumes) {
  constexpr int kRankCount = 12;
  const std::string job = fmt::format("-n {} --steps 3 --generate 20", kRankCount);
  run_replay(job, {"--output", get_path("output")});
  const std::string expected = run_rankscan("records", {get_path("output")}).standard_output;
  remove_stored_parameter("division");
  std::vector<std::string> paths;
  for (int rank = 0; rank < kRankCount; ++rank) {
    std::filesystem::copy(get_path("output"), paths.emplace_back(get_path(std::to_string(rank))));
    for (int other_rank = 0; other_rank < kRankCount; ++other_rank) {
      if (other_rank != rank) std::filesystem::remove(fmt::format("{}/part-{:05}", paths.back(), other_rank));
    }
  }
  const ProcessResult records = run_rankscan("records", paths);
  EXPECT_EQ(records.exit_status, 0) << records.standard_error;
  EXPECT_EQ(records.standard_output, expected);
  for (const std::string& path : paths) {
    run_replay("-n 1 --steps 3 --generate 20 --resume", {"--output", path});
    EXPECT_EQ(run_rankscan("records", {path}).standard_output, expected);
  }
}

TEST_F(ChangedInput, AFileThatIsOverwrittenInPlaceStopsTheJob) {
  const std::string path = convert_events("first.bin", "--generate 100000");
  const std::string other_bytes = read_file(convert_events("second.bin", "--generate 100000 --seed 2"));
  Subprocess launcher(make_slow_command(path));
  wait_for_next_checkpoint(get_path("output"));
  std::fstream(path, std::ios::in | std::ios::out) << other_bytes;
  const ProcessResult result = launcher.wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("first.bin is corrupt"));
}

TEST_F(ChangedInput, ARestartedRankRefusesAReplacedFile) {
  const std::string path = convert_events("first.bin", "--generate 100000");
  Subprocess launcher(make_slow_command(path));
  wait_for_next_checkpoint(get_path("output"));
  std::filesystem::rename(convert_events("second.bin", "--generate 100000 --seed 2"), path);
  signal_rank(launcher, 1, SIGKILL);
  const ProcessResult result = launcher.wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("first.bin was replaced after this command started"));
}

}  // namespace
}  // namespace rankscan::test
