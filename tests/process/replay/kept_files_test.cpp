// What a conversion or a replay finds in its directories, and must not adopt, replace or remove.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <list>

#include "harness/directory_content.hpp"
#include "launcher/job_output.hpp"
#include "replay/path_fault.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;

class KeptFiles : public testing::Test {
 protected:
  KeptFiles() { std::ofstream(trades_) << "symbol,side,quantity,price\nA,buy,1,2\nB,sell,3,4\n"; }

  [[nodiscard]] fs::path get_path(const std::string& name) const { return directory_.get_path() / name; }

  // Host I writes to `name`/host-I. Returns the result of host 0.
  ProcessResult convert_on_two_hosts(const std::string& options, const std::string& name) {
    std::list<Subprocess> hosts;
    for (const int host : {0, 1}) {
      hosts.emplace_back(make_rankscan_command(
          fmt::format("convert -n 2 --nodes 2 --node-rank {} --rendezvous {} {}", host, make_rendezvous(), options),
          {"--key-file", key_file_, "--state-directory", get_path("state"), trades_,
           get_path(name) / fmt::format("host-{}", host)}));
    }
    const ProcessResult result = hosts.front().wait();
    EXPECT_EQ(hosts.back().wait().exit_status, result.exit_status);
    return result;
  }

  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
  fs::path trades_ = get_path("trades.csv");
};

TEST_F(KeptFiles, AConversionOnSeveralHostsRefusesExistingShards) {
  ASSERT_EQ(convert_on_two_hosts("", "shards").exit_status, 0);
  const DirectoryContent content = read_directory_content(get_path("shards"));
  const ProcessResult result = convert_on_two_hosts("--job-name second", "shards");
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("already has the data set of an earlier run"));
  EXPECT_THAT(run_rankscan("convert -n 2 --virtual-nodes 2", {trades_, get_path("shards/host-0")}).standard_error,
              HasSubstr("is not empty"));
  EXPECT_EQ(read_directory_content(get_path("shards")), content);
}

// Host 1 starts once both spares have learned that it is missing. One spare shares the job's directory.
TEST_F(KeptFiles, AHostWithoutRanksFailsOnlyBesideTheShardsOfAnotherConversion) {
  ASSERT_EQ(run_rankscan("convert -n 2 --generate 10", {get_path("other")}).exit_status, 0);
  const DirectoryContent content = read_directory_content(get_path("other"));
  const auto make_command = [&](const std::string& role, const std::string& name) {
    return make_rankscan_command(
        fmt::format("convert -n 2 --nodes 2 {} --rendezvous {}", role, make_rendezvous()),
        {"--key-file", key_file_, "--state-directory", get_path("state-" + name), trades_, get_path(name)});
  };
  Subprocess first_host(make_command("--node-rank 0", "shards"));
  Subprocess sharing_spare(make_command("--spare", "shards"));
  Subprocess other_spare(make_command("--spare", "other"));
  for (const Subprocess* const spare : {&sharing_spare, &other_spare}) {
    ASSERT_TRUE(wait_until([&] { return spare->read_standard_error().find("host 1") != std::string::npos; }));
  }
  Subprocess second_host(make_command("--node-rank 1", "shards"));
  for (Subprocess* const host : {&first_host, &second_host, &sharing_spare}) {
    const ProcessResult result = host->wait();
    EXPECT_EQ(result.exit_status, 0) << result;
  }
  const ProcessResult result = other_spare.wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("has the shards of another conversion"));
  EXPECT_EQ(result.standard_output, "");
  EXPECT_EQ(read_directory_content(get_path("other")), content);
}

TEST_F(KeptFiles, AConversionFailsForTheDifferingCopyOfAHostWithoutRanks) {
  std::string trades = read_file(trades_);
  const auto start_launcher = [&](const std::string& role, const std::string& name) {
    create_directory(get_path(name));
    std::ofstream(get_path(name) / "trades.csv") << trades;
    std::vector<std::string> command = make_rankscan_command(
        fmt::format("convert -n 2 --nodes 2 {} --rendezvous {} --state-directory state", role, make_rendezvous()),
        {"--key-file", key_file_, "trades.csv", "shards"});
    command.insert(command.begin(), {"env", "-C", get_path(name)});
    return std::make_unique<Subprocess>(command);
  };
  const auto first_host = start_launcher("--node-rank 0", "first");
  trades[trades.size() - 2] ^= 1;
  const auto spare = start_launcher("--spare", "spare");
  ASSERT_TRUE(wait_until([&] { return spare->read_standard_error().find("host 1") != std::string::npos; }));
  trades = read_file(trades_);
  const auto second_host = start_launcher("--node-rank 1", "second");
  for (Subprocess* const host : {first_host.get(), second_host.get()}) {
    const ProcessResult result = host->wait();
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("which has no ranks: trades.csv has changed"));
  }
}

// A replay is blocked before its conversion, while another one runs in the same output directory.
class ConcurrentReplay : public KeptFiles {
 protected:
  void SetUp() override {
    if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  }

