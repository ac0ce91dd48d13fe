// See journal/bugs/calls/reconnect-fails-a-split.md.
#include <gtest/gtest-spi.h>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

TEST(KnownIssueReconnect, DoesNotFailTheSplitOfOtherRanks) {
  const Records records = run_processes("-n 2 --timeout 30s", [] {
    {
      Communicator job = Communicator::connect();
      Communicator group = *job.split(job.rank());
      job.barrier().throw_if_failed();
      if (job.rank() == 1) {
        Status status;
        // Rank 0 connects again meanwhile.
        static_cast<void>(wait_until(
            [&] {
              status = catch_error([&] { static_cast<void>(group.split(0)); });
              return !status.ok();
            },
            std::chrono::seconds(20)));
        print_record(describe_status(status));
      }
    }
    Communicator::connect().barrier().throw_if_failed();
  });
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(1).at(0), describe_status({})), "a rank of the job called recover()");
}

}  // namespace
}  // namespace rankscan::test
