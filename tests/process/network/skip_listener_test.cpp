// The network tests skip where namespaces are refused, but not in CI.
#include <gmock/gmock.h>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

TEST(SkippedTest, FailsInCiUnlessItIsNotApplicable) {
  if (const char* reason = std::getenv("RANKSCAN_TEST_SKIP_REASON")) GTEST_SKIP() << reason;
  const auto run_skipping_test = [](const std::string& ci_value, const std::string& reason) {
    return Subprocess(
               {std::filesystem::read_symlink("/proc/self/exe"), "--gtest_filter=SkippedTest.*"},
               {"CI=" + ci_value, "RANKSCAN_TEST_SKIP_REASON=" + reason, "GTEST_TOTAL_SHARDS=1", "GTEST_SHARD_INDEX=0"})
        .wait()
        .exit_status;
  };
  EXPECT_EQ(run_skipping_test("", "no namespace"), 0);
  EXPECT_EQ(run_skipping_test("true", "no namespace"), 1);
  EXPECT_EQ(run_skipping_test("true", "not applicable: no AVX-512"), 0);
}

}  // namespace
}  // namespace rankscan::test
