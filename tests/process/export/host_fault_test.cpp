// A fault of one host's disk or Parquet process, after the last step, costs only that host.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>

#include "replay/csv/parquet_file.hpp"
#include "replay/host_directories.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

const std::vector<int> kHosts{0, 1, 2};
const std::string kReplay = "replay -n 3 --steps 10 --output output --trades trades.csv";
const std::string kParquetNight = kReplay + " --closing closing.csv --export export";
const std::string kNight = kParquetNight + " --export-format csv";
const std::string kNoSpace = std::to_string(ENOSPC);
constexpr int kRowCount = 6000;

class ExportHostFault : public HostDirectories {
 protected:
  void SetUp() override {
    if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
    write_file(kHosts, "trades.csv", make_trades(0, kRowCount));
  }

  void start_records_job() {
    ++job_count_;
    for (const int host : kHosts) {
      start_command(host, fmt::format("run -n 3{} -- {} records output --export export --export-format csv",
                                      make_job_options(kHosts.size(), host), make_rankscan_command("").front()));
    }
  }

  // Returns the hosts that have exited with 0.
  std::vector<int> wait_for_hosts() {
    std::vector<int> hosts;
    for (const int host : kHosts) {
      const ProcessResult result = wait_for_host(host);
      EXPECT_THAT(result.exit_status, testing::AnyOf(0, 1));
      if (result.exit_status == 0) hosts.push_back(host);
    }
    EXPECT_TRUE(exists(get_marker_path()));
    return hosts;
  }

  // Together the hosts have each listed file once, and no other.
  void expect_whole_export(const std::vector<int>& hosts) const {
    std::set<std::string> markers;
    std::multiset<std::pair<std::string, std::uint64_t>> files;
    for (const int host : hosts) {
      for (const fs::path& path : fs::directory_iterator(get_path(host, "export"))) {
        if (path.filename() == "_export.json") markers.insert(read_file(path));
        if (path.filename().native().starts_with("part-")) files.emplace(path.filename(), file_size(path));
      }
    }
    ASSERT_EQ(markers.size(), 1);
    const nlohmann::json marker = nlohmann::json::parse(*markers.begin());
    EXPECT_EQ(marker["row_count"], kRowCount);
    decltype(files) listed_files;
    for (const nlohmann::json& file : marker["files"]) listed_files.emplace(file["name"], file["byte_count"]);
    EXPECT_EQ(files, listed_files);
  }

  void expect_night_on_other_hosts(const std::string& words) {
    start_job(kHosts, words);
    const std::vector<int> hosts = wait_for_hosts();
    ASSERT_GE(hosts.size(), 2);
    expect_whole_export(hosts);
    ASSERT_EQ(run_on_machine("replay -n 1 --trades ../0/trades.csv --closing closing.csv", 3).exit_status, 0);
    for (const int host : hosts)
      EXPECT_EQ(read_file(get_path(host, "closing.csv")), read_file(get_path(3, "closing.csv"))) << host;
  }
};

TEST_F(ExportHostFault, AFullDiskAtTheStart) {
  set_fault({1}, {kNoSpace, "write", "/export/"});
  expect_night_on_other_hosts(kNight);
}

TEST_F(ExportHostFault, AFullDiskAtThePublication) {
  set_fault(kHosts, {kNoSpace, "open", "export/published-"});
  expect_night_on_other_hosts(kNight);
}

TEST_F(ExportHostFault, AFailedDiskInTheAudit) {
  set_fault({0}, {std::to_string(EIO), "mkdir", "export/commit-"});
  expect_night_on_other_hosts(kNight);
}

// A single such error means that the directory was removed.
TEST_F(ExportHostFault, AStaleMount) {
  set_fault({1}, {std::to_string(ESTALE), "mkdir", "export/", "replay-worker"});
  expect_night_on_other_hosts(kNight);
}

