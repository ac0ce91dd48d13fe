// The last line of each launcher states the job's outcome.
#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;
using testing::StartsWith;

class LastLine : public HostDirectories {
 protected:
  static std::string get_last_line(const ProcessResult& result) {
    const std::vector<std::string> lines = find_matches(result.standard_error, "[^\n]+");
    return lines.empty() ? "" : lines.back();
  }

  void write_invalid_file(const std::vector<int>& hosts) const {
    write_file(hosts, "trades.csv", make_trades(0) + "X,S0,buy,many,1\n");
  }
};

TEST_F(LastLine, IsTheOnlyMessageOfAnInvalidRowOnEveryHost) {
  write_invalid_file({0, 1, 2});
  start_job({0, 1, 2}, "replay -n 6 --trades trades.csv");
  for (const int host : {0, 1, 2}) {
    const ProcessResult result = wait_for_host(host);
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(get_last_line(result), StartsWith("rankscan: error: the job failed: trades.csv: line 2002"));
    EXPECT_THAT(find_matches(result.standard_error, "line 2002"), SizeIs(1));
    EXPECT_THAT(result.standard_error, Not(HasSubstr("is not restarted")));
  }
}

TEST_F(LastLine, OfAFailedConversionMentionsNoRestart) {
  write_invalid_file({0});
  const ProcessResult result = run_on_machine("convert trades.csv shards --ranks 2 --steps 1 --virtual-nodes 2");
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, AllOf(HasSubstr("trades.csv: line 2002"), Not(HasSubstr("is not restarted"))));
  EXPECT_THAT(get_last_line(result), StartsWith("rankscan: error: the job failed: "));
}

}  // namespace
}  // namespace rankscan::test
