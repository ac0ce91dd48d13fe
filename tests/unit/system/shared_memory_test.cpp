#include "system/shared_memory.hpp"

#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <bit>
#include <fstream>
#include <optional>
#include <thread>

#include "error_matcher.hpp"
#include "system/clock.hpp"
#include "system/file.hpp"
#include "system/futex.hpp"

namespace rankscan {
namespace {

TEST(SharedMemory, IsSparseSharedAndOfFixedSize) {
  constexpr std::size_t kByteCount = std::size_t{64} << 30;
  const FileDescriptor memory = create_shared_memory(kByteCount);
  const SharedMapping writer(memory);
  const SharedMapping reader(memory);
  writer.get_address()[kByteCount - 1] = std::byte{7};
  EXPECT_EQ(reader.get_address()[kByteCount - 1], std::byte{7});

  struct stat file_status {};
  ASSERT_EQ(::fstat(memory.get(), &file_status), 0);
  EXPECT_LE(file_status.st_blocks * S_BLKSIZE, 2 << 20);  // At most one huge page.
  EXPECT_NE(::ftruncate(memory.get(), 0), 0);
}

// The line VmFlags of the mapping that starts at `address`.
std::string read_mapping_flags(const void* address) {
  std::ifstream mappings("/proc/self/smaps");
  const std::string prefix = fmt::format("{:08x}-", std::bit_cast<std::uintptr_t>(address));
  bool is_found = false;
  for (std::string line; std::getline(mappings, line);) {
    is_found = is_found || line.starts_with(prefix);
    if (is_found && line.starts_with("VmFlags:")) return line;
  }
  return "";
}

TEST(SharedMemory, IsExcludedFromCoreDumpsAndFromChildrenThatDoNotNeedIt) {
  const auto is_excluded = testing::AllOf(testing::HasSubstr(" dd"), testing::HasSubstr(" dc"));
  EXPECT_THAT(read_mapping_flags(SharedMapping(create_shared_memory(1)).get_address()), is_excluded);
  EXPECT_THAT(read_mapping_flags(File::create_in_memory("table").map_range(0, 1).get()), is_excluded);
  EXPECT_THAT(read_mapping_flags(map_inherited_memory(1).get()), testing::HasSubstr(" dd"));
}

TEST(SharedMemory, ReportsTheFileSizeLimit) {
  rlimit original{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &original), 0);
  const rlimit lowered{1 << 30, original.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &lowered), 0);
  EXPECT_THAT([&] { create_shared_memory(lowered.rlim_cur + 1); },
              throws_error(StatusCode::kResourceExhausted, "ulimit -f"));
  ::setrlimit(RLIMIT_FSIZE, &original);
}

TEST(SharedMemory, AForkedChildThatDestroysAMappingKeepsItsOwnMemoryAtThatAddress) {
  constexpr std::size_t kByteCount = 4096;
  std::optional<SharedMapping> mapping(create_shared_memory(kByteCount));
  const auto run_child = [&] {
    void* const page =
        ::mmap(mapping->get_address(), kByteCount, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    mapping.reset();
    ::_exit(*static_cast<volatile int*>(page));
  };
  EXPECT_EXIT(run_child(), testing::ExitedWithCode(0), "");
}

// For the child of a death test. Exits with 0 if the memory is still sparse and usable after mlockall(flags).
[[noreturn]] void exit_after_locking_memory(int flags) {
  constexpr std::size_t kByteCount = 64 << 20;
  const FileDescriptor memory = create_shared_memory(kByteCount);
  if (flags == MCL_FUTURE && ::mlockall(flags) != 0) ::_exit(2);
  const SharedMapping writer(memory);
  const SharedMapping reader(memory);
  // Without CAP_IPC_LOCK, the mappings can exceed `ulimit -l` instead.
  if (flags == MCL_CURRENT && ::mlockall(flags) != 0) ::_exit(errno == ENOMEM ? 1 : 2);
  writer.get_address()[kByteCount - 1] = std::byte{7};
  struct stat file_status {};
  if (::fstat(memory.get(), &file_status) != 0 || reader.get_address()[kByteCount - 1] != std::byte{7}) ::_exit(2);
  ::_exit(file_status.st_blocks * S_BLKSIZE <= 4 << 20 ? 0 : 1);  // At most two huge pages.
}

TEST(SharedMemory, IsSparseInAProcessThatLocksFutureMappings) {
  EXPECT_EXIT(exit_after_locking_memory(MCL_FUTURE), testing::ExitedWithCode(0), "");
}

// See journal/bugs/mpi/mlockall-populated-shared-memory.md.
TEST(KnownIssueSharedMemory, IsSparseAfterTheProcessLocksItsCurrentMappings) {
  // The kernel refuses empty flags.
  if (::mlockall(0) == 0) GTEST_SKIP() << "not applicable: the sanitizer ignores mlockall";
  const auto expect_sparse_memory = [] {
    EXPECT_EXIT(exit_after_locking_memory(MCL_CURRENT), testing::ExitedWithCode(0), "");
  };
  EXPECT_NONFATAL_FAILURE(expect_sparse_memory(), "Exited with exit status 1");
}

TEST(Futex, WakesAWaiterOfAnotherMapping) {
  const FileDescriptor memory = create_shared_memory(4096);
  const SharedMapping first(memory);
  const SharedMapping second(memory);
  auto& waiter_word = *reinterpret_cast<std::atomic<std::uint32_t>*>(first.get_address());
  auto& waker_word = *reinterpret_cast<std::atomic<std::uint32_t>*>(second.get_address());
  std::thread waker([&] {
    wait_on_futex(waker_word, 0, get_monotonic_time() + 10'000'000);
    waker_word = 1;
    wake_futex(waker_word);
  });
  while (waiter_word == 0) wait_on_futex(waiter_word, 0, kNever);
  waker.join();
  EXPECT_EQ(waiter_word, 1);
}

}  // namespace
}  // namespace rankscan
