// Hosts whose converted files have equal events, and other details.
#include <gmock/gmock.h>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

class ClosingAgreement : public HostDirectories {
 protected:
  // Only the file of host 0 has currencies and times.
  void run_with_two_releases(const std::string& closing_path) {
    const auto stored = std::filesystem::path(RANKSCAN_SOURCE_DIRECTORY) / "tests/process/replay/stored";
    copy(stored / "0.3.0/trades-7.bin", get_path(0, "trades.bin"));
    copy(stored / "0.2.0/trades.bin", get_path(1, "trades.bin"));
    ASSERT_EQ(run_on_machine("replay -n 1 --trades trades.bin --closing expected.csv").exit_status, 0);
    start_job({0, 1}, "replay -n 2 --trades trades.bin --closing " + closing_path);
    for (const int host : {0, 1}) {
      EXPECT_EQ(wait_for_host(host).exit_status, 0);
      EXPECT_EQ(read_file(get_path(host, closing_path)), read_file(get_path(0, "expected.csv"))) << host;
    }
  }
};

TEST_F(ClosingAgreement, TheConversionsOfTwoReleasesShareAClosingFile) { run_with_two_releases("../closing.csv"); }

TEST_F(ClosingAgreement, TheyGiveEqualLocalFiles) { run_with_two_releases("closing.csv"); }

TEST_F(ClosingAgreement, DifferentCurrenciesFailTheJob) {
  for (const int host : {0, 1}) {
    write_file({host}, "trades.csv",
               fmt::format("symbol,side,quantity,price,currency\nA,buy,1,1,{}\n", host == 0 ? "USD" : "EUR"));
    ASSERT_EQ(run_on_machine("convert trades.csv trades.bin", host).exit_status, 0);
  }
  const ProcessResult result = run_on_hosts({0, 1}, "replay -n 2 --trades trades.bin --closing closing.csv");
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, testing::HasSubstr("state different currencies"));
  for (const int host : {0, 1}) EXPECT_FALSE(exists(get_path(host, "closing.csv")));
}

}  // namespace
}  // namespace rankscan::test
