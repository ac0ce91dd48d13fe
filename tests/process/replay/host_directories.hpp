// Runs commands on loopback hosts that each have their own working directory.
#pragma once

#include <fmt/core.h>

#include <climits>
#include <fstream>
#include <map>
#include <memory>
#include <optional>

#include "launcher/job_output.hpp"
#include "replay/path_fault.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {

class HostDirectories : public testing::Test {
 protected:
  void TearDown() override {
    while (!launchers_.empty()) kill_host(launchers_.begin()->first);
    if (HasFailure()) fmt::print("{}", logs_);
  }

  [[nodiscard]] std::filesystem::path get_path(int host, const std::string& name = "") const {
    const std::filesystem::path path = directory_.get_path() / std::to_string(host);
    create_directories(path);
    return path / name;
  }

  // The rows have the keys from `first_key` on.
  static std::string make_trades(int first_key, int row_count = 2000) {
    std::string text = "trade id,symbol,side,quantity,price\n";
    for (int key = first_key; key < first_key + row_count; ++key) {
      text += fmt::format("T{},S{},{},{},{}.25\n", key, key % 5, key % 3 == 0 ? "sell" : "buy", 1 + key % 89,
                          10 + key % 83);
    }
    return text;
  }

  void write_file(const std::vector<int>& hosts, const std::string& name, const std::string& text) const {
    for (const int host : hosts) std::ofstream(get_path(host, name)) << text;
  }

  // The first of `hosts` on which a call matches gets the fault.
  void set_fault(const std::vector<int>& hosts, const PathFault& fault) {
    for (const int host : hosts) wrappers_[host] = fault.make_wrapper(get_marker_path());
  }
  [[nodiscard]] std::filesystem::path get_marker_path() const { return directory_.get_path() / "fault"; }
  [[nodiscard]] bool wait_for_fault() const {
    return wait_until([&] { return exists(get_marker_path()); });
  }

  // `words` are a subcommand and its options.
  void start_command(int host, const std::string& words) {
    std::vector<std::string> command = wrappers_[host];
    command.insert(command.end(), {"env", "-C", get_path(host)});
    std::ranges::copy(make_rankscan_command(words), std::back_inserter(command));
    launchers_[host] = std::make_unique<Subprocess>(command);
  }

  // The hosts get their node ranks in this order. No earlier job's state or port is reused.
  void start_job(const std::vector<int>& hosts, const std::string& words) {
    ++job_count_;
    for (std::size_t node_rank = 0; node_rank < hosts.size(); ++node_rank) {
      start_command(hosts[node_rank], words + make_job_options(hosts.size(), node_rank));
    }
  }

  // Without `node_rank`, the host is a spare.
  [[nodiscard]] std::string make_job_options(std::size_t host_count, std::optional<std::size_t> node_rank) const {
    return fmt::format(" --nodes {} {}{} --state-directory state-{}", host_count,
                       node_rank ? fmt::format("--node-rank {}", *node_rank) : "--spare", make_client_options(),
                       job_count_);
  }
  // For `rankscan status` and `rankscan stop`.
  [[nodiscard]] std::string make_client_options() const {
    return fmt::format(" --rendezvous {} --key-file {}", make_rendezvous(9000 + 100 * job_count_), key_file_);
  }

  [[nodiscard]] bool has_message(int host, const std::string& text) const {
    return launchers_.at(host)->read_standard_error().find(text) != std::string::npos;
  }
  [[nodiscard]] bool wait_for_message(int host, const std::string& text) const {
    return wait_until([&] { return has_message(host, text); });
  }

  ProcessResult wait_for_host(int host) {
    ProcessResult result = launchers_.extract(host).mapped()->wait();
    logs_ += fmt::format("host {}: {}\n", host, testing::PrintToString(result));
    return result;
  }

  void kill_host(int host) {
    kill_process_tree(*launchers_.at(host));
    wait_for_host(host);
  }

  // Returns the least exit status, which is 0 if the job is complete, and the output of all hosts.
  ProcessResult wait_for_job() {
    ProcessResult job{.exit_status = INT_MAX};
    while (!launchers_.empty()) {
      const ProcessResult result = wait_for_host(launchers_.begin()->first);
      job.exit_status = std::min(job.exit_status, result.exit_status);
      job.has_timed_out |= result.has_timed_out;
      job.standard_output += result.standard_output;
      job.standard_error += result.standard_error;
    }
    return job;
  }

  ProcessResult run_on_hosts(const std::vector<int>& hosts, const std::string& words) {
    start_job(hosts, words);
    return wait_for_job();
  }

  ProcessResult run_on_machine(const std::string& words, int host = 0) {
    start_command(host, words);
    return wait_for_host(host);
  }

  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
  std::map<int, std::vector<std::string>> wrappers_;
  std::map<int, std::unique_ptr<Subprocess>> launchers_;
  int job_count_ = 0;
  std::string logs_;
};

}  // namespace rankscan::test
