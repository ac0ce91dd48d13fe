// --verify on hosts that each check their own partitions, with planted errors and missing states.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <regex>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class BoundaryVerification : public testing::Test {
 protected:
  // Bit h of `host_mask` gives host h the fault. Returns the output of programs/verification_rank.cpp, without ranks.
  [[nodiscard]] std::string run_job(const std::string& fault = "none", int host_mask = 0) const {
    const TemporaryDirectory directory;
    const ProcessResult result =
        Subprocess(make_rankscan_command(
                       fmt::format("run -n {} --virtual-nodes {} -- {} {} {} {} {} {} {}", 2 * host_count_, host_count_,
                                   get_program_path("verification_rank"), directory.get_path().string(), book_count_,
                                   step_count_, partition_count_, fault, host_mask)))
            .wait();
    EXPECT_EQ(result.exit_status, 0) << result;
    return std::regex_replace(result.standard_output, std::regex(R"(\[\d+\] )"), "");
  }

  int host_count_ = 3;
  int book_count_ = 5;
  int step_count_ = 9;
  int partition_count_ = 13;
};

TEST_F(BoundaryVerification, EachHostChecksItsOwnPartitions) {
  EXPECT_EQ(run_job(), "tasks: 1 1 1\nconfirmed\n");
  book_count_ = 300;  // The steps have sparse vectors.
  EXPECT_EQ(run_job(), "tasks: 1 1 1\nconfirmed\n");
  partition_count_ = 2;  // Host 0 has none.
  EXPECT_EQ(run_job(), "tasks: 0 1 1\nconfirmed\n");
}

TEST_F(BoundaryVerification, ThePreviousHostChecksThePartitionsWhoseStatesAreLost) {
  EXPECT_EQ(run_job("lost", 0b001), "tasks: 0 1 1\nconfirmed\n");
  EXPECT_EQ(run_job("lost", 0b010), "tasks: 1 0 1\nconfirmed\n");
  EXPECT_EQ(run_job("lost", 0b101), "tasks: 0 1 0\nconfirmed\n");
}

// The four bands of host 0 go to ranks 1 to 4. Host 1 can store no state, and host 2 has four bands of its own.
TEST_F(BoundaryVerification, OtherHostsShareTheEventsOfALostHostIfThoseAreMany) {
  step_count_ = 2000;
  EXPECT_EQ(run_job("lost", 0b010), "tasks: 3 0 5\nconfirmed\n");
}

TEST_F(BoundaryVerification, TheFirstBoundaryCanChangeBetweenIntervals) {
  step_count_ = 1100;
  EXPECT_EQ(run_job("full", 0b001), "tasks: 1 3 3\nconfirmed\n");
}

TEST_F(BoundaryVerification, AllHostsCheckRangesIfTooManyStatesAreLost) {
  EXPECT_THAT(run_job("lost", 0b111), EndsWith("\nconfirmed\n"));
  host_count_ = 6;
  EXPECT_THAT(run_job("lost", 0b111110),
              AllOf(testing::Not(StartsWith("tasks: 1 0 0 0 0 0")), EndsWith("\nconfirmed\n")));
}

TEST_F(BoundaryVerification, RejectsAWrongStateBetweenTwoHosts) {
  for (const char* const fault : {"fees", "count", "rate", "swap"}) {
    EXPECT_THAT(run_job(fault, 0b010), HasSubstr("a host has begun a step with other books")) << fault;
  }
  EXPECT_THAT(run_job("fees", 0b001), HasSubstr("a host has begun a step with other books"));
}

// Such a kernel agrees with itself, so the loop's own check passes.
TEST_F(BoundaryVerification, NamesTheBookIfOneHostsKernelChargesAnotherFee) {
  EXPECT_THAT(run_job("kernel", 0b100), AllOf(StartsWith("tasks: 1 1 1\n"), HasSubstr("(BOOK-0) has position")));
}

TEST_F(BoundaryVerification, RejectsAWrongFinalBookOrDigest) {
  EXPECT_THAT(run_job("result", 0b111), HasSubstr("before the end, book 1"));
  EXPECT_THAT(run_job("digest", 0b111), HasSubstr("the digest is"));
}

}  // namespace
}  // namespace rankscan::test
