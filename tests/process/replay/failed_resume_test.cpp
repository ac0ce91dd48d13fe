// A resume or a reader succeeds while the trade files or another copy are intact.
#include <csignal>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

namespace fs = std::filesystem;

class Resume : public HostDirectories {
 protected:
  static std::string get_output(const ProcessResult& result) {
    EXPECT_EQ(result.exit_status, 0) << result;
    return result.standard_output;
  }

  void copy_stored_files(const std::string& name, int host, const std::string& target_name) const {
    fs::copy(fs::path(RANKSCAN_SOURCE_DIRECTORY) / "tests/process/replay/stored" / name, get_path(host, target_name),
             fs::copy_options::recursive);
  }

  // Host 0 has parsed the file in a killed job. `change_files` then gives host 1 the only copy.
  void resume_with_rows_on_other_host(const std::function<void()>& change_files) {
    write_file({0}, "trades.csv", make_trades(0));
    const std::string words = "replay -n 2 --trades trades.csv --output output --closing closing.csv --resume";
    set_fault({0}, {"block", "mkdir", "events.tmp/checkpoint-"});
    start_job({0, 1}, words);
    ASSERT_TRUE(wait_for_fault());
    for (const int host : {0, 1}) kill_host(host);
    wrappers_.clear();
    remove(get_path(0, "trades.csv"));
    change_files();
    get_output(run_on_hosts({0, 1}, words));
    get_output(run_on_machine("replay -n 1 --trades trades.csv --closing expected.csv", 1));
    EXPECT_EQ(read_file(get_path(0, "closing.csv")), read_file(get_path(1, "expected.csv")));
  }
};

TEST_F(Resume, TheParsedRowsOfAFileThatOnlyOtherHostsNowHaveAreIgnored) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  resume_with_rows_on_other_host([&] {
    std::string trades = make_trades(0);
    trades[trades.size() - 2] ^= 1;
    write_file({1}, "trades.csv", trades);
  });
}

TEST_F(Resume, DamagedRowsOfAFileThatOnlyOtherHostsNowHaveAreIgnored) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  resume_with_rows_on_other_host([&] {
    write_file({1}, "trades.csv", make_trades(0));
    for (const auto& entry : fs::directory_iterator(get_path(0, "output/events.tmp/rows"))) {
      if (entry.path().native().ends_with("-0")) resize_file(entry, 1);
    }
  });
}

TEST_F(Resume, ADirectoryOfAnAttemptWithAnotherHostCountIsUsedOrIgnored) {
  const std::string words = "replay -n 24 --generate 2000 --steps 10 --output output --resume";
  ASSERT_EQ(run_on_hosts({0, 1, 2}, words).exit_status, 0);
  ASSERT_EQ(run_on_hosts({3, 4}, words).exit_status, 0);
  const std::string expected = get_output(run_on_machine("records ../3/output"));
  EXPECT_EQ(get_output(run_on_machine("records output ../3/output")), expected);
  EXPECT_EQ(get_output(run_on_machine("records --local output ../3/output")), expected);
  get_output(run_on_hosts({0, 3, 4}, words + " --export export --export-format csv"));
  get_output(run_on_machine("records --check-directory output"));
  for (const char* const paths : {"output ../3/output ../4/output", "output ../1/output ../2/output"})
    EXPECT_EQ(get_output(run_on_machine(fmt::format("records {}", paths))), expected);
}

