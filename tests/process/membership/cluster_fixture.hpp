// A job on several machines, each of which is a network namespace with its own default state directory.
#pragma once

#include <csignal>
#include <map>
#include <memory>
#include <set>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {

inline constexpr int kSigtermStatus = 128 + SIGTERM;

class ClusterTest : public testing::Test {
 protected:
  static constexpr int kMachineCount = 5;

  void SetUp() override;
  // Prints all logs if the test has failed.
  void TearDown() override;

  // Each defines the job, with two ranks for each of `host_count` hosts. Later machines are spares.
  void define_loop(int host_count, const std::string& options = "", const std::string& ending = "");
  void define_program(int host_count, const std::string& options, const std::string& program,
                      const std::string& argument = "");
  // The replay is too long to finish.
  void define_replay(int host_count, const std::string& options = "");
  // The first `count` machines are the rendezvous addresses.
  void set_rendezvous_count(int count) { rendezvous_count_ = count; }
  // Replaces those addresses for the machines that start later.
  void set_rendezvous(std::string rendezvous) { rendezvous_ = std::move(rendezvous); }
  [[nodiscard]] std::string get_rendezvous() const;
  // Lets the loop finish.
  void open_gate() const;

  // `role` replaces the machine's --node-rank or --spare.
  void start_machine(int machine, const std::string& role = "");
  // Starts the first `machine_count` machines, and waits until the job runs.
  void start_job(int machine_count);
  void signal_launcher(int machine, int signal) const;
  void signal_agent(int machine, int signal) const;
  // Kills all processes of the machine, and waits until they have released its port and its files.
  void crash_machine(int machine);
  // Drops all datagrams between the two groups.
  void block_links(const std::vector<int>& first_group, const std::vector<int>& second_group);
  // Drops the datagrams in one direction only.
  void block_direction(const std::vector<int>& senders, const std::vector<int>& receivers);
  // Of the blocked links, restores those within `group`.
  void heal_links(const std::set<int>& group = {0, 1, 2, 3, 4});
  // Runs `rankscan SUBCOMMAND` on the machine, for the agent there.
  [[nodiscard]] ProcessResult run_client(const std::string& subcommand, int machine) const;
  [[nodiscard]] ProcessResult run_client(const std::string& subcommand, const std::string& rendezvous,
                                         int machine) const;
  // In the mount namespace that all machines share. `script` gets `argument` as $0.
  void run_script(const std::string& script, const std::string& argument) const;
  [[nodiscard]] nlohmann::json read_status(int machine) const;

  [[nodiscard]] Subprocess& get_launcher(int machine) const { return *launchers_.at(machine); }
  [[nodiscard]] std::filesystem::path get_output_directory() const { return directory_.get_path() / "output"; }
  [[nodiscard]] std::filesystem::path get_state_home(int machine) const;
  // Both search the output of the machine's current launcher.
  [[nodiscard]] std::size_t count_matches(int machine, const std::string& pattern) const;
  [[nodiscard]] bool wait_for_log(int machine, const std::string& pattern, std::size_t count = 1) const;
  [[nodiscard]] std::size_t count_matches_in_exited_logs(const std::string& pattern) const {
    return find_matches(logs_, pattern).size();
  }
  ProcessResult wait_for_exit(int machine);
  void expect_exit_status(const std::vector<int>& machines, int expected_status);

 private:
  [[nodiscard]] std::vector<std::string> make_remote_command(int machine,
                                                             const std::vector<std::string>& command) const;
  void change_neighbor(const char* verb, int machine, int peer) const;

  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
  std::unique_ptr<Subprocess> network_owner_;
  int host_count_ = 0;
  int rendezvous_count_ = 1;
  std::string rendezvous_;
  std::string words_;
  std::vector<std::string> arguments_;
  std::map<int, std::unique_ptr<Subprocess>> launchers_;
  std::set<std::pair<int, int>> blocked_links_;
  std::string logs_;  // Of the launchers that have exited.
};

}  // namespace rankscan::test
