#include "replay/job_size.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "launcher/job_output.hpp"
#include "replay/input/input_error.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

std::filesystem::path write_trades_of_many_books(const TemporaryDirectory& directory) {
  std::filesystem::path path = directory.get_path() / "trades.csv";
  std::ofstream stream(path);
  stream << "symbol,side,quantity,price\n";
  for (int book = 0; book < 60'000; ++book) {
    stream << 'S' << book << ",buy," << book << ",2\n";
  }
  return path;
}

TEST(JobSize, ManyBooksFinishWithDefaultOptions) {
  const TemporaryDirectory directory;
  const nlohmann::json result = run_replay("-n 4", {"--trades", write_trades_of_many_books(directory)});
  EXPECT_EQ(result["books"].back()["cash"], "-119998");
  EXPECT_EQ(result["step_count"], 1);
}

TEST(JobSize, AJobThatExceedsTheMemoryIsRefusedWithTheNumbers) {
  EXPECT_NO_THROW(replay::check_job_memory({60'000, 192}, std::uint64_t{32} << 30U));
  EXPECT_THAT(
      [] {
        replay::check_job_memory({60'000, 192}, std::uint64_t{8} << 30U);
      },
      testing::ThrowsMessage<replay::InputError>(
          HasSubstr("60000 books on 192 ranks of this machine need about 21093 MiB of memory, but 8192 MiB are "
                    "available; use at most 74 ranks")));
  // Without its key file the job cannot start a rank, even if the check is broken.
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "trades.bin";
  ASSERT_EQ(run_rankscan("convert", {write_trades_of_many_books(directory), path}).exit_status, 0);
  const ProcessResult result =
      run_rankscan("replay -n 1000000 --nodes 2 --node-rank 0 --rendezvous " + make_rendezvous(),
                   {"--trades", path, "--key-file", directory.get_path() / "absent"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("60000 books on 500000 ranks"));
}

// The book count of delivered files is known only in the job. A stand-in for /proc/meminfo shows 100 MiB.
TEST(JobSize, AJobWhoseConvertedBooksExceedTheMemoryFailsBeforeItsFirstStep) {
  const TemporaryDirectory directory;
  const std::string memory_path = directory.get_path() / "meminfo";
  std::ofstream(memory_path) << "MemAvailable: 102400 kB\n";
  const std::string setup = "mount --bind " + memory_path + " /proc/meminfo";
  if (!can_isolate(setup)) GTEST_SKIP() << "cannot mount in a user namespace";
  const ProcessResult result =
      Subprocess(make_isolated_command(
                     setup, make_rankscan_command("replay -n 2", {"--trades", write_trades_of_many_books(directory)})))
          .wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("60000 books on 2 ranks of this machine need about 219 MiB"));
}

TEST(JobSize, OnlyLongVectorsExtendTheTimeout) {
  EXPECT_LE(replay::estimate_step_timeout({64, 4096, 64}).count(), 2);
  EXPECT_GE(replay::estimate_step_timeout({60'000, 192}).count(), 30);
}

TEST(JobSize, TheLimitOfEveryEnclosingControlGroupApplies) {
  const TemporaryDirectory root;
  const auto write_file = [&](const char* name, const char* text) {
    std::filesystem::create_directories((root.get_path() / name).parent_path());
    std::ofstream(root.get_path() / name) << text;
  };
  write_file("proc/meminfo", "MemTotal: 9 kB\nMemAvailable: 8 kB\n");
  write_file("proc/self/cgroup", "5:memory:/old\n0::/job/task\n");
  write_file("sys/fs/cgroup/job/task/memory.max", "max\n");
  EXPECT_EQ(replay::read_available_memory(root.get_path()), 8192U);
  write_file("sys/fs/cgroup/job/memory.max", "5000\n");
  EXPECT_EQ(replay::read_available_memory(root.get_path()), 5000U);
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "4000\n");
  EXPECT_EQ(replay::read_available_memory(root.get_path()), 4000U);
}

}  // namespace
}  // namespace rankscan::test
