// Exports on several hosts, under faults, and of stored runs of earlier versions. tests/parquet checks the values.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "launcher/job_output.hpp"
#include "replay/hash.hpp"
#include "replay/path_fault.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;
using Rows = std::multiset<std::string>;
using testing::HasSubstr;

constexpr int kHostCount = 3;
constexpr int kFaultyHost = 1;
constexpr std::size_t kRowCount = 9600;

// Without the header.
Rows split_rows(const std::string& text) {
  std::istringstream stream(text.substr(text.find('\n') + 1));
  Rows rows;
  for (std::string line; std::getline(stream, line);) rows.insert(line);
  return rows;
}

std::set<fs::path> list_data_files(const fs::path& directory) {
  std::set<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().extension() == ".csv") paths.insert(entry.path());
  }
  return paths;
}

// Checks the files that the directory's marker lists, and returns their texts by path.
std::map<fs::path, std::string> read_listed_files(const fs::path& directory) {
  const Json object = Json::parse(read_file(directory / "_export.json"));
  std::map<fs::path, std::string> texts;
  std::size_t row_count = 0;
  for (const Json& file : object["files"]) {
    const fs::path path = fs::path(file["directory"].get<std::string>()) / file["name"].get<std::string>();
    const std::string& text = texts[path] = read_file(path);
    EXPECT_EQ(file["xxh3"], fmt::format("{:016x}", replay::hash_bytes(std::as_bytes(std::span(text))))) << path;
    EXPECT_EQ(file["byte_count"], text.size());
    EXPECT_EQ(file["row_count"], split_rows(text).size());
    row_count += file["row_count"].get<std::size_t>();
  }
  EXPECT_EQ(object["row_count"], row_count);
  return texts;
}

Rows read_listed_rows(const fs::path& directory) {
  Rows rows;
  for (const auto& [path, text] : read_listed_files(directory)) rows.merge(split_rows(text));
  return rows;
}

// Also checks that the directories have one marker, and no files but those that it lists in them. Only `gathered_paths`
// may be intact copies of files that it lists elsewhere.
Rows read_export(const std::vector<fs::path>& directories, const std::set<fs::path>& gathered_paths = {}) {
  const std::map<fs::path, std::string> texts = read_listed_files(directories.front());
  std::map<fs::path, std::string> listed_texts;  // By name.
  for (const auto& [path, text] : texts) listed_texts[path.filename()] = text;
  for (const fs::path& directory : directories) {
    EXPECT_EQ(read_file(directory / "_export.json"), read_file(directories.front() / "_export.json")) << directory;
    for (const fs::path& path : list_data_files(directory)) {
      EXPECT_TRUE(texts.contains(path) ||
                  (gathered_paths.contains(path) && read_file(path) == listed_texts[path.filename()]))
          << path;
    }
  }
  return read_listed_rows(directories.front());
}

class ExportJob : public testing::Test {
 protected:
  void SetUp() override {
    const ProcessResult result =
        Subprocess({get_program_path("export_rank")}, {"OUTPUT=" + get_path("reference").string()}).wait();
    ASSERT_EQ(result.exit_status, 0) << result;
    expected_text = run_rankscan("records", {get_path("reference")}).standard_output;
    ASSERT_EQ(split_rows(expected_text).size(), kRowCount);
  }

  [[nodiscard]] fs::path get_path(const std::string& name) const { return directory.get_path() / name; }
  [[nodiscard]] fs::path get_output_path(int host) const { return get_path(fmt::format("output-{}", host)); }
  [[nodiscard]] fs::path get_export_path(int host) const {
    return get_path(fmt::format("export-{}", is_shared ? 0 : host));
  }

