// Memory limits, the processor time of a waiting rank, and timeouts that differ between ranks.
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <ctime>
#include <thread>

#include "collectives/checked_call.hpp"
#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

using namespace std::chrono_literals;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;

constexpr rlim_t kMebibyte = 1U << 20U;

// Lets this process map only `byte_count` more bytes, until destruction.
class AddressSpaceLimit {
 public:
  explicit AddressSpaceLimit(rlim_t byte_count) {
    ::getrlimit(RLIMIT_AS, &original_);
    const rlim_t mapped_bytes = std::stoull(read_file("/proc/self/statm")) * ::getpagesize();
    const rlimit limit{mapped_bytes + byte_count, original_.rlim_max};
    EXPECT_EQ(::setrlimit(RLIMIT_AS, &limit), 0);
  }
  AddressSpaceLimit(const AddressSpaceLimit&) = delete;
  AddressSpaceLimit& operator=(const AddressSpaceLimit&) = delete;
  ~AddressSpaceLimit() { ::setrlimit(RLIMIT_AS, &original_); }

 private:
  rlimit original_{};
};

Status try_connect(const ConnectOptions& options = {}) {
  try {
    std::ignore = Communicator::connect(options);
    return {};
  } catch (const Error& error) {
    return error.status();
  }
}

TEST(Memory, VectorsLargerThanDevShmLeaveItEmpty) {
  const std::string setup = "mount -t tmpfs -o size=64m none /dev/shm";
  if (!is_rank_process() && !can_isolate(setup)) GTEST_SKIP() << "cannot mount /dev/shm in a user namespace";
  const auto run_rank = [] {
    Communicator communicator = Communicator::connect();
    expect_success(communicator, {.count = 65 * kMebibyte / sizeof(LinearMap)});
    EXPECT_TRUE(std::filesystem::is_empty("/dev/shm"));
    print_record("finished");
  };
  expect_equal_records(run_processes("-n 2 --timeout 50s", run_rank, make_isolated_command(setup)), 2);
}

// The sanitizers' allocators end the process when they reach the limit.
#ifndef RANKSCAN_HAS_SANITIZERS
TEST(Memory, AFailedAllocationOnOneRankFailsAllRanksAndChangesNoBuffer) {
  const auto run_rank = [](Communicator& communicator) {
    const CallSpec spec{.count = 16 * kMebibyte / sizeof(LinearMap)};
    CheckedCall call(communicator, spec);
    std::optional<AddressSpaceLimit> limit;
    if (communicator.rank() == 1) limit.emplace(4 * kMebibyte);
    const Status status = communicator.run(call.get_call());
    limit.reset();
    print_record(describe_status(status));
    EXPECT_EQ(status.code(), StatusCode::kResourceExhausted);
    EXPECT_THAT(status.message(), HasSubstr("rank 1: cannot allocate 33554432 bytes"));
    call.check_buffers(status);
    communicator.recover().throw_if_failed();
    expect_success(communicator, spec);
  };
  expect_equal_records(run_on_ranks("-n 3 --virtual-nodes 2 --timeout 10min", run_rank), 3);
}

// Without `rankscan run` the rank forks the agent, which inherits the limit and has no standard error.
TEST(Memory, ConnectReportsTheRequiredAndTheAvailableAddressSpace) {
  const AddressSpaceLimit limit(64 * kMebibyte);
  EXPECT_THAT(try_connect().message(), ContainsRegex(R"(cannot map [0-9]+ bytes .*\(ulimit -v\) of [0-9]+ bytes)"));
}
#endif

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

// The job fails, so the wrapper drops the launcher's exit status.
TEST(Timeouts, UnequalValuesInConnectOptionsAreRefusedOnAllRanks) {
  const auto run_rank = [] {
    const bool is_deviating = std::string_view(std::getenv("RANKSCAN_RANK")) == "2";
    const Status status = try_connect({.timeout = is_deviating ? 7s : 9s});
    EXPECT_THAT(status.message(), ::testing::AllOf(HasSubstr("timeout"), HasSubstr("7s"), HasSubstr("9s")));
    print_record(std::string(get_code_name(status.code())));
  };
  for (const std::string launch : {"-n 3", "-n 3 --virtual-nodes 3"}) {
    const Records records = run_processes(launch, run_rank, {"sh", "-c", R"("$@"; true)", "sh"});
    if (!is_rank_process()) expect_equal_records(records, 3);
  }
}

}  // namespace
}  // namespace rankscan::test