// The default step count depends on the rank count. Host 0 has the greater one, and no checkpoint.
TEST_F(Resume, ADirectoryOfAnAttemptWithAnotherDefaultStepCountIsIgnored) {
  write_file({0, 1, 2}, "trades.csv", make_trades(0, 20'000));
  const std::string words = "replay --trades trades.csv --output output --resume --json";
  EXPECT_THAT(get_output(run_on_machine(words + " -n 1")), testing::HasSubstr("\"step_count\": 5,"));
  for (const std::string& name : list_checkpoint_names(get_path(0, "output"))) remove(get_path(0, "output") / name);
  const std::map<std::string, std::size_t> earlier_files = hash_files(get_path(0, "output"));
  get_output(run_on_hosts({1, 2}, words + " -n 4"));
  const std::string expected = get_output(run_on_machine("records output", 1));
  for (const bool has_manifest : {true, false}) {
    if (!has_manifest) remove(get_path(0, "output/manifest.json"));
    EXPECT_THAT(get_output(run_on_hosts({0, 1, 2}, words + " -n 3")), testing::HasSubstr("\"first_step\": 2,"));
    get_output(run_on_machine("records --check-directory output"));
    EXPECT_EQ(get_output(run_on_machine("records output ../1/output ../2/output")), expected);
  }
  EXPECT_EQ(hash_files(get_path(0, "output")).at("part-00000"), earlier_files.at("part-00000"));
  EXPECT_THAT(run_on_machine(words + " -n 1 --steps 5").standard_error, testing::HasSubstr("belongs to another run"));
}

// The run appears after the launcher has looked for it, as that of a concurrent job does.
TEST_F(Resume, AJobThatHasMissedTheStoredStepCountKeepsTheRun) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  const std::string words = "replay --generate 20000 --output output --resume";
  get_output(run_on_machine(words + " -n 1"));
  const std::map<std::string, std::size_t> files = hash_files(get_path(0, "output"));
  set_fault({0}, {"block", "open", "/output/manifest.json", "replay-worker"});
  rename(get_path(0, "output"), get_path(0, "absent"));
  start_command(0, words + " -n 4");
  ASSERT_TRUE(wait_for_fault());
  rename(get_path(0, "absent"), get_path(0, "output"));
  remove(get_marker_path());
  EXPECT_THAT(wait_for_job().standard_error, testing::HasSubstr("belongs to another run"));
  EXPECT_EQ(hash_files(get_path(0, "output")), files);
}

TEST_F(Resume, AReaderRefusesTwoIncompleteAttempts) {
  const std::string words = "replay -n 6 --generate 2000 --steps 10 --output output --output-copies 1";
  ASSERT_EQ(run_on_hosts({0, 1, 2}, words).exit_status, 0);
  ASSERT_EQ(run_on_hosts({3, 4}, words).exit_status, 0);
  const ProcessResult result = run_on_machine("records --local output ../4/output");
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, testing::HasSubstr("2 attempts at the run"));
  get_output(run_on_hosts({0, 4}, words + " --resume"));
  EXPECT_EQ(get_output(run_on_machine("records output ../4/output")),
            get_output(run_on_machine("records ../3/output ../4/output ../0/output")));
}

TEST_F(Resume, ShardsOnLocalDisksAreCombinedWithAFurtherFile) {
  const std::vector<int> hosts{0, 1, 2};
  write_file(hosts, "trades.csv", make_trades(0));
  write_file(hosts, "late.csv", make_trades(10'000, 10));
  ASSERT_EQ(run_on_hosts(hosts, "convert trades.csv shards --ranks 3 --copies 2").exit_status, 0);
  get_output(run_on_machine("replay -n 1 --trades trades.csv late.csv --closing expected.csv"));
  get_output(run_on_hosts(hosts, "replay -n 3 --trades shards late.csv --closing closing.csv"));
  EXPECT_EQ(read_file(get_path(0, "closing.csv")), read_file(get_path(0, "expected.csv")));
}

TEST_F(Resume, TheSharesOfAnEarlierReleaseAreConvertedAgain) {
  const std::vector<int> hosts{0, 1, 2};
  for (const int host : hosts) copy_stored_files(fmt::format("0.3.0/shares-7/host-{}", host), host, "old");
  copy_stored_files("0.3.0/trades-7.bin", 0, "trades.bin");
  get_output(run_on_machine("convert trades.bin expected --ranks 2"));
  get_output(run_on_machine("replay -n 1 --trades expected --closing expected.csv"));
  get_output(run_on_hosts(hosts, "convert old new --ranks 2"));
  get_output(run_on_hosts(hosts, "replay -n 3 --trades new --closing closing.csv"));
  EXPECT_EQ(read_file(get_path(0, "closing.csv")), read_file(get_path(0, "expected.csv")));
}

TEST_F(Resume, AJobRefillsItsDirectoryThatIsEmptiedDuringTheSteps) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  write_file({0}, "trades.csv", make_trades(0));
  const std::string words = "replay -n 2 --trades trades.csv --steps 10 --output ";
  get_output(run_on_machine(words + "expected"));
  set_fault({0}, {"block", "open", "/output/part-"});
  start_command(0, words + "output");
  ASSERT_TRUE(wait_for_fault());
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(get_path(0, "output")), {}))
    remove_all(path);
  remove(get_marker_path());
  get_output(wait_for_job());
  wrappers_.clear();
  EXPECT_EQ(get_output(run_on_machine("records output")), get_output(run_on_machine("records expected")));
}

TEST_F(Resume, AJobContinuesItsOwnDirectoryThatHasLostItsManifest) {
  const std::string words =
      "replay -n 2 --generate 2000 --steps 10 --output output --closing closing.csv --takeover-after never";
  block_closing_file(get_path(0));
  start_job({0, 1}, words);
  ASSERT_TRUE(wait_until([&] { return exists(get_path(1, "closing.csv")); }));
  signal_rank(*launchers_[0], 0, SIGSTOP);
  kill_host(1);
  ASSERT_TRUE(remove(get_path(1, "output/manifest.json")));
  ASSERT_TRUE(remove(get_path(0, "closing.csv")));
  signal_rank(*launchers_[0], 0, SIGKILL);
  start_command(1, words + make_job_options(2, 1));
  get_output(wait_for_job());
}

}  // namespace
}  // namespace rankscan::test