  void start_host(int host, const std::string& hold, const std::string& options = "") {
    const std::string words = fmt::format(
        "run -n {0} --nodes {0} --node-rank {1} --rendezvous {2} --job-name job-{3} --max-restarts 9 --timeout 1s "
        "--takeover-after 1s {4}",
        kHostCount, host, make_rendezvous(9000 + 100 * job_count), job_count, options);
    hosts[host] = std::make_unique<Subprocess>(
        make_rankscan_command(words, {"--key-file", key_file, "--state-directory", get_path("state"), "--",
                                      get_program_path("export_rank")}),
        std::vector{"OUTPUT=" + get_output_path(host).string(), "EXPORT=" + get_export_path(host).string(),
                    std::string(is_nested ? "NESTED=1" : "NESTED="), "HOLD=" + (host == kFaultyHost ? hold : ""),
                    "HOLD_FILE=" + get_path("hold").string()});
  }

  // The faulty host waits at the point `hold`.
  void start_job(const std::string& hold = "") {
    ++job_count;
    for (int host = 0; host < kHostCount; ++host) start_host(host, hold);
    ASSERT_TRUE(hold.empty() || wait_until([&] { return exists(get_path("hold")); }));
  }

  // Returns the export directories of these hosts.
  std::vector<fs::path> expect_all_rows(const std::vector<int>& finishing_hosts = {0, 1, 2}) {
    std::vector<fs::path> paths;
    for (const int host : finishing_hosts) {
      const ProcessResult result = hosts[host]->wait();
      EXPECT_EQ(result.exit_status, 0) << result;
      errors += result.standard_error;
      paths.push_back(get_export_path(host));
    }
    EXPECT_TRUE(read_export(paths, gathered_paths) == split_rows(expected_text)) << errors;
    return paths;
  }

  TemporaryDirectory directory;
  std::string key_file = create_key_file(directory);
  std::map<int, std::unique_ptr<Subprocess>> hosts;
  bool is_shared = false;
  bool is_nested = false;
  int job_count = 0;
  std::string expected_text;
  std::string errors;
  std::set<fs::path> gathered_paths;  // The test has copied these files from other hosts.
};

TEST_F(ExportJob, ARecordTypeNamesTheColumnsOfAnyLoop) {
  const std::string header =
      "_step,_partition,_index,flags,balance,\"the \"\"desk\"\"\",map_0_0,map_0_1,map_1_0,map_1_1,weight\n";
  EXPECT_THAT(expected_text, testing::StartsWith(header + "0,0,0,200,0.01,'=a,1,2,3,-4,0.5\n"));
  EXPECT_EQ(
      run_rankscan("records --columns balance,_index --offset 9 --count 2", {get_path("reference")}).standard_output,
      "balance,_index\n0.1,9\n0.11,0\n");
  EXPECT_THAT(run_rankscan("records --columns hidden", {get_path("reference")}).standard_error,
              HasSubstr("no column 'hidden', only _step"));
}

TEST_F(ExportJob, ARerunKeepsIntactFilesAndReplacesTheOthers) {
  start_job();
  const std::vector<fs::path> paths = expect_all_rows();
  const auto list_inodes = [&] {
    std::map<fs::path, ino_t> inodes;
    for (const fs::path& path : paths) {
      for (const fs::path& file : list_data_files(path)) {
        struct stat status {};
        ::stat(file.c_str(), &status);
        inodes[file] = status.st_ino;
      }
    }
    return inodes;
  };
  const std::map<fs::path, ino_t> inodes = list_inodes();
  EXPECT_GT(inodes.size(), 10);
  start_job();
  expect_all_rows();
  EXPECT_EQ(list_inodes(), inodes);

  corrupt_file(inodes.begin()->first, 10);
  fs::remove_all(paths[2]);
  gathered_paths = {paths[1] / inodes.begin()->first.filename()};
  fs::copy_file(inodes.begin()->first, *gathered_paths.begin(), fs::copy_options::skip_existing);
  start_job();
  expect_all_rows();
}

// Host 2 misses the second job, which writes its files again on the other hosts.
TEST_F(ExportJob, AHostRemovesItsOwnFilesThatTheMarkerListsElsewhere) {
  start_job();
  const std::vector<fs::path> paths = expect_all_rows();
  ASSERT_FALSE(list_data_files(paths[2]).empty());
  ++job_count;
  for (const int host : {0, 1}) start_host(host, "", "--start-timeout 1s");
  expect_all_rows({0, 1});
  start_job();
  expect_all_rows();
}

