// A rank that crashes on every host must exhaust --max-restarts, instead of quarantining one host after another.
#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

TEST(RestartLimit, ARankThatAlwaysCrashesQuarantinesOnlyOneHost) {
  const auto run_rank = [] {
    const Status status = catch_error([] {
      Communicator job = Communicator::connect();
      const auto crash = [&](std::uint64_t step) {
        if (job.rank() != 4 || step != 50) return;
        print_record(std::to_string(job.get_host_count()));
        std::fflush(stdout);
        std::raise(SIGKILL);
      };
      DepositLoop{.on_apply = crash}.run_steps(job);
    });
    EXPECT_FALSE(status.ok());
  };
  const Records records = run_processes("-n 5 --virtual-nodes 5 --max-restarts 4 --takeover-after 60s --timeout 30s",
                                        run_rank, make_failing_job_wrapper());
  if (is_rank_process()) return;
  EXPECT_THAT(records.at(4), testing::ElementsAre("5", "5", "5", "4", "4", "4", "4", "4"));
}

}  // namespace
}  // namespace rankscan::test