TEST_F(ExportHostFault, ABlockedWrite) {
  set_fault({1}, {"block", "write", "/export/", "replay-worker"});
  expect_night_on_other_hosts(kNight + " --io-timeout 3s");
  EXPECT_THAT(logs_, testing::ContainsRegex("waited .* to write .*export/"));
}

// The log's name matches the fault only from the first blocked write on. The agent can still write, as if it had
// nothing to log: if it blocked too, its silence would move the ranks.
TEST_F(ExportHostFault, ABlockedDiskThatAlsoHasTheLog) {
  set_fault({1}, {"block", "write", "/1/export", "replay-worker"});
  wrappers_[1].insert(wrappers_[1].end(), {"sh", "-c", R"(exec "$@" 2>"$0")", get_path(1, "log")});
  start_job(kHosts, kNight + " --io-timeout 3s");
  ASSERT_TRUE(wait_for_fault());
  rename(get_path(1, "log"), get_path(1, "export.log"));
  for (const int host : {0, 2}) EXPECT_EQ(wait_for_host(host).exit_status, 0) << host;
  expect_whole_export({0, 2});
}

// Only the ranks get the error.
TEST_F(ExportHostFault, TheLauncherWritesAClosingFileThatTheRanksCouldNot) {
  set_fault({1}, {kNoSpace, "open", ".rankscan-", "replay-worker"});
  std::string trades = "symbol,side,quantity,price\n";
  // These books are too long for the job's outcome.
  for (std::uint64_t index = 0; index < kRowCount; ++index)
    trades += fmt::format("S{:x},buy,{},1\n", (index + 1) * 0x9e3779b97f4a7c15, index + 1);
  write_file(kHosts, "trades.csv", trades);
  start_job(kHosts, kReplay + " --closing closing.csv");
  EXPECT_EQ(wait_for_hosts(), kHosts);
  EXPECT_EQ(read_file(get_path(1, "closing.csv")), read_file(get_path(0, "closing.csv")));
  EXPECT_THAT(logs_, testing::Not(HasSubstr("recomputing the books")));
}

// The audit follows the closing files, which the next attempt writes again.
TEST_F(ExportHostFault, AClosingFileOfAnEarlierAttemptDoesNotCount) {
  set_fault({2}, {"block", "mkdir", "export/commit-"});
  start_job(kHosts, kNight);
  ASSERT_TRUE(wait_for_fault());
  ASSERT_TRUE(remove(get_path(1, "closing.csv")));
  create_directory(get_path(1, "closing.csv"));
  kill_host(2);
  EXPECT_EQ(wait_for_host(0).exit_status, 0);
  const ProcessResult result = wait_for_host(1);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error,
              testing::ContainsRegex("the job is complete, but [^\n]*no other host has its share of the export\n$"));
  expect_whole_export({0, 1});
  EXPECT_FALSE(exists(get_path(1, "export/_export.json")));
}

TEST_F(ExportHostFault, AHostWithoutItsClosingFileKeepsASharedMarker) {
  create_directory(get_path(0, "export"));
  for (const int host : {1, 2}) create_directory_symlink(get_path(0, "export"), get_path(host, "export"));
  create_symlink("/dev/full", get_path(1, "closing.csv"));
  start_job(kHosts, kNight);
  for (const int host : kHosts) EXPECT_EQ(wait_for_host(host).exit_status, host == 1 ? 1 : 0) << host;
  expect_whole_export({0});
}

TEST_F(ExportHostFault, AHostWithoutItsClosingFileLeavesItsShareToTheOthers) {
  create_symlink("/dev/full", get_path(1, "closing.csv"));
  start_job(kHosts, kNight);
  for (const int host : kHosts) EXPECT_EQ(wait_for_host(host).exit_status, host == 1 ? 1 : 0) << host;
  expect_whole_export({0, 2});
  expect_whole_export(kHosts);
  EXPECT_EQ(run_on_machine("records --check ../0/output ../2/output", 3).exit_status, 0);
}