// The copy includes the hidden state directory, as `cp -a` and `rsync -a` do.
TEST_F(ExportJob, ARerunKeepsAnExportThatWasGatheredInOneDirectory) {
  start_job();
  const std::vector<fs::path> paths = expect_all_rows();
  for (const int host : {1, 2}) {
    fs::copy(paths[host], paths[0], fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }
  gathered_paths = list_data_files(paths[0]);
  ASSERT_EQ(gathered_paths.size(), Json::parse(read_file(paths[0] / "_export.json"))["files"].size());
  for (int rerun = 0; rerun < 2; ++rerun) {
    start_job();
    expect_all_rows();
    EXPECT_EQ(list_data_files(paths[0]), gathered_paths);
  }
}

// The export is gathered on host 2, and host 0 has lost its directories.
class GatheredExport : public ExportJob {
 protected:
  void gather_export() {
    start_job();
    const std::vector<fs::path> paths = expect_all_rows();
    for (const int host : {0, 1}) {
      for (const fs::path& path : list_data_files(paths[host])) fs::copy(path, paths[2]);
    }
    gathered_paths = list_data_files(paths[2]);
    fs::remove_all(get_output_path(0));
    fs::remove_all(get_export_path(0));
  }

  std::size_t count_files_that_a_resume_removes() {
    start_job();
    expect_all_rows();
    return std::ranges::count_if(gathered_paths, [](const fs::path& path) { return !exists(path); });
  }
};

TEST_F(GatheredExport, ItOutlastsTheRepairOfThePlanningHost) {
  gather_export();
  EXPECT_EQ(count_files_that_a_resume_removes(), 0);
}

// Release 0.4.0 has recorded no plan, and only the lost directory of host 0 would give the same one again.
class GatheredExportWithoutPlan : public GatheredExport {
 protected:
  void SetUp() override {
    GatheredExport::SetUp();
    gather_export();
    for (const int host : {1, 2}) {
      for (const fs::path& path : fs::directory_iterator(get_export_path(host) / ".rankscan-export")) {
        if (path.filename().native().starts_with("plan-")) fs::resize_file(path, 0);
      }
    }
  }
};

TEST_F(GatheredExportWithoutPlan, ItOutlastsTheRepairOfThePlanningHost) {
  EXPECT_EQ(count_files_that_a_resume_removes(), 0);
}

TEST_F(GatheredExportWithoutPlan, ItIsWrittenAgainIfNoCopyOfAFileIsIntact) {
  for (const fs::path& path : gathered_paths) corrupt_file(path, 10);
  start_job();
  expect_all_rows();
}

// One rank repeats the export of three hosts from all their output, and host 2 is its spare.
class ExportJobWithSpare : public ExportJob {
 protected:
  void SetUp() override {
    if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
    ExportJob::SetUp();
  }

  ProcessResult repeat_export(const std::vector<std::string>& spare_program) {
    start_job();
    for (const fs::path& path : expect_all_rows()) {
      for (const fs::path& file : list_data_files(path)) remove(file);
    }
    stale_marker = read_file(get_export_path(2) / "_export.json");
    const auto wrapper = PathFault{"block", "pread", "output-0/part-"}.make_wrapper(get_path("blocked"));
    start_launcher(0, "--node-rank 0", make_records_command(0), wrapper);
    EXPECT_TRUE(wait_until([&] { return exists(get_path("blocked")); }));
    start_launcher(2, "--spare", spare_program);
    EXPECT_TRUE(wait_until([&] { return hosts[2]->read_standard_error().find("as a spare") != std::string::npos; }));
    remove(get_path("blocked"));
    expect_all_rows({0});
    EXPECT_NE(read_file(get_export_path(0) / "_export.json"), stale_marker);
    return hosts[2]->wait();
  }

  [[nodiscard]] std::vector<std::string> make_records_command(int host) const {
    return make_rankscan_command(
        "records --export-format csv",
        {get_output_path(0), get_output_path(1), get_output_path(2), "--export", get_export_path(host)});
  }

  std::string stale_marker;

 private:
  void start_launcher(int host, const std::string& role, std::vector<std::string> program,
                      std::vector<std::string> command = {}) {
    program.insert(program.begin(), {"--key-file", key_file, "--state-directory", get_path("state"), "--"});
    std::ranges::move(make_rankscan_command(fmt::format("run -n 1 --nodes 1 --job-name records --rendezvous {} {}",
                                                        make_rendezvous(9500), role),
                                            program),
                      std::back_inserter(command));
    hosts[host] = std::make_unique<Subprocess>(command);
  }
};

TEST_F(ExportJobWithSpare, AHostWithoutRanksKeepsNoStaleMarker) {
  const ProcessResult result = repeat_export(make_records_command(2));
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(read_file(get_export_path(2) / "_export.json"), read_file(get_export_path(0) / "_export.json"));
}

TEST_F(ExportJobWithSpare, ItFailsIfAScriptHidesItsDirectory) {
  const ProcessResult result = repeat_export({"sh", "-c", "exit 1"});
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("the job is complete, but this host had no ranks at its end"));
}

