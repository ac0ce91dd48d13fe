// A host that reaches a limit of its own when it gets further ranks.
#include <sys/resource.h>
#include <unistd.h>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

// Host 2 is quarantined for its crashes. Host 1 reaches its limit before the recovery that moves those ranks.
TEST(ResourceLimit, TheJobContinuesWithoutASurvivorThatCannotCreateSharedMemory) {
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
      "-n 20 --virtual-nodes 5 --max-restarts 4 --takeover-after 5s --timeout 5s --evict-slow-hosts never", run_rank);
  if (is_rank_process()) return;
  for (const auto& [rank, rank_records] : records) EXPECT_EQ(rank_records.back(), describe_status({})) << rank;
  EXPECT_EQ(records.size(), 20);
}

}  // namespace
}  // namespace rankscan::test