TEST_F(ExportHostFault, APipeGetsNoByteOfTheBooksTwice) {
  std::string trades = "symbol,side,quantity,price\n";
  for (int index = 0; index < kRowCount; ++index) trades += fmt::format("S{},buy,1,1\n", index);
  write_file(kHosts, "trades.csv", trades);
  block_closing_file(get_path(1));
  const FileDescriptor pipe(::open(get_path(1, "closing.csv").c_str(), O_RDONLY | O_NONBLOCK));
  start_job(kHosts, kReplay + " --closing closing.csv --io-timeout 3s");
  for (const int host : {0, 2}) EXPECT_EQ(wait_for_host(host).exit_status, 0) << host;
  const ProcessResult result = wait_for_host(1);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("may have received only a part of the books"));
  const std::string books = read_file(get_path(0, "closing.csv"));
  std::string received(books.size(), '\0');
  received.resize(std::max<ssize_t>(::read(pipe.get(), received.data(), received.size()), 0));
  EXPECT_FALSE(received.empty());
  EXPECT_TRUE(books.starts_with(received));
}

TEST_F(ExportHostFault, OneFailedLookUpOfTheOnlyCopyOfATradeFile) {
  for (const int host : {0, 2}) remove(get_path(host, "trades.csv"));
  set_fault({1}, {fmt::format("{}@0", EIO), "access", "trades.csv", "replay-worker"});
  start_job(kHosts, kNight);
  EXPECT_EQ(wait_for_hosts(), kHosts);
  expect_whole_export(kHosts);
}

// The last of these reads are for the manifest's metadata, inside the step loop.
TEST_F(ExportHostFault, OneFailedReadOfABinaryTradeFile) {
  for (const int host : kHosts) ASSERT_EQ(run_on_machine("convert trades.csv trades.bin", host).exit_status, 0);
  for (int index = 0; index < 24 && !HasFailure(); ++index) {
    remove(get_marker_path());
    set_fault({2}, {fmt::format("{}@{}", EIO, index), "pread", "trades.bin", "replay-worker"});
    const std::string words = fmt::format("replay -n 3 --steps 10 --trades trades.bin --output output-{}", index);
    EXPECT_EQ(run_on_hosts(kHosts, words).exit_status, 0) << index;
  }
}

// Opening the output reads the record twice: to see that the run is finished, and for its ranges.
TEST_F(ExportHostFault, OneFailedReadOfACommitRecord) {
  ASSERT_EQ(run_on_hosts(kHosts, kReplay).exit_status, 0);
  for (const int host : kHosts) {
    const PathFault fault{fmt::format("{}@1", EIO), "pread", "output/commit-"};
    wrappers_[host] = fault.make_wrapper(host == 0 ? get_marker_path() : get_path(host, "fault"));
  }
  start_records_job();
  EXPECT_EQ(wait_for_hosts(), kHosts);
  expect_whole_export(kHosts);
}

// The peers start once a third launcher, which has started later with a longer timeout, has given up.
TEST_F(ExportHostFault, ALauncherWaitsForAFifoInADirectoryAndForOneOfItsTrace) {
  create_directory(get_path(0, "inbox"));
  for (const fs::path& path : {get_path(0, "inbox/a.csv"), get_path(1, "trace")})
    ASSERT_EQ(::mkfifo(path.c_str(), S_IRUSR | S_IWUSR), 0);
  const std::string words = "replay -n 2 --io-timeout 5s --recover-timeout 5s ";
  start_command(0, words + "--trades inbox --expect-events 6000");
  start_command(1, words + "--trades trades.csv --trace trace");
  set_fault({2}, {"block", "open", "trades.csv"});
  EXPECT_THAT(run_on_machine("replay -n 1 --io-timeout 6s --trades trades.csv", 2).standard_error,
              HasSubstr("has blocked for 6s"));
  Subprocess writer({"env", "-C", get_path(0), "sh", "-c", "cat trades.csv > inbox/a.csv"});
  Subprocess reader({"env", "-C", get_path(1), "sh", "-c", "cat trace > /dev/null"});
  for (const int host : {0, 1}) EXPECT_EQ(wait_for_host(host).exit_status, 0) << host;
}

