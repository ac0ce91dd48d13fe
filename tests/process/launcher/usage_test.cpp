#include <gmock/gmock.h>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

void expect_usage_error(std::string_view words, const std::string& expected_message) {
  const ProcessResult result = run_rankscan(words);
  EXPECT_EQ(result.exit_status, 2) << words << '\n' << result;
  EXPECT_THAT(result.standard_error, ::testing::HasSubstr(expected_message)) << words;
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
}

}  // namespace
}  // namespace rankscan::test