TEST_F(ExportJob, HostsWithDifferentRunsExportNothing) {
  start_job();
  expect_all_rows();
  fs::remove_all(get_output_path(1));
  ASSERT_EQ(Subprocess({get_program_path("export_rank")}, {"OUTPUT=" + get_output_path(1).string(), "OTHER_RECORDS=1"})
                .wait()
                .exit_status,
            0);
  for (int host = 0; host < kHostCount; ++host) {
    hosts[host] = std::make_unique<Subprocess>(
        make_rankscan_command(
            fmt::format("run -n 3 --nodes 3 --node-rank {} --rendezvous {} --job-name records", host,
                        make_rendezvous()),
            {"--key-file", key_file, "--state-directory", get_path("state"), "--", make_rankscan_command("").front(),
             "records", get_output_path(host), "--export", get_path("mixed"), "--export-format", "csv"}),
        std::vector<std::string>{"RANKSCAN_PROGRAM=records"});
  }
  for (const auto& [host, launcher] : hosts) {
    const ProcessResult result = launcher->wait();
    EXPECT_NE(result.exit_status, 0) << result;
    errors += result.standard_output + result.standard_error;
  }
  EXPECT_THAT(errors, HasSubstr("the hosts' output directories belong to different runs"));
  EXPECT_FALSE(exists(get_path("mixed/_export.json")));
}

TEST_F(ExportJob, TheExportOfARunWithAnEqualIdentityAndOtherRecordsIsRefused) {
  const auto run_export = [&](const std::string& name) {
    return run_rankscan("records --export-format csv", {get_path(name), "--export", get_path("export")});
  };
  ASSERT_EQ(run_export("reference").exit_status, 0);
  Subprocess({get_program_path("export_rank")}, {"OUTPUT=" + get_path("other").string(), "OTHER_RECORDS=1"}).wait();
  EXPECT_THAT(run_export("other").standard_error, HasSubstr("holds the export of another run"));
  EXPECT_TRUE(read_export({get_path("export")}) == split_rows(expected_text));
}