class HostRestartBeforeTheOutcome : public ExportHostFault {
 protected:
  // Host 2 is lost after its rank has declared the job complete. The outcome waits 45 s for its result.
  ProcessResult restart_host(const std::vector<std::string>& lost_names) {
    const std::string words = kNight + " --resume --timeout 30s";
    set_fault({2}, {"block", "exit", "", "replay-worker"});
    start_job(kHosts, words);
    EXPECT_TRUE(wait_for_fault());
    EXPECT_TRUE(wait_until(
        [&] { return find_rank_process(*launchers_[0], 0) <= 0 && find_rank_process(*launchers_[1], 1) <= 0; }));
    kill_host(2);
    wrappers_.clear();
    for (const std::string& name : lost_names) EXPECT_GT(remove_all(get_path(2, name)), 0);
    start_command(2, words + make_job_options(kHosts.size(), 2));
    for (const int host : {0, 1}) EXPECT_EQ(wait_for_host(host).exit_status, 0) << host;
    return wait_for_host(2);
  }

  void expect_missing_files(const std::vector<std::string>& lost_names) {
    const ProcessResult result = restart_host(lost_names);
    EXPECT_EQ(result.exit_status, 1);
    EXPECT_THAT(result.standard_error,
                HasSubstr("the job is complete, but " + lost_names.front() + " lacks the files"));
    EXPECT_FALSE(exists(get_path(2, "export/_export.json")));
    start_job(kHosts, kNight + " --resume");
    EXPECT_EQ(wait_for_hosts(), kHosts);
    expect_whole_export(kHosts);
  }
};

TEST_F(HostRestartBeforeTheOutcome, SucceedsWithItsDisk) {
  EXPECT_EQ(restart_host({}).exit_status, 0);
  expect_whole_export(kHosts);
}

TEST_F(HostRestartBeforeTheOutcome, FailsWithoutItsOutput) {
  expect_missing_files({"output", "export", "closing.csv"});
}

TEST_F(HostRestartBeforeTheOutcome, FailsWithoutItsExport) { expect_missing_files({"export"}); }

TEST_F(ExportHostFault, AFailedDiskUnderTheRecordsCommand) {
  ASSERT_EQ(run_on_hosts(kHosts, kReplay).exit_status, 0);
  set_fault({0}, {std::to_string(EIO), "mkdir", "export", "records"});
  start_records_job();
  EXPECT_THAT(wait_for_hosts(), testing::IsSupersetOf({1, 2}));
  expect_whole_export({1, 2});
}

TEST_F(ExportHostFault, AHostWithoutOutputUnderTheRecordsCommand) {
  ASSERT_EQ(run_on_hosts(kHosts, kReplay).exit_status, 0);
  remove_all(get_path(0, "output"));
  start_records_job();
  for (const int host : kHosts) EXPECT_EQ(wait_for_host(host).exit_status, 0) << host;
  expect_whole_export(kHosts);
}

// Only the spare verifies, so its launcher converts the trade file after the job's end.
TEST_F(ExportHostFault, ABlockedDiskEndsTheLaunchersRecomputation) {
  const std::string words = kReplay + " --closing closing.csv";
  block_closing_file(get_path(0));
  start_job({0, 1}, words);
  set_fault({2}, {"block", "write", "/rows/", "--spare"});
  start_command(2, words + " --verify --io-timeout 2s" + make_job_options(2, std::nullopt));
  ASSERT_TRUE(wait_for_message(2, "as a spare"));
  const FileDescriptor reader(::open(get_path(0, "closing.csv").c_str(), O_RDONLY | O_NONBLOCK));
  EXPECT_EQ(wait_for_hosts(), std::vector({0, 1}));
  EXPECT_THAT(logs_, HasSubstr("which exceeds the I/O timeout"));
}

class ParquetProcessFault : public ExportHostFault {
 protected:
  void SetUp() override {
    if (!exists(fs::path(get_program_path("rankscan-parquet")))) GTEST_SKIP() << "not applicable: no Arrow";
    ExportHostFault::SetUp();
  }

