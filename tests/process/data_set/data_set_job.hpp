// Runs one of the programs in programs/ under launchers that each have their own directory.
#pragma once

#include <fmt/core.h>

#include <csignal>
#include <fstream>
#include <map>
#include <memory>

#include "launcher/job_output.hpp"
#include "rankscan/data_set.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {

inline constexpr int kTaskCount = 24;
inline constexpr int kPartitionCount = 13;

class DataSetJob : public testing::Test {
 protected:
  struct TaskRun {
    int task_index = 0;
    int host = 0;
    pid_t process = 0;
  };

  void TearDown() override {
    while (!hosts_.empty()) kill_host(hosts_.begin()->first);
    if (HasFailure()) fmt::print("{}", logs_);
  }

  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const { return directory_.get_path() / name; }
  [[nodiscard]] std::filesystem::path get_directory(int host) const {
    return get_path(fmt::format("host-{}/set", is_directory_shared_ || host == sharing_host_ ? 0 : host));
  }
  void create_file(const std::string& name) const { std::ofstream{get_path(name)}; }
  void open_gate() const { create_file("gate"); }

  [[nodiscard]] std::vector<std::string> make_environment(int host) const {
    std::vector<std::string> environment{"SET_CONTROL=" + directory_.get_path().native(),
                                         "SET_DIRECTORY=" + get_directory(host).native(),
                                         fmt::format("SET_HOST={}", host)};
    for (const auto& [name, value] : settings_) environment.push_back(fmt::format("SET_{}={}", name, value));
    return environment;
  }

  void start_machine(const std::string& options) {
    hosts_[0] = std::make_unique<Subprocess>(
        make_rankscan_command("run " + options + " --", {get_program_path(program_)}), make_environment(0));
  }

  [[nodiscard]] std::string get_rendezvous() const { return make_rendezvous(9000 + 100 * job_count_); }

  // A host beyond the job's count has added_host_role_.
  void start_host(int host) {
    const std::string role = host < host_count_ ? fmt::format("--node-rank {}", host) : added_host_role_;
    const std::string words =
        fmt::format("run -n {} --nodes {} {} --rendezvous {} --max-restarts 9 {} {}", 2 * host_count_, host_count_,
                    role, get_rendezvous(), timeout_options_, options_);
    std::vector<std::string> command = make_rankscan_command(
        words, {"--key-file", key_file_, "--state-directory", get_path("state"), "--", get_program_path(program_)});
    command.insert(command.begin(), wrappers_[host].begin(), wrappers_[host].end());
    hosts_[host] = std::make_unique<Subprocess>(command, make_environment(host));
  }

  void start_job(int host_count) {
    ++job_count_;
    host_count_ = host_count;
    std::filesystem::remove(get_path("tasks"));
    for (int host = 0; host < host_count; ++host) start_host(host);
  }

  // Returns once some task from `task_index` on waits.
  void start_job_until_gate(int host_count, const std::string& stage, int task_index) {
    settings_["GATE"] = stage;
    settings_["GATE_TASK"] = std::to_string(task_index);
    start_job(host_count);
    wait_for_runs(stage, task_index + 1);
  }

  [[nodiscard]] std::vector<TaskRun> list_runs(const std::string& stage) const {
    std::ifstream log(get_path("tasks"));
    std::vector<TaskRun> runs;
    for (std::string line; std::getline(log, line);) {
      TaskRun run;
      const std::string format = stage + " %d host=%d pid=%d";
      if (std::sscanf(line.c_str(), format.c_str(), &run.task_index, &run.host, &run.process) == 3) runs.push_back(run);
    }
    return runs;
  }

  void wait_for_runs(const std::string& stage, std::size_t count) const {
    ASSERT_TRUE(wait_until([&] { return list_runs(stage).size() >= count; }));
  }

  void wait_for_message(int host, const std::string& text) const {
    ASSERT_TRUE(wait_until([&] { return hosts_.at(host)->read_standard_error().find(text) != std::string::npos; }));
  }

  void wait_for_index_file(int host) const {
    ASSERT_TRUE(wait_until(
        [&] { return std::filesystem::exists(get_directory(host)) && !list_files(host, ".index").empty(); }));
  }

  void signal_host(int host, int signal) const { signal_process_tree(*hosts_.at(host), signal); }

  ProcessResult wait_for_host(int host) {
    ProcessResult result = hosts_.extract(host).mapped()->wait();
    logs_ += fmt::format("host {}: {}\n", host, testing::PrintToString(result));
    return result;
  }

  void kill_host(int host) {
    kill_process_tree(*hosts_.at(host));
    wait_for_host(host);
  }

  void destroy_host(int host) {
    kill_host(host);
    std::filesystem::remove_all(get_directory(host).parent_path());
  }

  // Returns the output of all hosts.
  std::string wait_for_job(int expected_status) {
    std::string output;
    while (!hosts_.empty()) {
      const ProcessResult result = wait_for_host(hosts_.begin()->first);
      EXPECT_EQ(result.exit_status, expected_status);
      output += result.standard_output + result.standard_error;
    }
    EXPECT_THAT(output, testing::Not(testing::HasSubstr("WRONG")));
    return output;
  }

  // The program has then compared every cell. Returns the fingerprint.
  std::string expect_success() {
    const std::vector<std::string> fingerprints = find_matches(wait_for_job(0), "fingerprint (\\w+)");
    EXPECT_FALSE(fingerprints.empty());
    return fingerprints.empty() ? "" : fingerprints.front();
  }

  // The fewest directories of `hosts` that have any one partition.
  [[nodiscard]] int count_min_copies(const std::vector<int>& hosts) const {
    std::vector<int> counts(kPartitionCount);
    for (const int host : hosts) {
      if (!DataSet::is_committed(get_directory(host))) continue;
      const DataSet set = DataSet::open_local(get_directory(host));
      for (int partition = 0; partition < kPartitionCount; ++partition)
        counts[partition] += set.is_local(partition) ? 1 : 0;
    }
    return std::ranges::min(counts);
  }

  // Those that have the partition.
  [[nodiscard]] std::vector<int> find_hosts(int partition) const {
    std::vector<int> hosts;
    for (int host = 0; host < host_count_; ++host) {
      if (DataSet::open_local(get_directory(host)).is_local(partition)) hosts.push_back(host);
    }
    return hosts;
  }

  [[nodiscard]] std::vector<std::filesystem::path> list_files(int host, const std::string& extension) const {
    std::vector<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::directory_iterator(get_directory(host))) {
      if (entry.path().extension() == extension) paths.push_back(entry.path());
    }
    return paths;
  }

  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
  std::map<std::string, std::string> settings_;
  std::string program_ = "data_set_rank";
  std::string options_;
  std::map<int, std::vector<std::string>> wrappers_;  // By host: the command that runs its launcher.
  std::string added_host_role_ = "--spare";
  std::string timeout_options_ = "--timeout 1s --takeover-after 1s";  // Of start_host().
  bool is_directory_shared_ = false;
  int sharing_host_ = 0;  // It uses the directory of host 0.
  int host_count_ = 0;
  int job_count_ = 0;
  std::map<int, std::unique_ptr<Subprocess>> hosts_;
  std::string logs_;
};

}  // namespace rankscan::test
