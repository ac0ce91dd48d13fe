// A job that cannot get memory ends with an error that names the cause. The limits are those of the job's own
// processes, so no test uses much of the machine's memory. The long timeouts make a failure by timeout a failed test.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include "collectives/checked_call.hpp"
#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

constexpr rlim_t kMebibyte = 1U << 20U;
constexpr const char* kAddressSpaceError = R"(cannot map [0-9]+ bytes .*\(ulimit -v\) of [0-9]+ bytes)";
constexpr const char* kFileSizeError = R"(shared memory of [0-9]+ bytes exceeds .*\(ulimit -f\) of [0-9]+ bytes)";

// Lets `process` map only `byte_count` more bytes, until destruction.
class AddressSpaceLimit {
 public:
  explicit AddressSpaceLimit(rlim_t byte_count, pid_t process = ::getpid()) : process_(process) {
    ::prlimit(process, RLIMIT_AS, nullptr, &original_);
    const rlim_t mapped_bytes = std::stoull(read_file(fmt::format("/proc/{}/statm", process))) * ::getpagesize();
    const rlimit limit{mapped_bytes + byte_count, original_.rlim_max};
    EXPECT_EQ(::prlimit(process, RLIMIT_AS, &limit, nullptr), 0);
  }
  AddressSpaceLimit(const AddressSpaceLimit&) = delete;
  AddressSpaceLimit& operator=(const AddressSpaceLimit&) = delete;
  ~AddressSpaceLimit() { ::prlimit(process_, RLIMIT_AS, &original_, nullptr); }

 private:
  pid_t process_;
  rlimit original_{};
};

