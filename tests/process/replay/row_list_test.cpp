// Shards keep the amounts and the identifiers of all rows, in files beside the manifest.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <fstream>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kVersion5Path = RANKSCAN_SOURCE_DIRECTORY "/tests/process/replay/stored/0.3.0/sample-5.bin";

class RowListTest : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const { return directory_.get_path() / name; }

  std::string write_input(const std::string& name, const std::string& text) {
    std::ofstream(get_path(name)) << text;
    return get_path(name);
  }

  static void expect_refusal(const ProcessResult& result, const std::string& message) {
    EXPECT_NE(result.exit_status, 0);
    EXPECT_THAT(result.standard_error, HasSubstr(message));
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(RowListTest, EachShareChecksTheAmountsAfterThoseOfTheManifest) {
  std::string text = "symbol,side,quantity,price,amount\nZ,buy,10,1,10\n";
  for (int index = 0; index < 65'536; ++index) {
    text += "Z,financing,,2,20\n";
  }
  text += "A,financing,,2,200\nA,sell,90,1,90\nA,financing,,2,120\nA,sell,110,1,110\nA,financing,,2,200\n";
  const std::string path = write_input("trades.csv", text);
  ASSERT_EQ(run_rankscan("convert --ranks 2 --nodes 2", {path, get_path("shards")}).exit_status, 0);
  const auto replay_share = [&] {
    return run_rankscan("replay -n 1", {"--trades", get_path("shards/host-1"), "--opening",
                                        write_input("opening.csv", "symbol,position\nA,100\n")});
  };
  expect_refusal(replay_share(), "line 65541: the position 10 ");
  const std::filesystem::path list_path = get_path("shards/host-1/amounts");
  std::fstream(list_path).seekp(40) << "corrupt";
  expect_refusal(replay_share(), "amounts is corrupt");
  std::filesystem::remove(list_path);
  expect_refusal(replay_share(), "amounts is missing");
  // The shards may arrive after the launcher has started.
  std::filesystem::remove(get_path("shards/host-1/shard-00000"));
  std::filesystem::remove(get_path("shards/host-1/shard-00001"));
  expect_refusal(replay_share(), "amounts is missing");
  std::filesystem::remove_all(get_path("shards"));
  ASSERT_EQ(run_rankscan("convert --ranks 2 --nodes 2", {path, get_path("shards")}).exit_status, 0);
  std::filesystem::remove(get_path("shards/host-1/shard-00000"));
  std::filesystem::remove(get_path("shards/host-1/shard-00001"));
  expect_refusal(replay_share(), "line 65541: the position 10 ");
}

TEST_F(RowListTest, ShardsThatAreConvertedAgainKeepTheirIdentifiers) {
  const std::string header = "Trade ID,date,symbol,side,quantity,price\n";
  const std::string first = write_input("first.csv", header + "T1,2031-03-04,A,buy,10,1\n");
  ASSERT_EQ(run_rankscan("convert --ranks 2 --nodes 2 --expect-events 1", {first, get_path("two")}).exit_status, 0);
  ASSERT_EQ(run_rankscan("convert --ranks 4 --nodes 4", {get_path("two/host-1"), get_path("four")}).exit_status, 0);
  for (const char* share : {"four/host-0", "four/host-1", "four/host-2", "four/host-3"}) {
    EXPECT_EQ(std::filesystem::exists(get_path(share) / "identifiers"),
              std::filesystem::exists(get_path(share) / "shard-00000"))
        << share;
  }
  const auto append_row = [&](const char* row) {
    return run_rankscan("convert", {get_path("four"), write_input("second.csv", header + row), get_path("all.bin")});
  };
  expect_refusal(append_row("T1,2031-03-04,A,buy,10,2\n"), "has the identifier of line 2 of " + first);
  EXPECT_EQ(append_row("T2,2031-03-04,A,buy,10,2\n").exit_status, 0);
}

TEST_F(RowListTest, GatheredSharesCanBeConverted) {
  const std::string path = write_input("first.csv", "Trade ID,symbol,side,quantity,price\nT1,A,buy,10,1\n");
  ASSERT_EQ(run_rankscan("convert --ranks 6 --nodes 3 --copies 2", {path, get_path("shares")}).exit_status, 0);
  for (const char* share : {"shares/host-1", "shares/host-2"}) {
    using std::filesystem::copy_options;
    std::filesystem::copy(get_path(share), get_path("gathered"), copy_options::recursive | copy_options::skip_existing);
  }
  EXPECT_EQ(run_rankscan("convert --ranks 4", {get_path("gathered"), get_path("four")}).exit_status, 0);
  EXPECT_EQ(run_rankscan("convert", {get_path("gathered"), get_path("all.bin")}).exit_status, 0);
}

TEST_F(RowListTest, TheSampleOfVersion5IsStillCompared) {
  const std::string second =
      write_input("second.csv", "Trade ID,date,symbol,side,quantity,price\nT1,2031-03-13,ACME,buy,1,90\n");
  ASSERT_EQ(run_rankscan("convert --ranks 2", {kVersion5Path, get_path("shards")}).exit_status, 0);
  ASSERT_EQ(run_rankscan("convert", {get_path("shards"), get_path("first.bin")}).exit_status, 0);
  ASSERT_EQ(run_rankscan("convert", {second, get_path("second.bin")}).exit_status, 0);
  expect_refusal(run_rankscan("convert", {kVersion5Path, second, get_path("all.bin")}), "the files may overlap");
  expect_refusal(run_rankscan("convert", {get_path("first.bin"), get_path("second.bin"), get_path("all.bin")}),
                 "the files may overlap");
}

using KnownIssueRowList = RowListTest;

// Version 5 stored one hash of the identifier and the values. See journal/trade-in-two-converted-files.md.
TEST_F(KnownIssueRowList, AFileOfVersion5CanShareACorrectedTrade) {
  const std::string second =
      write_input("second.csv", "Trade ID,date,symbol,side,quantity,price\nT1,2031-03-13,ACME,buy,1,91\n");
  const ProcessResult result = run_rankscan("convert", {kVersion5Path, second, get_path("all.bin")});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(result.exit_status, 0), "exit_status");
}

}  // namespace
}  // namespace rankscan::test
