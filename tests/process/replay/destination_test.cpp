// Where `convert` and `--closing` write, and which other files they leave alone.
#include <gmock/gmock.h>

#include <fstream>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

class Destination : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const { return directory_.get_path() / name; }

 private:
  TemporaryDirectory directory_;
};

TEST_F(Destination, AConversionThatLosesARaceKeepsTheShardsOfTheOther) {
  constexpr int kUnsupportedStatus = 77;
  const std::string command =
      get_program_path("rankscan") + " convert --generate 1000 --ranks 2 " + get_path("shards").string();
  const ProcessResult result =
      Subprocess({get_program_path("run_before_creation"), command, "sh", "-c", "exec " + command}).wait();
  if (result.exit_status == kUnsupportedStatus) GTEST_SKIP() << "system calls cannot be intercepted";
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("is not empty"));
  EXPECT_FALSE(std::filesystem::exists(get_path("shards/incomplete")));
  EXPECT_EQ(run_replay("-n 2", {"--trades", get_path("shards")}).at("trade_count"), 1000);
}

TEST_F(Destination, TheRootOfANewFileSystemCountsAsEmptyAlsoAfterAFailedConversion) {
  create_directories(get_path("disk/lost+found"));
  std::ofstream(get_path("trades.csv")) << "symbol,side,quantity,price\nA,buy,1,2\n";
  for (const char* const name : {"disk", "new"}) {
    const std::vector<std::string> paths{get_path("trades.csv"), get_path(name)};
    EXPECT_EQ(run_rankscan("convert --ranks 2 --expect-events 2", paths).exit_status, 1);
    EXPECT_FALSE(exists(get_path("new")));
    EXPECT_EQ(run_rankscan("convert --ranks 2", paths).exit_status, 0);
    EXPECT_THAT(run_rankscan("convert --ranks 3", paths).standard_error, HasSubstr("is not empty"));
    EXPECT_EQ(run_replay("-n 2", {"--trades", get_path(name)}).at("trade_count"), 1);
  }
  EXPECT_TRUE(exists(get_path("disk/lost+found")));
}

TEST_F(Destination, TheClosingFileIsCreatedAtTheTargetOfDanglingSymbolicLinks) {
  std::filesystem::create_directory(get_path("archive"));
  std::filesystem::create_symlink("archive/latest.csv", get_path("books.csv"));
  std::filesystem::create_symlink("tuesday.csv", get_path("archive/latest.csv"));
  run_replay("-n 1 --generate 10", {"--closing", get_path("books.csv")});
  EXPECT_TRUE(std::filesystem::is_symlink(get_path("books.csv")));
  EXPECT_THAT(read_file(get_path("archive/tuesday.csv")), HasSubstr("BOOK-0"));
}

TEST_F(Destination, ASymbolicLinkThatCannotBeFollowedIsRefusedAsTheClosingFile) {
  for (const std::string target : {"missing/books.csv", "books.csv"}) {
    std::filesystem::create_symlink(target, get_path("books.csv"));
    EXPECT_EQ(run_rankscan("replay -n 1 --generate 10", {"--closing", get_path("books.csv")}).exit_status, 1) << target;
    EXPECT_TRUE(std::filesystem::is_symlink(get_path("books.csv")));
    std::filesystem::remove(get_path("books.csv"));
  }
}

TEST_F(Destination, TheClosingFileMayBeInAnOutputDirectoryThatDoesNotExistYet) {
  run_replay("-n 2 --generate 10", {"--output", get_path("monday/"), "--closing", get_path("monday/books.csv")});
  run_replay("-n 2 --generate 10", {"--output", get_path("tuesday/run"), "--closing", get_path("tuesday/books.csv")});
  EXPECT_THAT(read_file(get_path("monday/books.csv")), HasSubstr("BOOK-0"));
  EXPECT_THAT(read_file(get_path("tuesday/books.csv")), HasSubstr("BOOK-0"));
  const ProcessResult result =
      run_rankscan("replay -n 2 --generate 10", {"--output", get_path("run"), "--closing", get_path("ru/books.csv")});
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_FALSE(std::filesystem::exists(get_path("run")));
}

}  // namespace
}  // namespace rankscan::test