  void write_parquet_file() {
    ASSERT_EQ(run_on_machine("replay -n 1 --trades trades.csv --output source").exit_status, 0);
    ASSERT_EQ(run_on_machine("records source --columns symbol,quantity,price --export parquet").exit_status, 0);
    const auto marker = nlohmann::json::parse(read_file(get_path(0, "parquet/_export.json")));
    write_file(kHosts, "trades.parquet", read_file(get_path(0, "parquet") / marker["files"][0]["name"]));
    ASSERT_EQ(run_on_machine(std::string(kParquetReplay) + " --closing expected.csv").exit_status, 0);
  }

  static constexpr const char* kParquetReplay = "replay -n 3 --trades trades.parquet --signed-quantities";
};

TEST_F(ParquetProcessFault, ABlockedWriterCostsOnlyItsHost) {
  set_fault(kHosts, {"block", "read", "socket:", "rankscan-parquet write"});
  expect_night_on_other_hosts(kParquetNight + " --io-timeout 3s");
  EXPECT_THAT(logs_, testing::ContainsRegex("waited .*rankscan-parquet"));
}

TEST_F(ParquetProcessFault, AKilledWriterIsStartedAgain) {
  set_fault({0}, {"kill", "read", "socket:", "rankscan-parquet write"});
  const ProcessResult result = run_on_machine(kParquetNight);
  EXPECT_EQ(result.exit_status, 0);
  EXPECT_THAT(result.standard_error, HasSubstr("rankscan-parquet was ended by signal 9; starting it again"));
  expect_whole_export({0});
}

TEST_F(ParquetProcessFault, AKilledReaderIsStartedAgain) {
  write_parquet_file();
  set_fault({0}, {"kill", "pread", "trades.parquet", "rankscan-parquet read"});
  const ProcessResult result = run_on_machine(std::string(kParquetReplay) + " --closing closing.csv");
  EXPECT_THAT(result.standard_error, HasSubstr("rankscan-parquet was ended by signal 9; starting it again"));
  EXPECT_EQ(read_file(get_path(0, "closing.csv")), read_file(get_path(0, "expected.csv")));
}

// The rows exceed the socket's buffer, so the process is still running after its first frame.
TEST_F(ParquetProcessFault, AReaderThatIsStartedAgainRepeatsNoRow) {
  write_file({0}, "trades.csv", make_trades(0, 60'000));
  write_parquet_file();
  const File file = File::open_for_reading(get_path(0, "trades.parquet"));
  const replay::ParquetFile parquet_file(file);
  const auto read_all_rows = [&](bool kills_process) {
    const auto reader = parquet_file.open_range({0, UINT64_MAX}, nullptr, '.');
    std::string text;
    for (std::string rows; reader->read_rows(rows), !rows.empty(); text += rows) {
      if (!std::exchange(kills_process, false)) continue;
      const std::vector<pid_t> processes = find_descendants(::getpid());
      EXPECT_EQ(processes.size(), 1);
      ::kill(processes.at(0), SIGKILL);
    }
    return text;
  };
  const std::string expected_text = read_all_rows(false);
  ASSERT_GT(expected_text.size(), 1 << 20);
  EXPECT_TRUE(read_all_rows(true) == expected_text);
}

TEST_F(ParquetProcessFault, AReadErrorCostsOnlyItsHost) {
  write_parquet_file();
  set_fault(kHosts, {std::to_string(EIO), "pread", "trades.parquet", "rankscan-parquet"});
  start_job(kHosts, std::string(kParquetReplay) + " --output output --closing closing.csv");
  const std::vector<int> hosts = wait_for_hosts();
  EXPECT_GE(hosts.size(), 2);
  for (const int host : hosts)
    EXPECT_EQ(read_file(get_path(host, "closing.csv")), read_file(get_path(0, "expected.csv"))) << host;
}

}  // namespace
}  // namespace rankscan::test
