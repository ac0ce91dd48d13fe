// Rank 0 connects again while other ranks split their subgroup.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

class Reconnect : public testing::TestWithParam<int> {
 protected:
  static std::string make_options() { return fmt::format("-n 3 --virtual-nodes {} --timeout 30s", GetParam()); }
};

TEST_P(Reconnect, DoesNotFailTheSplitOfOtherRanks) {
  const Records records = run_processes(make_options(), [] {
    {
      Communicator job = Communicator::connect();
      Communicator group = *job.split(job.rank() == 0 ? 0 : 1);
      job.barrier().throw_if_failed();
      if (job.rank() != 0) {
        // This call fails once rank 0 has closed the job, which it does just before it connects again.
        EXPECT_FALSE(job.barrier().ok());
        print_record(describe_status(catch_error([&] {
          for (int count = 0; count < 200; ++count) group.split(0)->barrier().throw_if_failed();
        })));
      }
    }
    Communicator::connect().barrier().throw_if_failed();
  });
  if (is_rank_process()) return;
  for (const int rank : {1, 2}) EXPECT_EQ(records.at(rank).at(0), describe_status({}));
}

// The closure is the job's only decision, so the recovery of rank 0 starts no view change.
TEST_P(Reconnect, AMemberThatRecoversTheJobFailsTheFormationOfItsSubgroup) {
  const Records records = run_processes(make_options(), [] {
    std::optional<Communicator> job = Communicator::connect();
    std::optional<Communicator> group = job->split(0);
    job->barrier().throw_if_failed();
    if (job->rank() == 0) {
      EXPECT_FALSE(job->barrier().ok());
      job->recover().throw_if_failed();
      return;
    }
    job.reset();
    print_record(describe_status(catch_error([&] {
      static_cast<void>(group->create_subgroup(std::array{0, 1, 2}, 7));
    })));
    group.reset();
    job = Communicator::connect();
  });
  if (is_rank_process()) return;
  for (const int rank : {1, 2}) EXPECT_THAT(records.at(rank).at(0), testing::HasSubstr("called recover()"));
}

INSTANTIATE_TEST_SUITE_P(HostCounts, Reconnect, testing::Values(1, 3));

}  // namespace
}  // namespace rankscan::test
