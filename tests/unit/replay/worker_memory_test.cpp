// A rank may run for a moment after its launcher was killed, and must not fail the job then.
#include "common/worker_memory.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "system/file.hpp"
#include "system/host_error.hpp"

namespace rankscan::apps {
namespace {

// The path of a descriptor of a process that has exited and is not reaped, so that its identifier is not reused.
class ExitedLauncher : public testing::Test {
 protected:
  void SetUp() override {
    process_ = ::fork();
    if (process_ == 0) ::_exit(0);
    siginfo_t information{};
    ASSERT_EQ(::waitid(P_PID, process_, &information, WEXITED | WNOWAIT), 0);
  }
  void TearDown() override { ::waitpid(process_, nullptr, 0); }

  [[nodiscard]] std::string get_path() const { return "/proc/" + std::to_string(process_) + "/fd/7"; }

 private:
  pid_t process_ = 0;
};

TEST_F(ExitedLauncher, ARankThatOpensItsMemoryAgainIsKilled) {
  const WorkerMemory memory(1);
  const WorkerMemory earlier_mapping(memory.get_path());
  EXPECT_EXIT(WorkerMemory{get_path()}, testing::KilledBySignal(SIGKILL), "");
}

TEST_F(ExitedLauncher, AnErrorOfItsFileIsOneOfTheHost) {
  try {
    std::ignore = File::open_for_reading(get_path());
    ADD_FAILURE() << get_path() << " is open";
  } catch (const std::system_error& error) {
    EXPECT_TRUE(is_host_error(error)) << error.what();
  }
}

}  // namespace
}  // namespace rankscan::apps
