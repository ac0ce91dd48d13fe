// examples/sample_sort.cpp kills a rank between its two all-to-all calls.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

TEST(SampleSortExample, SortsEveryKeyAfterARankWasKilled) {
  std::uint64_t key_count = 0;
  std::uint64_t sum = 0;
  for (int rank = 0; rank < 5; ++rank) {
    std::mt19937_64 random(rank);
    for (int index = 0; index < 100'000 + 10'000 * rank; ++index, ++key_count) sum += random() >> (random() % 16);
  }
  const ProcessResult result = run_rankscan("run -n 5 --virtual-nodes 2 --timeout 30s --max-restarts 1 --",
                                            {get_program_path("example_sample_sort")});
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_output,
              testing::HasSubstr(fmt::format("{} keys with sum {} are sorted, recovery count 1", key_count, sum)));
}

}  // namespace
}  // namespace rankscan::test
