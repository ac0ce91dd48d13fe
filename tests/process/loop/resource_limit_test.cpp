// See journal/bugs/membership/resource-limit-at-a-takeover.md.
#include <gtest/gtest-spi.h>
#include <sys/resource.h>
#include <unistd.h>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

// Host 2 is quarantined for its crashes. Host 1 reaches its limit before the recovery that moves those ranks.
TEST(KnownIssueResourceLimit, TheJobContinuesWithoutASurvivorThatCannotCreateSharedMemory) {
  const auto run_rank = [] {
    print_record(describe_status(catch_error([] {
      Communicator job = Communicator::connect();
      DepositLoop loop{.on_apply = [&](std::uint64_t step) {
        if (job.rank() == 8 && step == 50 && job.get_host_count() == 5) std::raise(SIGKILL);
      }};
      loop.options.on_start = [&](std::uint64_t /*step*/) {
        if (job.rank() != 4 || job.get_recovery_count() != 2) return;
        const rlimit limit{4096, 4096};
        EXPECT_EQ(::prlimit(::getppid(), RLIMIT_FSIZE, &limit, nullptr), 0);
      };
      loop.run_and_check(job);
    })));
  };
  const Records records = run_processes(
      "-n 20 --virtual-nodes 5 --max-restarts 4 --takeover-after 5s --timeout 5s --evict-slow-hosts never", run_rank,
      make_failing_job_wrapper());
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(0).at(0), describe_status({})), "cannot assemble all ranks");
  EXPECT_THAT(records.at(4).at(0), testing::HasSubstr("ulimit -f"));
}

}  // namespace
}  // namespace rankscan::test