// A new plan replaces a committed export. Each of its changes is followed by an fsync.
TEST_F(ExportJob, AKillAtAnyFsyncLeavesACompleteExportAndAllForeignFiles) {
  const fs::path path = get_path("export");
  const auto run_export = [&](int fsync_count, const char* setting) {
    return Subprocess({get_program_path("inject_file_fault"), "kill-at-fsync", std::to_string(fsync_count), "",
                       get_program_path("export_rank")},
                      {"OUTPUT=" + get_path("reference").string(), "EXPORT=" + path.string(), setting})
        .wait();
  };
  const int first_status = run_export(0, "LARGE_FILES=").exit_status;
  if (first_status == 77) GTEST_SKIP() << "cannot intercept system calls";
  ASSERT_EQ(first_status, 0);
  const std::set<fs::path> earlier_paths = list_data_files(path);
  // As if release 0.4.0 had written it, so that its plan is not reused.
  for (const fs::directory_entry& entry : fs::directory_iterator(path / ".rankscan-export")) {
    if (entry.path().filename() != "id") fs::remove(entry.path());
  }
  const fs::path foreign_path = path / "part-0123456789abcdef-00000.parquet";
  std::ofstream(foreign_path) << "foreign";
  fs::rename(path, get_path("committed"));
  for (int fsync_count = 1, exit_status = 1; exit_status != 0 && !HasFailure(); ++fsync_count) {
    SCOPED_TRACE(fsync_count);
    fs::remove_all(path);
    fs::copy(get_path("committed"), path, fs::copy_options::recursive);
    exit_status = run_export(fsync_count, "LARGE_FILES=1").exit_status;
    EXPECT_TRUE(read_listed_rows(path) == split_rows(expected_text));
    ASSERT_EQ(run_export(0, "LARGE_FILES=1").exit_status, 0);
    EXPECT_TRUE(read_export({path}) == split_rows(expected_text));
    EXPECT_FALSE(exists(*earlier_paths.begin()));
    EXPECT_EQ(read_file(foreign_path), "foreign");
  }
}

class LostExport : public ExportJob, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Calls, LostExport, testing::Bool(),
                         [](const auto& call) { return call.param ? "nested" : "plain"; });

TEST_P(LostExport, FilesThatARunningHostLosesBeforeItsMarkerAreWrittenAgain) {
  is_nested = GetParam();
  start_job("marker");
  fs::remove_all(get_export_path(kFaultyHost));
  fs::remove(get_path("hold"));
  expect_all_rows();
  EXPECT_THAT(errors, HasSubstr("files of the export were lost"));
}

TEST_P(LostExport, TheFilesOfAHostThatIsLostBeforeItsMarkerAreWrittenAgain) {
  is_nested = GetParam();
  start_job("marker");
  kill_process_tree(*hosts[kFaultyHost]);
  fs::remove_all(get_output_path(kFaultyHost));
  fs::remove_all(get_export_path(kFaultyHost));
  expect_all_rows({0, 2});
}

TEST_F(ExportJob, EachHostPrintsTheRecordsThatItStores) {
  start_job();
  expect_all_rows();
  Rows rows;
  for (int host = 0; host < kHostCount; ++host) {
    const Rows local_rows = split_rows(run_rankscan("records --local", {get_output_path(host)}).standard_output);
    const fs::path path = get_path(fmt::format("local-{}", host));
    run_rankscan("records --local --export-format csv", {get_output_path(host), "--export", path});
    EXPECT_TRUE(read_export({path}) == local_rows);
    EXPECT_EQ(run_rankscan("records", {get_output_path(host)}).exit_status, local_rows.size() == kRowCount ? 0 : 1);
    rows.insert(local_rows.begin(), local_rows.end());
  }
  Rows two_copies = split_rows(expected_text);
  two_copies.merge(split_rows(expected_text));
  EXPECT_TRUE(rows == two_copies);
}

TEST_F(ExportJob, AnotherHostExportsWhatOneCannotRead) {
  start_job("export plan");
  for (const fs::directory_entry& entry : fs::directory_iterator(get_output_path(0))) {
    const std::string name = entry.path().filename();
    if (name.starts_with("part-") || name.starts_with("replica-")) fs::resize_file(entry.path(), 0);
  }
  fs::remove(get_path("hold"));
  expect_all_rows();
  EXPECT_THAT(errors, HasSubstr("exporting another copy"));
}

// Two successive losses scatter copies like this.
TEST_F(ExportJob, APlanIsReplacedOnceNoHostHasAllOutputOfAFile) {
  is_nested = true;
  start_job("export plan");
  for (int partition = 0; partition < 12; ++partition) {
    const fs::path source = get_path("reference") / fmt::format("part-{:05}", partition);
    for (int host = 0; host < kHostCount; ++host) {
      for (const fs::directory_entry& entry : fs::directory_iterator(get_output_path(host))) {
        if (entry.path().filename().string().find(fmt::format("-{:05}", partition)) == std::string::npos) continue;
        if (entry.path().filename().string().starts_with("checkpoint")) continue;
        fs::remove(entry.path());
      }
      if (host != (partition + partition / 6) % kHostCount)
        fs::copy_file(source, get_output_path(host) / source.filename());
    }
  }
  ASSERT_TRUE(wait_until([&] { return hosts[0]->read_standard_error().find("timeout") != std::string::npos; }));
  fs::remove(get_path("hold"));
  expect_all_rows();
}

