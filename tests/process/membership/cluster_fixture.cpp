#include "membership/cluster_fixture.hpp"

#include <fmt/core.h>

namespace rankscan::test {
namespace {

// No interface has it, so datagrams to it are lost without an error.
constexpr const char* kUnusedLinkAddress = "02:00:00:00:00:01";

std::string get_address(int machine) { return fmt::format("10.9.0.{}", machine + 1); }

}  // namespace

void ClusterTest::SetUp() {
  const std::string setup =
      fmt::format(RANKSCAN_SOURCE_DIRECTORY "/tests/process/network/create-hosts {}", kMachineCount);
  if (!can_isolate(setup)) GTEST_SKIP() << "cannot create bridges in a user namespace";
  network_owner_ =
      std::make_unique<Subprocess>(make_isolated_command(setup, {"sh", "-c", "echo ready; exec sleep infinity"}));
  ASSERT_TRUE(wait_for_matches(*network_owner_, "ready", 1));
}

void ClusterTest::TearDown() {
  while (!launchers_.empty()) crash_machine(launchers_.begin()->first);
  if (HasFailure()) fmt::print("{}", logs_);
}

void ClusterTest::define_loop(int host_count, const std::string& options, const std::string& ending) {
  host_count_ = host_count;
  words_ = "run " + options;
  arguments_ = {"--", get_program_path("gated_rank"), directory_.get_path() / "gate", get_output_directory()};
  if (!ending.empty()) arguments_.push_back(ending);
}

void ClusterTest::define_program(int host_count, const std::string& options, const std::string& program,
                                 const std::string& argument) {
  define_loop(host_count, options, argument);
  arguments_.at(1) = get_program_path(program);
}

void ClusterTest::define_replay(int host_count, const std::string& options) {
  host_count_ = host_count;
  words_ = "replay --generate 20000000 --steps 10000000 --window 1 --resume " + options;
  arguments_ = {"--output", get_output_directory()};
}

std::string ClusterTest::get_rendezvous() const {
  if (!rendezvous_.empty()) return rendezvous_;
  std::string rendezvous = get_address(0) + ":7000";
  for (int machine = 1; machine < rendezvous_count_; ++machine)
    rendezvous += fmt::format(",{}:7000", get_address(machine));
  return rendezvous;
}

void ClusterTest::open_gate() const { std::filesystem::create_directory(directory_.get_path() / "gate"); }

void ClusterTest::start_machine(int machine, const std::string& role) {
  ASSERT_FALSE(launchers_.contains(machine));
  const std::string default_role = machine < host_count_ ? fmt::format("--node-rank {}", machine) : "--spare";
  const std::string words =
      fmt::format("{} -n {} --nodes {} {} --rendezvous {} --key-file {} --cores 1 --no-pin --log-format text", words_,
                  2 * host_count_, host_count_, role.empty() ? default_role : role, get_rendezvous(), key_file_);
  launchers_[machine] =
      std::make_unique<Subprocess>(make_remote_command(machine, make_rankscan_command(words, arguments_)),
                                   std::vector{"XDG_STATE_HOME=" + get_state_home(machine).string()});
}

void ClusterTest::start_job(int machine_count) {
  for (int machine = 0; machine < machine_count; ++machine) start_machine(machine);
  for (int machine = 0; machine < host_count_; ++machine) {
    ASSERT_TRUE(wait_until([&] { return read_status(machine).at("completed_step_count") > 0; }));
  }
  for (int spare = host_count_; spare < machine_count; ++spare) ASSERT_TRUE(wait_for_log(spare, "waits as a spare"));
}

void ClusterTest::signal_launcher(int machine, int signal) const {
  ASSERT_EQ(::kill(get_launcher(machine).get_pid(), signal), 0);
}

void ClusterTest::signal_agent(int machine, int signal) const {
  ASSERT_EQ(::kill(find_descendants(get_launcher(machine).get_pid()).at(0), signal), 0);
}

void ClusterTest::crash_machine(int machine) {
  kill_process_tree(get_launcher(machine));
  wait_for_exit(machine);
}

void ClusterTest::block_links(const std::vector<int>& first_group, const std::vector<int>& second_group) {
  for (const int first : first_group) {
    for (const int second : second_group) blocked_links_.insert({{first, second}, {second, first}});
  }
  for (const auto& [machine, peer] : blocked_links_) change_neighbor("replace", machine, peer);
}

void ClusterTest::block_direction(const std::vector<int>& senders, const std::vector<int>& receivers) {
  for (const int sender : senders) {
    for (const int receiver : receivers) {
      blocked_links_.emplace(sender, receiver);
      change_neighbor("replace", sender, receiver);
    }
  }
}

void ClusterTest::heal_links(const std::set<int>& group) {
  for (const int machine : group) {
    for (const int peer : group) {
      if (blocked_links_.erase({machine, peer}) > 0) change_neighbor("delete", machine, peer);
    }
  }
}

void ClusterTest::change_neighbor(const char* verb, int machine, int peer) const {
  const ProcessResult result = Subprocess(make_remote_command(machine, {"ip", "neighbor", verb, get_address(peer),
                                                                        "dev", "eth0", "lladdr", kUnusedLinkAddress}))
                                   .wait();
  ASSERT_EQ(result.exit_status, 0) << result;
}

ProcessResult ClusterTest::run_client(const std::string& subcommand, int machine) const {
  return run_client(subcommand, get_address(machine) + ":7000", machine);
}

ProcessResult ClusterTest::run_client(const std::string& subcommand, const std::string& rendezvous, int machine) const {
  const std::string words = fmt::format("{} --rendezvous {}", subcommand, rendezvous);
  return Subprocess(make_remote_command(machine, make_rankscan_command(words, {"--key-file", key_file_}))).wait();
}

void ClusterTest::run_script(const std::string& script, const std::string& argument) const {
  const ProcessResult result = Subprocess(make_remote_command(0, {"sh", "-c", script, argument})).wait();
  ASSERT_EQ(result.exit_status, 0) << result;
}

nlohmann::json ClusterTest::read_status(int machine) const {
  return nlohmann::json::parse(run_client("status --json", machine).standard_output);
}

std::filesystem::path ClusterTest::get_state_home(int machine) const {
  return directory_.get_path() / fmt::format("state-{}", machine);
}

std::size_t ClusterTest::count_matches(int machine, const std::string& pattern) const {
  const Subprocess& launcher = get_launcher(machine);
  return find_matches(launcher.read_standard_output() + launcher.read_standard_error(), pattern).size();
}

bool ClusterTest::wait_for_log(int machine, const std::string& pattern, std::size_t count) const {
  return wait_until([&] { return count_matches(machine, pattern) >= count; });
}

ProcessResult ClusterTest::wait_for_exit(int machine) {
  ProcessResult result = get_launcher(machine).wait();
  launchers_.erase(machine);
  logs_ += fmt::format("machine {}: {}", machine, testing::PrintToString(result));
  EXPECT_FALSE(result.has_timed_out) << "machine " << machine;
  return result;
}

void ClusterTest::expect_exit_status(const std::vector<int>& machines, int expected_status) {
  for (const int machine : machines) {
    ASSERT_EQ(wait_for_exit(machine).exit_status, expected_status) << "machine " << machine;
  }
}

std::vector<std::string> ClusterTest::make_remote_command(int machine, const std::vector<std::string>& command) const {
  std::vector<std::string> arguments = {"nsenter",
                                        "--target",
                                        std::to_string(network_owner_->get_pid()),
                                        "--user",
                                        "--mount",
                                        "--preserve-credentials",
                                        "nsenter",
                                        fmt::format("--net=/run/netns/host{}", machine)};
  arguments.insert(arguments.end(), command.begin(), command.end());
  return arguments;
}

}  // namespace rankscan::test
