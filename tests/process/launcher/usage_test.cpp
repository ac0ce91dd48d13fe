#include <gmock/gmock.h>

#include <fstream>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

using ::testing::HasSubstr;

void expect_usage_error(std::string_view words, const std::string& expected_message,
                        const std::vector<std::string>& extra_arguments = {}) {
  const ProcessResult result = run_rankscan(words, extra_arguments);
  EXPECT_EQ(result.exit_status, 2) << words << '\n' << result;
  EXPECT_THAT(result.standard_error, HasSubstr(expected_message)) << words;
  EXPECT_EQ(result.standard_output, "") << words;
}

TEST(Usage, AMisspeltSubcommandIsNamedAndTheValidOnesAreListed) {
  expect_usage_error("repaly -n 4", "Unknown subcommand or option 'repaly'");
  expect_usage_error("repaly -n 4", "replay");
}

TEST(Usage, AMisspeltOptionOfRunIsNamedAndNotPassedToTheProgram) {
  expect_usage_error("run -n 2 --tiemout 2s -- echo", "--tiemout");
  expect_usage_error("run -n 2 --no-lable -- echo", "--no-lable");
  expect_usage_error("run -n 2 --no-lable echo", "--no-lable");
}

TEST(Usage, AnInvalidIntegerIsNamedWithItsRange) {
  expect_usage_error("run -n 1e3 -- echo", "--ranks: expected an integer from 1 to 1048576, got '1e3'");
  expect_usage_error("run -n 2 --max-restarts -1 -- echo", "--max-restarts: expected an integer from 0 to 2147483647");
  expect_usage_error("replay -n 2 --generate 10 --seed -1", "--seed: expected an integer from 0");
  expect_usage_error("replay -n 2 --generate 10 --seed 18446744073709551616", "--seed: expected an integer from 0");
}

TEST(Usage, LeadingZerosDoNotSelectOctal) {
  EXPECT_THAT(run_rankscan("replay -n 02 --generate 0100 --steps 09 --seed 0xff").standard_output,
              HasSubstr("100 events in 9 steps"));
  expect_usage_error("run -n 10 --nodes 10 --node-rank 010 --rendezvous 127.0.0.1:9 --key-file none -- true",
                     "--node-rank is 10");
}

TEST(Usage, AnEmptyValueDoesNotSelectADefault) {
  expect_usage_error("replay -n 2 --trades", "--trades: the value is empty", {""});
  for (const std::string option : {"--output", "--fee-bps", "--trace", "--price-column"}) {
    expect_usage_error("replay -n 2 --generate 10 " + option, option + ": the value is empty", {""});
  }
  EXPECT_EQ(run_rankscan("run -n 1 -- printf <%s>", {"", "a"}).standard_output, "[0] <><a>\n");
}

TEST(Usage, AnOptionWithoutAValueDoesNotConsumeTheNextArgument) {
  expect_usage_error("replay -n 2 --generate 10 --output= --fee-bps=1", "--output: the value is missing");
  expect_usage_error("replay -n 2 --generate 10 --output --verify", "--output: the value is missing");
  expect_usage_error("convert --symbol= first.csv second.csv all.bin", "--symbol: the value is empty");
  expect_usage_error("run -n 1 --trace= env true", "--trace: the value is empty");
  EXPECT_EQ(run_rankscan("run -n 1 -- printf <%s> --trace=").standard_output, "[0] <--trace=>\n");
  EXPECT_EQ(run_rankscan("run -n 1 printf <%s> --trace=").standard_output, "[0] <--trace=>\n");
}

TEST(Usage, AZeroTimeoutAndANanLossAreRefused) {
  expect_usage_error("run -n 2 --timeout 0 -- true", "--timeout: expected a positive duration, or none");
  expect_usage_error("run -n 2 --recover-timeout 0s -- true", "--recover-timeout: expected a positive duration");
  expect_usage_error("replay -n 1 --generate 1 --io-timeout 999us", "--io-timeout: expected a positive duration of at");
  expect_usage_error("stop --rendezvous 127.0.0.1:9 --key-file none --timeout 0", "--timeout: expected a positive");
  expect_usage_error("run -n 2 --virtual-nodes 2 --link-loss nan -- true", "--link-loss");
}

TEST(Usage, ATraceDoesNotOverwriteTheTradeFile) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "trades.csv";
  const std::string text = "symbol,side,quantity,price\nA,buy,1,2\n";
  std::ofstream(path) << text;
  expect_usage_error("replay -n 1", "would be overwritten", {"--trades", path, "--trace", path});
  EXPECT_EQ(read_file(path), text);
}

TEST(StandardOutput, AFullDiskFailsEveryCommand) {
  for (const char* words : {"replay -n 2 --generate 10 --json", "plan -n 4", "bench -n 2 --iterations 3",
                            "run -n 2 -- echo line", "run -n 1 -- printf incomplete-line"}) {
    std::vector<std::string> command = make_rankscan_command(words);
    command.insert(command.begin(), {"sh", "-c", R"(exec "$@" >/dev/full)", "sh"});
    const ProcessResult result = Subprocess(command).wait();
    EXPECT_EQ(result.exit_status, 1) << words << '\n' << result;
    EXPECT_THAT(result.standard_error, HasSubstr("No space left on device")) << words;
  }
}

}  // namespace
}  // namespace rankscan::test
