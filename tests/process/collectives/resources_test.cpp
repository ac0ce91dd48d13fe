// The processor time of a waiting rank, timeouts that differ between ranks, and a connection that a child inherits.
#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <ctime>
#include <thread>

#include "collectives/checked_call.hpp"
#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

std::chrono::nanoseconds get_processor_time(pid_t process) {
  clockid_t clock = 0;
  EXPECT_EQ(::clock_getcpuclockid(process, &clock), 0);
  timespec time{};
  EXPECT_EQ(::clock_gettime(clock, &time), 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Rank 0 is late for `operation`. Load on the machine can only lower the processor time of the ranks that wait.
void expect_idle_wait(const Communicator& communicator, const std::string& name,
                      const std::function<void()>& operation) {
  constexpr std::chrono::milliseconds kDelay = 2s;
  const auto get_rank_and_agent_time = [] { return get_processor_time(::getpid()) + get_processor_time(::getppid()); };
  if (communicator.rank() == 0) std::this_thread::sleep_for(kDelay);
  const std::chrono::nanoseconds start_time = get_rank_and_agent_time();
  operation();
  const auto used_time = std::chrono::duration_cast<std::chrono::milliseconds>(get_rank_and_agent_time() - start_time);
  EXPECT_LT(used_time.count(), kDelay.count() / 4) << "milliseconds of processor time in " << name;
}

using Waiting = LayoutTest;
INSTANTIATE_TEST_SUITE_P(Layouts, Waiting, ::testing::Values("", "--cores 1", "--virtual-nodes 3"), make_layout_name);

TEST_P(Waiting, ALongWaitUsesLittleProcessorTime) {
  run_on_ranks("-n 3 --timeout 10min " + GetParam(), [](Communicator& communicator) {
    expect_idle_wait(communicator, "a short call", [&] { expect_success(communicator, {}); });
    CheckedCall call(communicator, {.count = kPipelinedCount});
    expect_idle_wait(communicator, "a pipelined call", [&] { communicator.run(call.get_call()).throw_if_failed(); });
    expect_idle_wait(communicator, "recover()", [&] { communicator.recover().throw_if_failed(); });
  });
}

TEST(Timeouts, UnequalValuesInConnectOptionsAreRefusedOnAllRanks) {
  const auto run_rank = [] {
    const bool is_deviating = std::string_view(std::getenv("RANKSCAN_RANK")) == "2";
    const Status status =
        catch_error([&] { std::ignore = Communicator::connect({.timeout = is_deviating ? 7s : 9s}); });
    EXPECT_THAT(status.message(), ::testing::AllOf(HasSubstr("timeout"), HasSubstr("7s"), HasSubstr("9s")));
    print_record(std::string(get_code_name(status.code())));
  };
  for (const std::string launch : {"-n 3", "-n 3 --virtual-nodes 3"}) {
    const Records records = run_processes(launch, run_rank, make_failing_job_wrapper());
    if (!is_rank_process()) expect_equal_records(records, 3);
  }
}

TEST(Connection, EndsAlthoughAForkedChildHasItsSocket) {
  const auto run_rank = [] {
    std::optional<Communicator> communicator = Communicator::connect();
    std::array<int, 2> pipe_ends{};
    ASSERT_EQ(::pipe(pipe_ends.data()), 0);
    const pid_t child = ::fork();
    if (child == 0) {
      ::close(pipe_ends[1]);
      char byte = 0;
      ::_exit(static_cast<int>(::read(pipe_ends[0], &byte, 1)));
    }
    expect_success(*communicator, {});
    communicator.reset();
    expect_success(communicator.emplace(Communicator::connect()), {});
    for (const int descriptor : pipe_ends) ::close(descriptor);
    EXPECT_EQ(::waitpid(child, nullptr, 0), child);
    print_record("finished");
  };
  expect_equal_records(run_processes("-n 3 --virtual-nodes 2 --timeout 50s", run_rank), 3);
}

}  // namespace
}  // namespace rankscan::test
