#include "replay/job_size.hpp"
#include "system/control_group.hpp"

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
  const auto refuse_share = [](const replay::MachineShare& share, std::uint64_t available_bytes) -> std::string {
    try {
      replay::check_job_memory(65'536, share, available_bytes);
      return "";
    } catch (const replay::InputError& error) {
      return error.what();
    }
  };
  EXPECT_EQ(refuse_share({64, 16, 2}, std::uint64_t{7} << 30U), "");
  constexpr std::uint64_t kSmallBytes = std::uint64_t{4} << 30U;
  const std::string message = refuse_share({64, 16, 2}, kSmallBytes);
  EXPECT_THAT(message,
              testing::MatchesRegex("65536 books on 64 ranks of the machine .*, and 16 more after a takeover, need "
                                    "about [0-9]+ MiB of memory, but 4096 MiB are available; .*"));
  const std::uint64_t count = std::stoull(find_matches(message, R"(at most (\d+) ranks)").at(0));
  EXPECT_EQ(refuse_share({count, (count + 3) / 4, 2}, kSmallBytes), "");
  EXPECT_NE(refuse_share({count + 1, (count + 4) / 4, 2}, kSmallBytes), "");
  EXPECT_THAT(refuse_share({64, 16, 2}, 100 << 20), HasSubstr("use a machine with more memory"));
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
TEST(JobSize, AJobWhoseConvertedBooksExceedTheMemoryFailsBeforeItPacksThem) {
  const TemporaryDirectory directory;
  const std::string memory_path = directory.get_path() / "meminfo";
  std::ofstream(memory_path) << "MemAvailable: 102400 kB\n";
  const std::string setup = "mount --bind " + memory_path + " /proc/meminfo";
  if (!can_isolate(setup)) GTEST_SKIP() << "cannot mount in a user namespace";
  const std::string trades = write_trades_of_many_books(directory);
  const std::string shards = directory.get_path() / "shards";
  const std::string output = directory.get_path() / "output";
  // Shards have no conversion, so the check before the first step must refuse them.
  ASSERT_EQ(run_rankscan("convert -n 2", {trades, shards}).exit_status, 0);
  for (const std::string& input : {trades, shards}) {
    const ProcessResult result =
        Subprocess(
            make_isolated_command(setup, make_rankscan_command("replay -n 2", {"--trades", input, "--output", output})))
            .wait();
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr("60000 books on 2 ranks of the machine"));
    EXPECT_FALSE(exists(directory.get_path() / "output/events"));
  }
}

TEST(JobSize, TheRefusalOffersToDisableTakeoversOnlyIfThatSuffices) {
  const replay::MachineShare share{.rank_count = 8, .takeover_rank_count = 8};
  const std::uint64_t initial_bytes = replay::estimate_memory(4096, share, share.rank_count);
  const auto has_advice = HasSubstr("pass --takeover-after never");
  EXPECT_THAT([&] { replay::check_job_memory(4096, share, initial_bytes); },
              testing::ThrowsMessage<std::exception>(has_advice));
  EXPECT_THAT([&] { replay::check_job_memory(4096, share, initial_bytes - 1); },
              testing::ThrowsMessage<std::exception>(testing::Not(has_advice)));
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
  write_file("sys/fs/cgroup/job/task/pids.max", "max\n");
  EXPECT_EQ(read_available_thread_count(root.get_path()), UINT64_MAX);
  write_file("sys/fs/cgroup/job/pids.max", "100\n");
  write_file("sys/fs/cgroup/job/pids.current", "30\n");
  EXPECT_EQ(read_available_thread_count(root.get_path()), 70U);
}

}  // namespace
}  // namespace rankscan::test