class ExportFaults : public ExportJob, public testing::WithParamInterface<std::tuple<std::string, bool, bool>> {
 protected:
  void start_until_hold() {
    is_shared = std::get<1>(GetParam());
    is_nested = std::get<2>(GetParam());
    start_job(std::get<0>(GetParam()));
  }
};

TEST_P(ExportFaults, AKilledHostCostsOnlyTime) {
  start_until_hold();
  kill_process_tree(*hosts[kFaultyHost]);
  fs::remove_all(get_output_path(kFaultyHost));
  if (!is_shared) fs::remove_all(get_export_path(kFaultyHost));
  expect_all_rows({0, 2});
}

TEST_P(ExportFaults, APausedHostChangesNothingAfterTheMarker) {
  start_until_hold();
  signal_process_tree(*hosts[kFaultyHost], SIGSTOP);
  const std::vector<fs::path> paths = expect_all_rows({0, 2});
  fs::remove(get_path("hold"));
  signal_process_tree(*hosts[kFaultyHost], SIGCONT);
  ::kill(hosts[kFaultyHost]->get_pid(), SIGTERM);
  hosts[kFaultyHost]->wait();
  EXPECT_TRUE(read_export(paths) == split_rows(expected_text));
}

INSTANTIATE_TEST_SUITE_P(Points, ExportFaults,
                         testing::Combine(testing::Values("export", "rename"), testing::Bool(), testing::Bool()),
                         [](const auto& point) {
                           return fmt::format("{}_{}{}", std::get<0>(point.param),
                                              std::get<1>(point.param) ? "shared" : "local",
                                              std::get<2>(point.param) ? "_nested" : "");
                         });

TEST(ExportCommand, ExportsTheRunsOfEveryVersionWithTheColumnsThatTheyHave) {
  const fs::path stored = fs::path(RANKSCAN_SOURCE_DIRECTORY) / "tests/process/replay/stored";
  const TemporaryDirectory resumed;
  fs::copy(stored / "0.1.0/generated-run", resumed.get_path());
  run_replay("--steps 70 --generate 70 --seed 7 --books 3 -n 2 --resume", {"--output", resumed.get_path()});
  const std::vector<std::pair<std::vector<std::string>, bool>> runs{
      {{resumed.get_path()}, true},
      {{stored / "0.3.0/mixed-amounts-run"}, false},
      {{stored / "0.3.0/recomputed-run/0", stored / "0.3.0/recomputed-run/1"}, false},
      {{stored / "0.4.0/file-run"}, true}};
  for (auto [arguments, has_prices] : runs) {
    const TemporaryDirectory directory;
    const std::string expected = run_rankscan("records --columns all", arguments).standard_output;
    arguments.insert(arguments.end(), {"--export", directory.get_path()});
    const ProcessResult result = run_rankscan("records --export-format csv", arguments);
    ASSERT_EQ(result.exit_status, 0) << arguments.front() << result;
    EXPECT_GT(split_rows(expected).size(), 10);
    EXPECT_TRUE(read_export({directory.get_path()}) == split_rows(expected)) << arguments.front();
    EXPECT_EQ(expected.find(",price,") != std::string::npos, has_prices) << arguments.front();
  }
}

class RepeatedExport : public testing::Test {
 protected:
  [[nodiscard]] fs::path get_path(const std::string& name) const { return directory_.get_path() / name; }

