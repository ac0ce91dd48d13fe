// A rank's own helper in another process group must not get the signals that the launcher sends to the ranks.
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

TEST(HelperProcess, OutlivesTheSignalsToItsRank) {
  const auto run_rank = [] {
    const Communicator job = Communicator::connect();
    static std::atomic<int> latest_signal = 0;
    Subprocess helper({"sleep", "100"});
    ASSERT_TRUE(wait_until([&] { return ::getpgid(helper.get_pid()) == helper.get_pid(); }));
    ASSERT_EQ(::getsid(helper.get_pid()), ::getsid(0));
    for (const int signal : {SIGUSR1, SIGTERM}) {
      std::signal(signal, [](int number) { latest_signal = number; });
      ::kill(::getppid(), signal);
      ASSERT_TRUE(wait_until([&] { return latest_signal == signal; }));
    }
    ::kill(helper.get_pid(), SIGKILL);
    print_record(std::to_string(helper.wait().exit_status));
  };
  const Records records = run_processes("-n 1 --timeout 30s", run_rank, make_failing_job_wrapper());
  if (is_rank_process()) return;
  EXPECT_EQ(records.at(0).at(0), std::to_string(128 + SIGKILL));
}

}  // namespace
}  // namespace rankscan::test
