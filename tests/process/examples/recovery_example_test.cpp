// examples/recovery.cpp kills a rank between a successful call and the write of its result.
#include <gmock/gmock.h>

#include <cstring>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

TEST(RecoveryExample, WritesTheRecordOfARankThatDiedBeforeItsWrite) {
  const TemporaryDirectory directory;
  const std::filesystem::path output_path = directory.get_path() / "balances.bin";
  const ProcessResult result =
      run_rankscan("run -n 4 --max-restarts 1 --", {get_program_path("example_recovery"), output_path});
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_output, testing::HasSubstr("balance 270, recovery count 1"));

  std::vector<std::int64_t> expected;
  for (std::int64_t step = 0; step < 10; ++step) {
    expected.insert(expected.end(), 4, 3 * step * (step + 1));
  }
  const std::string bytes = read_file(output_path);
  ASSERT_EQ(bytes.size(), expected.size() * sizeof(std::int64_t));
  std::vector<std::int64_t> records(expected.size());
  std::memcpy(records.data(), bytes.data(), bytes.size());
  EXPECT_EQ(records, expected);
}

}  // namespace
}  // namespace rankscan::test