  // `options` are those of the blocked replay.
  bool keeps_other_events(const std::string& options) {
    const std::vector<std::string> paths{"--trades", trades_, "--output", get_path("output")};
    std::vector<std::string> command =
        PathFault{"block", "open", "trades.csv", "replay-worker"}.make_wrapper(get_path("blocked"));
    std::ranges::move(make_rankscan_command("replay -n 3 " + options, paths), std::back_inserter(command));
    Subprocess blocked_job(command);
    EXPECT_TRUE(wait_until([&] { return exists(get_path("blocked")); })) << blocked_job.read_standard_error();
    EXPECT_EQ(run_rankscan("replay -n 2", paths).exit_status, 0);
    const DirectoryContent content = read_directory_content(get_path("output/events"));
    remove(get_path("blocked"));
    const ProcessResult result = blocked_job.wait();
    EXPECT_EQ(result.exit_status, 1) << result;
    return read_directory_content(get_path("output/events")) == content;
  }
};

TEST_F(ConcurrentReplay, ItKeepsTheEventsOfTheOtherJob) { EXPECT_TRUE(keeps_other_events("")); }

TEST_F(ConcurrentReplay, AJobWithSeveralLaunchersKeepsTheEventsOfTheOtherJob) {
  const bool keeps_events =
      keeps_other_events(fmt::format("--nodes 1 --node-rank 0 --rendezvous {} --key-file {} --state-directory {}",
                                     make_rendezvous(), key_file_, get_path("state").string()));
  EXPECT_TRUE(keeps_events);
}

// The directories are those of a conversion whose hosts were killed between the commit records of hosts 0 and 1.
TEST_F(KeptFiles, AConversionThatWasKilledInItsCommitCanBeRepeated) {
  ASSERT_EQ(convert_on_two_hosts("", "shards").exit_status, 0);
  remove_all(get_path("state"));
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(get_path("shards/host-1")), {})) {
    if (path.extension() == ".commit") remove(path);
  }
  const ProcessResult result = convert_on_two_hosts("", "shards");
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(run_replay("-n 2", {"--trades", get_path("shards/host-1")})["digest"],
            run_replay("-n 2", {"--trades", trades_})["digest"]);
}

TEST_F(KeptFiles, AJobNameTellsAConversionFromAnEarlierOneOfTheSameFileNames) {
  ASSERT_EQ(convert_on_two_hosts("", "first").exit_status, 0);
  EXPECT_THAT(convert_on_two_hosts("", "second").standard_error, HasSubstr("give all hosts a new --job-name"));
  EXPECT_EQ(convert_on_two_hosts("--job-name corrected", "second").exit_status, 0);
}

TEST_F(KeptFiles, AReplayDoesNotReplaceShardsThatAreItsInput) {
  const fs::path shards = get_path("output/events");
  ASSERT_EQ(run_rankscan("convert -n 2", {trades_, shards}).exit_status, 0);
  const DirectoryContent content = read_directory_content(shards);
  std::ofstream(get_path("late.csv")) << "symbol,side,quantity,price\nC,buy,7,8\n";
  const ProcessResult result =
      run_rankscan("replay -n 2 --resume --trades", {shards, get_path("late.csv"), "--output", get_path("output")});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("is the directory of the converted events"));
  EXPECT_EQ(read_directory_content(shards), content);
}

// Release 0.4 could leave both on a host that had missed a resume.
TEST_F(KeptFiles, ARunWithTwoEventSetsResumes) {
  const auto replay = [&](const fs::path& trades) {
    run_replay("-n 2 --resume", {"--trades", trades, "--output", get_path("output")});
  };
  replay(trades_);
  fs::copy(trades_, get_path("moved.csv"));
  ASSERT_EQ(run_rankscan("convert -n 2", {get_path("moved.csv"), get_path("shards")}).exit_status, 0);
  fs::copy(get_path("shards"), get_path("output/events"));
  const DirectoryContent content = read_directory_content(get_path("output/events"));
  replay(trades_);
  replay(get_path("moved.csv"));
  EXPECT_THAT(list_changed_files(content, get_path("output/events")), IsEmpty());
}

// The first conversion waits for its second host.
TEST_F(KeptFiles, AConversionRemovesOnlyTheWorkDirectoryOfAKilledOne) {
  const fs::path parent = get_path("tmp");
  fs::create_directories(parent / "rankscan-work-backup");
  std::ofstream(parent / "rankscan-work-backup/notes.txt") << "notes";
  const auto list_names = [&] {
    std::vector<std::string> names;
    for (const fs::directory_entry& entry : fs::directory_iterator(parent)) {
      if (entry.is_directory() && !fs::is_empty(entry.path())) names.push_back(entry.path().filename());
    }
    return names;
  };
  const std::vector<std::string> environment{"TMPDIR=" + parent.native()};
  const auto convert = [&](const std::string& name) {
    return Subprocess(make_rankscan_command("convert", {trades_, get_path(name)}), environment).wait().exit_status;
  };
  Subprocess waiting(
      make_rankscan_command(
          fmt::format("convert -n 2 --nodes 2 --node-rank 0 --rendezvous {}", make_rendezvous()),
          {"--key-file", key_file_, "--state-directory", get_path("state"), trades_, get_path("shards")}),
      environment);
  ASSERT_TRUE(wait_until([&] { return list_names().size() == 2; }));
  EXPECT_EQ(convert("first.bin"), 0);
  EXPECT_THAT(list_names(), testing::SizeIs(2));
  kill_process_tree(waiting);
  waiting.wait();
  int count = 0;
  EXPECT_TRUE(wait_until([&] { return convert(fmt::format("{}.bin", ++count)) != 0 || list_names().size() == 1; }));
  EXPECT_THAT(list_names(), testing::ElementsAre("rankscan-work-backup"));
}

}  // namespace
}  // namespace rankscan::test
