// A rank outlives its killed agent for a moment, in which it must not fail the job.
#include <sys/prctl.h>
#include <unistd.h>

#include <thread>

#include "loop/deposit_loop.hpp"
#include "loop/model_program.hpp"

namespace rankscan::test {
namespace {

class LostAgent : public DepositLoopTest {
 protected:
  // The kernel closes an agent's sockets before it signals the ranks. Here the launcher kills rank 0 instead, later.
  void kill_agent_once(const Communicator& communicator) const {
    if (communicator.rank() != 0 || !claim_event("kill")) return;
    const pid_t agent = ::getppid();
    const std::string status = read_file("/proc/" + std::to_string(agent) + "/status");
    const pid_t launcher = std::stoi(status.substr(status.find("PPid:") + 5));
    ::prctl(PR_SET_PDEATHSIG, 0);
    ::kill(launcher, SIGSTOP);
    ::kill(agent, SIGKILL);
    std::thread([launcher] {
      std::this_thread::sleep_for(std::chrono::milliseconds(300));
      ::kill(launcher, SIGCONT);
    }).detach();
  }

  void expect_recovery(const std::function<void(Communicator&, DepositLoop&)>& add_fault) const {
    DepositLoop loop;
    loop.options.output.directory = directory / "output";
    run_on_ranks("-n 3 --virtual-nodes 3 --max-restarts 1 --timeout 30s", [&](Communicator& communicator) {
      add_fault(communicator, loop);
      // Without its agent, a rank has no standard output.
      if (!catch_error([&] { loop.run_and_check(communicator); }).ok()) {
        create_directory(directory / "failure");
        std::this_thread::sleep_for(kProcessTimeout / 10);  // The thread must continue the launcher.
      }
    });
    EXPECT_FALSE(exists(directory / "failure"));
    EXPECT_EQ(read_output(loop.options.output.directory), loop.get_expected_output(3));
  }
};

TEST_F(LostAgent, TheLoopRecoversIfARankThenAsksItForTheDisksId) {
  expect_recovery([&](Communicator& communicator, DepositLoop& loop) {
    loop.on_apply = [&](std::uint64_t step) {
      if (step + 1 == DepositLoop::kStepCount) kill_agent_once(communicator);
    };
  });
}

TEST_F(LostAgent, TheLoopRecoversIfRankZeroThenReportsTheCopiesOfItsOutput) {
  expect_recovery([&](Communicator& communicator, DepositLoop& loop) {
    loop.options.checks_output_after_finish = true;
    loop.options.on_finish = [&](auto&&...) { kill_agent_once(communicator); };
  });
}

}  // namespace
}  // namespace rankscan::test
