// The files that a replay writes beside its steps.
#include <sys/resource.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

namespace fs = std::filesystem;

const std::vector<int> kHosts{0, 1, 2};
// Each host has one group of partitions, for which these events make two files.
const std::string kEvents = "--generate 3200000 --steps 100";
const std::string kNight = "replay -n 3 --trades shards --output output --export export --export-format csv --resume";
constexpr std::size_t kHostFileCount = 2;

ino_t read_inode(const fs::path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

class EarlyExport : public HostDirectories {
 protected:
  // Returns once the job cannot plan its export, and each host has written its files.
  void SetUp() override {
    if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
    if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_max < 10'000)
      GTEST_SKIP() << "the hard descriptor limit may leave no descriptor for an early file";
    convert_on_hosts(kEvents + " -n 3", 3, directory_.get_path());
    std::ofstream(get_marker_path()) << "hold";
    for (const int host : kHosts) {
      fs::rename(directory_.get_path() / fmt::format("host-{}", host), get_path(host, "shards"));
      wrappers_[host] = {get_program_path("hold_export_plan"), get_marker_path()};
    }
    start_job(kHosts, kNight);
    for (const int host : kHosts) {
      ASSERT_TRUE(wait_until([&] { return list_unnamed_files(host).size() == kHostFileCount && !has_writer(host); }));
    }
  }

  // By inode, with the process that has each open.
  [[nodiscard]] std::map<ino_t, pid_t> list_unnamed_files(int host) const {
    std::map<ino_t, pid_t> files;
    visit_entries(host, "fd", [&](pid_t process, const fs::path& entry) {
      std::error_code error;
      if (fs::read_symlink(entry, error).native().find("/export/#") != std::string::npos)
        files[read_inode(entry)] = process;
    });
    return files;
  }

  [[nodiscard]] bool has_writer(int host) const {
    bool is_found = false;
    visit_entries(host, "task", [&](pid_t /*process*/, const fs::path& entry) {
      std::string name;
      is_found = is_found || (std::ifstream(entry / "comm") >> name && name == "early-export");
    });
    return is_found;
  }

  void visit_entries(int host, const char* name, const std::function<void(pid_t, const fs::path&)>& visit) const {
    for (const pid_t process : find_descendants(launchers_.at(host)->get_pid())) {
      std::error_code error;  // The process may exit.
      for (fs::directory_iterator entry(fmt::format("/proc/{}/{}", process, name), error);
           !error && entry != fs::directory_iterator(); entry.increment(error))
        visit(process, entry->path());
    }
  }

  [[nodiscard]] std::set<std::size_t> hash_data_files(const std::vector<int>& hosts) const {
    std::set<std::size_t> hashes;
    for (const int host : hosts) {
      for (const auto& [name, hash] : hash_files(get_path(host, "export"))) {
        if (name.ends_with(".csv")) hashes.insert(hash);
      }
    }
    return hashes;
  }

  // A resume of the finished job has no steps, so its stage writes all files.
  void expect_equal_repeated_export(const std::vector<int>& hosts) {
    const auto hashes = hash_data_files(hosts);
    ASSERT_EQ(hashes.size(), kHosts.size() * kHostFileCount);
    for (const int host : hosts) fs::remove_all(get_path(host, "export"));
    ASSERT_EQ(run_on_hosts(hosts, kNight).exit_status, 0);
    EXPECT_EQ(hash_data_files(hosts), hashes);
  }

  void finish_job() {
    remove(get_marker_path());
    while (!launchers_.empty()) ASSERT_EQ(wait_for_host(launchers_.begin()->first).exit_status, 0);
  }
};

TEST_F(EarlyExport, FilesHaveNoNamesUntilTheStageCommitsThem) {
  std::set<ino_t> early_inodes;
  for (const int host : kHosts) {
    EXPECT_TRUE(fs::is_empty(get_path(host, "export")));
    for (const auto& [inode, process] : list_unnamed_files(host)) early_inodes.insert(inode);
  }
  finish_job();
  std::size_t adopted_count = 0;
  for (const int host : kHosts) {
    for (const fs::directory_entry& entry : fs::directory_iterator(get_path(host, "export")))
      adopted_count += entry.path().extension() == ".csv" && early_inodes.contains(read_inode(entry)) ? 1 : 0;
  }
  EXPECT_GT(adopted_count, 0U);  // Another host may repeat the task of a slow one.
  expect_equal_repeated_export(kHosts);
}

TEST_F(EarlyExport, AKilledJobLeavesNoFile) {
  for (const int host : kHosts) kill_host(host);
  for (const int host : kHosts) EXPECT_TRUE(fs::is_empty(get_path(host, "export")));
}

TEST_F(EarlyExport, TheFilesOfAKilledRankAreWrittenAgain) {
  ::kill(list_unnamed_files(1).begin()->second, SIGKILL);
  finish_job();
  expect_equal_repeated_export(kHosts);
}

TEST_F(EarlyExport, TheFilesOfALostHostAreWrittenAgain) {
  kill_host(2);
  finish_job();
  expect_equal_repeated_export({0, 1});
}

using ExportOfRelease04 = HostDirectories;

TEST_F(ExportOfRelease04, AResumeKeepsItsFilesAlthoughItRewritesTheMetadata) {
  const fs::path stored = fs::path(RANKSCAN_SOURCE_DIRECTORY) / "tests/process/replay/stored/0.4.0";
  fs::copy(stored / "trades.bin", get_path(0));
  fs::copy(stored / "file-run", get_path(0, "output"));
  fs::copy(stored / "file-run-export", get_path(0, "export"), fs::copy_options::recursive);
  const fs::path path = get_path(0, "export/part-768cfbb57843ad2e-00000.csv");
  fs::create_hard_link(path, get_path(0, "link"));
  ASSERT_EQ(run_on_machine("replay -n 2 --steps 70 --fee-bps 1.5 --trades trades.bin --output output --resume "
                           "--export export --export-format csv")
                .exit_status,
            0);
  EXPECT_EQ(read_inode(path), read_inode(get_path(0, "link")));
}

// That release has divided the output as `records --export` does, and has recorded no plan.
TEST_F(ExportOfRelease04, AResumeKeepsItsFilesAlthoughTheRunIsLargeEnoughForEarlyFiles) {
  ASSERT_EQ(run_on_machine("convert --generate 3200000 --steps 100 -n 2 shards").exit_status, 0);
  const std::string replay = "replay -n 2 --trades shards --output output --resume";
  const std::string export_options = " --export export --export-format csv";
  ASSERT_EQ(run_on_machine(replay).exit_status, 0);
  ASSERT_EQ(run_on_machine("records output" + export_options).exit_status, 0);
  const fs::path marker_path = get_path(0, "export/_export.json");
  nlohmann::json marker = nlohmann::json::parse(read_file(marker_path));
  for (const char* const name : {"export_id", "content_hash", "marker_xxh3"}) marker.erase(name);
  std::ofstream(marker_path) << marker;
  const auto remove_plan_records = [&] {
    for (const fs::path& path : fs::directory_iterator(get_path(0, "export/.rankscan-export"))) {
      if (path.filename() != "id") fs::remove_all(path);
    }
  };

  const auto expect_same_files = [&] {
    ASSERT_EQ(run_on_machine(replay + export_options).exit_status, 0);
    EXPECT_EQ(nlohmann::json::parse(read_file(marker_path))["files"], marker["files"]);
  };
  remove_plan_records();
  expect_same_files();
  // If it was killed before its marker, another plan would leave its files beside the new ones.
  remove_plan_records();
  fs::remove(marker_path);
  expect_same_files();
}

}  // namespace
}  // namespace rankscan::test