  [[nodiscard]] ProcessResult run_night(int seed, const std::string& export_name,
                                        std::vector<std::string> command = {}) const {
    std::ranges::copy(
        make_rankscan_command(fmt::format("replay -n 2 --generate 1000 --seed {} --resume --export-format csv", seed),
                              {"--output", get_path(fmt::format("run-{}", seed)), "--export", get_path(export_name)}),
        std::back_inserter(command));
    return Subprocess(command).wait();
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(RepeatedExport, KeepsAllFilesThatItHasNotCreated) {
  ASSERT_EQ(run_night(1, "monday").exit_status, 0);
  ASSERT_EQ(run_night(2, "tuesday").exit_status, 0);
  fs::copy(get_path("tuesday"), get_path("monday"), fs::copy_options::recursive | fs::copy_options::skip_existing);
  fs::create_directory(get_path("monday/part-reviewed"));
  const std::string own_name = Json::parse(read_file(get_path("monday/_export.json")))["files"][0]["name"];
  for (const std::string& name : {own_name + ".bak", std::string("part-reviewed/notes"), std::string("part-0.csv")}) {
    std::ofstream(get_path("monday/" + name)) << name;
  }
  const auto read_all_files = [&] {
    std::map<fs::path, std::string> texts;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(get_path("monday"))) {
      if (entry.is_regular_file()) texts[entry.path()] = read_file(entry.path());
    }
    return texts;
  };
  auto texts = read_all_files();
  const ProcessResult result = run_night(1, "monday");
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("files of another export"));
  EXPECT_TRUE(read_all_files() == texts);

  fs::copy_file(get_path("tuesday/_export.json"), get_path("monday/_export.json"),
                fs::copy_options::overwrite_existing);
  texts = read_all_files();
  EXPECT_THAT(run_night(1, "monday").standard_error, HasSubstr("holds the export of another run"));
  EXPECT_TRUE(read_all_files() == texts);
}

TEST_F(RepeatedExport, AnotherRunMayUseADirectoryWhoseVisibleFilesWereRemoved) {
  ASSERT_EQ(run_night(1, "export").exit_status, 0);
  fs::remove(get_path("export/_export.json"));
  EXPECT_THAT(run_night(2, "export").standard_error, HasSubstr("holds the export of another run"));
  for (const fs::path& path : list_data_files(get_path("export"))) fs::remove(path);
  const ProcessResult result = run_night(2, "export");
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_TRUE(read_export({get_path("export")}) ==
              split_rows(run_rankscan("records --columns all", {get_path("run-2")}).standard_output));
}

TEST_F(RepeatedExport, KeepsASymbolicLinkToAnIntactFile) {
  ASSERT_EQ(run_night(1, "export").exit_status, 0);
  const fs::path path = *list_data_files(get_path("export")).begin();
  fs::rename(path, get_path("moved.csv"));
  fs::create_symlink(get_path("moved.csv"), path);
  const ProcessResult result = run_night(1, "export");
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_TRUE(fs::is_symlink(path));
}

TEST_F(RepeatedExport, EscapesTheInvalidBytesOfAFileName) {
  const fs::path path = get_path("m\xe4rz.csv");
  std::ofstream(path) << "symbol,side,quantity,price\nA,buy,1,1\n";
  run_replay("-n 1 --export-format csv",
             {"--trades", path, "--output", get_path("run"), "--export", get_path("export")});
  EXPECT_THAT(read_export({get_path("export")}), testing::ElementsAre(HasSubstr("m\\xe4rz.csv")));
}

TEST_F(RepeatedExport, RepairsEachDamagedNumberOfTheMarker) {
  ASSERT_EQ(run_night(1, "export").exit_status, 0);
  const std::string marker = read_file(get_path("export/_export.json"));
  for (const char* name : {"row_count", "record_count", "digest", "export_id"}) {
    std::string damaged = marker;
    char& digit = damaged[damaged.find_first_of("0123456789", damaged.rfind(fmt::format("\"{}\": ", name)))];
    digit = digit == '2' ? '3' : '2';
    std::ofstream(get_path("export/_export.json")) << damaged;
    const ProcessResult result = run_night(1, "export");
    EXPECT_EQ(result.exit_status, 0) << name << result;
    EXPECT_EQ(read_file(get_path("export/_export.json")), marker) << name;
  }
}

