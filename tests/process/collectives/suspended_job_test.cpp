// A job whose ranks and agent are all stopped for longer than the timeout, as by Ctrl-Z.
#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <optional>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

void suspend_process_group() {
  constexpr const char* kScript = "kill -STOP -$0; sleep 3; kill -CONT -$0";
  EXPECT_EQ(Subprocess({"setsid", "--wait", "sh", "-c", kScript, std::to_string(::getpgrp())}).wait().exit_status, 0);
}

// Rank 0 suspends the job from within its barrier, and rank 1 enters that barrier when rank 0 has continued to wait.
TEST(SuspendedJob, DoesNotTimeOut) {
  const Records records = run_processes("-n 2 --timeout 3s", [] {
    sigset_t release_signal;
    ::sigemptyset(&release_signal);
    ::sigaddset(&release_signal, SIGUSR1);
    ::pthread_sigmask(SIG_BLOCK, &release_signal, nullptr);
    std::array late_process{::getpid()};
    std::optional<int> idle_count;
    const auto on_idle = [&] {
      if (idle_count) ++*idle_count;
      if (idle_count == 1) suspend_process_group();
      // The call's timer has run with the current time after the second callback.
      if (idle_count == 3) ::kill(late_process[0], SIGUSR1);
      return true;
    };
    Communicator job = Communicator::connect({.on_idle = on_idle});
    job.broadcast(late_process, 1).throw_if_failed();
    if (job.rank() == 0) {
      idle_count = 0;
    } else {
      int signal_number = 0;
      ASSERT_EQ(::sigwait(&release_signal, &signal_number), 0);
    }
    print_record(describe_status(job.barrier()));
    if (job.rank() == 0 && idle_count < 3) ::kill(late_process[0], SIGUSR1);
  });
  if (is_rank_process()) return;
  EXPECT_EQ(records.at(0).at(0), describe_status({}));
}

}  // namespace
}  // namespace rankscan::test
