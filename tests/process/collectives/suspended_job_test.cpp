// A job whose ranks and agent are all stopped for longer than the timeout, as by Ctrl-Z.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <unistd.h>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

// See journal/bugs/calls/suspended-job-times-out.md. Rank 0 runs for about 1.5 s of its wait.
TEST(KnownIssueSuspendedJob, DoesNotTimeOut) {
  const Records records = run_on_ranks("-n 2 --timeout 3s", [](Communicator& job) {
    job.barrier().throw_if_failed();
    if (job.rank() == 1) {
      constexpr const char* kScript = "sleep 0.75; kill -STOP -$0; sleep 3; kill -CONT -$0; sleep 0.75";
      EXPECT_EQ(Subprocess({"setsid", "--wait", "sh", "-c", kScript, std::to_string(::getpgrp())}).wait().exit_status,
                0);
    }
    print_record(describe_status(job.barrier()));
  });
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(0).at(0), describe_status({})), "timeout");
}

}  // namespace
}  // namespace rankscan::test