TEST_F(RepeatedExport, SynchronisesEachAncestorWhereTheFileSystemCan) {
  const auto fail_fsync = [&](int error, const std::string& name) -> std::vector<std::string> {
    return {get_program_path("fail_fsync"), std::to_string(error), get_path(name)};
  };
  if (Subprocess({get_program_path("fail_fsync"), "0", "/", "true"}).wait().exit_status != 0) {
    GTEST_SKIP() << "cannot intercept system calls";
  }
  const ProcessResult result = run_night(1, "x/y/export", fail_fsync(EIO, "x"));
  EXPECT_THAT(result.standard_error, HasSubstr("Input/output error")) << result;
  EXPECT_FALSE(exists(get_path("x/y/export/_export.json")));
  EXPECT_EQ(run_night(1, "x/y/export", fail_fsync(EINVAL, "x/y/export")).exit_status, 0);
}

// Release 0.4.0 has written this export.
TEST_F(RepeatedExport, ReusesTheFilesOfAnEarlierRelease) {
  const fs::path stored = fs::path(RANKSCAN_SOURCE_DIRECTORY) / "tests/process/replay/stored/0.4.0";
  fs::copy(stored / "file-run-export", get_path("export"), fs::copy_options::recursive);
  const fs::path path = *list_data_files(get_path("export")).begin();
  fs::create_hard_link(path, get_path("link"));
  const ProcessResult result =
      run_rankscan("records --export-format csv", {stored / "file-run", "--export", get_path("export")});
  ASSERT_EQ(result.exit_status, 0) << result;
  EXPECT_TRUE(fs::equivalent(path, get_path("link")));
  EXPECT_TRUE(read_export({get_path("export")}) ==
              split_rows(run_rankscan("records --columns all", {stored / "file-run"}).standard_output));
}

// Release 0.4.0 has written these exports, with fewer columns and with a formula that is not escaped.
TEST_F(RepeatedExport, WritesTheFilesOfAnEarlierReleaseAgainIfTheirBytesDiffer) {
  const fs::path stored = fs::path(RANKSCAN_SOURCE_DIRECTORY) / "tests/process/replay/stored/0.4.0";
  for (const std::string name : {"empty-run", "formula-run"}) {
    fs::copy(stored / (name + "-export"), get_path(name), fs::copy_options::recursive);
    const auto earlier_text = read_file(*list_data_files(get_path(name)).begin());
    for (const std::string& export_name : {name, name + "-expected"}) {
      const ProcessResult result =
          run_rankscan("records --export-format csv", {stored / name, "--export", get_path(export_name)});
      ASSERT_EQ(result.exit_status, 0) << result;
      ASSERT_EQ(list_data_files(get_path(export_name)).size(), 1);
    }
    const std::string text = read_file(*list_data_files(get_path(name)).begin());
    EXPECT_NE(text, earlier_text);
    EXPECT_EQ(text, read_file(*list_data_files(get_path(name + "-expected")).begin()));
  }
}

TEST(ExportCommand, RefusesADirectoryWithOtherFilesOrAnotherExport) {
  const TemporaryDirectory directory;
  const fs::path run_path = directory.get_path() / "run";
  const fs::path export_path = directory.get_path() / "export";
  run_replay("-n 2 --generate 1000", {"--output", run_path});
  const auto run_export = [&](const std::string& options, const fs::path& path) {
    return run_rankscan("records --export-format csv" + options, {run_path, "--export", path});
  };
  EXPECT_THAT(run_export("", run_path).standard_error, HasSubstr("must not be or contain the output directory"));
  fs::create_directory(export_path);
  std::ofstream(export_path / "part-1.csv") << "mine";
  EXPECT_THAT(run_export("", export_path).standard_error, HasSubstr("is not empty: it has part-1.csv"));
  fs::remove(export_path / "part-1.csv");
  ASSERT_EQ(run_export(" --book 1", export_path).exit_status, 0);
  const ProcessResult result = run_export(" --book 2", export_path);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("holds the export of another run, format or selection"));
  EXPECT_TRUE(read_export({export_path}) ==
              split_rows(run_rankscan("records --columns all --book 1", {run_path}).standard_output));
}

}  // namespace
}  // namespace rankscan::test