Status try_connect() {
  return catch_error([] { std::ignore = Communicator::connect(); });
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

TEST(Memory, ACommunicatorKeepsNoCopyOfALongVector) {
#ifdef RANKSCAN_HAS_SANITIZERS
  GTEST_SKIP() << "not applicable: the sanitizer has an allocator of its own";
#endif
  run_on_ranks("-n 2 --timeout 50s", [](Communicator& communicator) {
    const auto count_allocated_bytes = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
    const std::size_t initial_bytes = count_allocated_bytes();
    expect_success(communicator, {.count = 32 * kMebibyte / sizeof(LinearMap)});
    EXPECT_LT(count_allocated_bytes(), initial_bytes + 16 * kMebibyte);
  });
}

TEST(Memory, ACommunicatorKeepsNoCopiesOfManyCallsThatWereInFlight) {
#ifdef RANKSCAN_HAS_SANITIZERS
  GTEST_SKIP() << "not applicable: the sanitizer has an allocator of its own";
#endif
  run_on_ranks("-n 2 --timeout 50s", [](Communicator& communicator) {
    const auto count_allocated_bytes = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
    std::vector vectors(32, std::vector<std::uint64_t>(3 * kMebibyte / sizeof(std::uint64_t), 1));
    const auto sum = make_sum_operator<std::uint64_t>();
    const std::size_t initial_bytes = count_allocated_bytes();
    std::vector<Request> requests;
    requests.reserve(vectors.size());
    for (auto& values : vectors) requests.push_back(communicator.start_all_reduce(values, values, sum));
    for (Request& request : requests) request.wait().throw_if_failed();
    requests.clear();
    EXPECT_LT(count_allocated_bytes(), initial_bytes + 32 * kMebibyte);
  });
}

class MemoryLimit : public ::testing::Test {
 protected:
  void SetUp() override {
#ifdef RANKSCAN_HAS_SANITIZERS
    GTEST_SKIP()
        << "not applicable: the sanitizers reserve terabytes of address space, and abort if an allocation fails";
#endif
  }
};

TEST_F(MemoryLimit, AFailedAllocationOnOneRankFailsAllRanksAndChangesNoBuffer) {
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
TEST_F(MemoryLimit, ConnectReportsTheRequiredAndTheAvailableAddressSpace) {
  const AddressSpaceLimit limit(64 * kMebibyte);
  EXPECT_THAT(try_connect().message(), ContainsRegex(kAddressSpaceError));
}

void expect_connect_error_on_all_ranks(const std::string& ulimit_command, const char* pattern) {
  const auto run_rank = [&] {
    const Status status = try_connect();
    EXPECT_THAT(status.message(), ContainsRegex(pattern));
    print_record(std::string(get_code_name(status.code())));
  };
  for (const std::string layout : {"", " --virtual-nodes 2"}) {
    const Records records =
        run_processes("-n 4 --recover-timeout 10min" + layout, run_rank, make_failing_job_wrapper(ulimit_command));
    if (!is_rank_process()) expect_equal_records(records, 4);
  }
}

TEST_F(MemoryLimit, AJobWithoutAddressSpaceFailsToConnectOnAllRanks) {
  expect_connect_error_on_all_ranks("ulimit -v 500000", kAddressSpaceError);
}

TEST_F(MemoryLimit, ARankWithALimitThatItsAgentLacksConnects) {
  const auto run_rank = [] {
    const AddressSpaceLimit limit(4096 * kMebibyte);
    Communicator::connect().barrier().throw_if_failed();
    print_record("connected");
  };
  expect_equal_records(run_processes("-n 2 --virtual-nodes 2 --timeout 60s", run_rank), 2);
}

// An agent has 128 TiB of address space for the subgroups of all its ranks.
TEST(Memory, ASubgroupWithOneRankOnEachHostMapsAtMostTenGibibytes) {
  const auto run_rank = [] {
    const auto read_mapped_bytes = [] { return std::stoull(read_file("/proc/self/statm")) * ::getpagesize(); };
    Communicator communicator = Communicator::connect();
    const rlim_t initial_bytes = read_mapped_bytes();
    Communicator subgroup = communicator.split(0, 0).value();
    EXPECT_LE(read_mapped_bytes() - initial_bytes, 10240 * kMebibyte);
    subgroup.barrier().throw_if_failed();
    print_record("mapped");
  };
  expect_equal_records(run_processes("-n 2 --virtual-nodes 2 --timeout 60s", run_rank), 2);
}

TEST(Memory, AJobWithAFileSizeLimitFailsToConnectOnAllRanks) {
  expect_connect_error_on_all_ranks("ulimit -f 20000", kFileSizeError);
}

// Rank 1 gets the error from `join`, and stays alive. The others get it from their first call in the new epoch.
void expect_rank_one_cannot_join(int rank, const std::function<Communicator&()>& join) {
  std::optional<AddressSpaceLimit> limit;
  if (rank == 1) limit.emplace(64 * kMebibyte);
  const Status status = catch_error([&] { join().barrier().throw_if_failed(); });
  EXPECT_EQ(status.code(), StatusCode::kResourceExhausted) << status.message();
  EXPECT_THAT(status.message(), ContainsRegex(kAddressSpaceError));
  EXPECT_EQ(status.message().starts_with("rank 1 cannot join"), rank != 1) << status.message();
  print_record("failed");
}

TEST_F(MemoryLimit, ARankThatCannotMapASubgroupFailsOnlyThatSubgroup) {
  const auto run_rank = [](Communicator& communicator) {
    std::optional<Communicator> subgroup;
    expect_rank_one_cannot_join(communicator.rank(), [&]() -> Communicator& {
      return subgroup.emplace(communicator.create_subgroup(std::array{0, 1, 2}, 1));
    });
    expect_success(communicator, {});
    expect_success(subgroup.emplace(communicator.create_subgroup(std::array{0, 1, 2}, 2)), {});
  };
  expect_equal_records(run_on_ranks("-n 3 --virtual-nodes 2 --timeout 10min", run_rank), 3);
}

TEST_F(MemoryLimit, ARankThatCannotMapTheNextEpochRecoversOnceItHasAddressSpace) {
  const auto run_rank = [](Communicator& communicator) {
    expect_rank_one_cannot_join(communicator.rank(), [&]() -> Communicator& {
      communicator.recover().throw_if_failed();
      return communicator;
    });
    communicator.recover().throw_if_failed();
    expect_success(communicator, {});
  };
  expect_equal_records(run_on_ranks("-n 3 --virtual-nodes 2 --timeout 10min", run_rank), 3);
}

TEST_F(MemoryLimit, AnAgentThatCannotMapASubgroupKeepsServingTheJob) {
  const auto run_rank = [](Communicator& communicator) {
    std::optional<AddressSpaceLimit> limit;
    if (communicator.rank() == 0) limit.emplace(64 * kMebibyte, ::getppid());
    const Status status = catch_error([&] { std::ignore = communicator.split(0, 0); });
    EXPECT_THAT(status.message(), ContainsRegex(kAddressSpaceError));
    print_record(describe_status(status));
    expect_success(communicator, {});
  };
  expect_equal_records(run_on_ranks("-n 3 --timeout 10min --recover-timeout 10min", run_rank), 3);
}

// The limit is below what the agent has mapped, so its heap cannot grow. The wrapper rejects the status of a signal.
TEST_F(MemoryLimit, AnAgentWithoutHeapMemoryIsALostHost) {
  const auto run_rank = [] {
    Communicator communicator = Communicator::connect();
    const Status status = catch_error([&] {
      communicator.barrier().throw_if_failed();
      const rlimit limit{kMebibyte, kMebibyte};
      if (communicator.rank() == 2) {
        EXPECT_EQ(::prlimit(::getppid(), RLIMIT_AS, &limit, nullptr), 0);
      }
      communicator.split(0, 0).value().barrier().throw_if_failed();
    });
    if (communicator.rank() == 2) return;
    EXPECT_THAT(status.message(), HasSubstr("host 2"));
    print_record("failed");
  };
  const std::vector<std::string> wrapper{"sh", "-c", R"("$@"; [ $? = 1 ])", "sh"};
  expect_equal_records(run_processes("-n 3 --virtual-nodes 3 --timeout 20s", run_rank, wrapper), 2);
}

// A vector of 8 GB exceeds the limit on private memory at its allocation, so it is never touched.
TEST_F(MemoryLimit, BenchReportsAVectorThatItCannotAllocate) {
  std::vector<std::string> command{"sh", "-c", R"(ulimit -d 500000; exec "$@")", "sh"};
  std::ranges::copy(make_rankscan_command("bench -n 4 --elements 64000000"), std::back_inserter(command));
  const ProcessResult result = Subprocess(command).wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("error: out of memory"));
}

}  // namespace
}  // namespace rankscan::test
