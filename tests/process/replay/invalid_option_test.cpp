// Schedulers restart a job after status 1, but not after the status of a usage error.
#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using InvalidOption = HostDirectories;

TEST_F(InvalidOption, GivesTheStatusOfAUsageError) {
  write_file({0}, "trades.csv", make_trades(0, 10));
  for (const auto& [options, message] : {std::pair{"--fee-bps 2,5", "--fee-bps is '2,5'"},
                                         {"--position-limit x --surcharge-bps 1", "--position-limit is 'x'"},
                                         {"--position-limit 1 --surcharge-bps x", "--surcharge-bps is 'x'"},
                                         {"--date 14.03.2031x", "--date is"},
                                         {"--output night --export night --export-format csv", "must not be or"}}) {
    const std::string words = fmt::format("replay -n 1 --trades trades.csv {}", options);
    for (const ProcessResult& result : {run_on_machine(words), run_on_hosts({0}, words)}) {
      EXPECT_EQ(result.exit_status, 2) << result;
      EXPECT_THAT(result.standard_error, testing::HasSubstr(message));
    }
  }
  EXPECT_EQ(run_on_machine("convert --date 14.03.2031x trades.csv trades.bin").exit_status, 2);
  EXPECT_EQ(run_on_machine("convert --date 14.03.2031x trades.csv shards --ranks 2").exit_status, 2);
}

}  // namespace
}  // namespace rankscan::test
