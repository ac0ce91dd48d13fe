#include "replay/replay_job.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <list>
#include <sstream>
#include <utility>

#include "launcher/job_output.hpp"
#include "storage/format/checkpoint_file.hpp"
#include "system/polling.hpp"
#include "system/process_info.hpp"

namespace rankscan::test {

nlohmann::json parse_replay_result(const ProcessResult& result) {
  EXPECT_EQ(result.exit_status, 0) << result;
  return nlohmann::json::parse(result.standard_output);
}

nlohmann::json run_replay(const std::string& options, const std::vector<std::string>& extra_arguments) {
  return parse_replay_result(run_rankscan("replay --json " + options, extra_arguments));
}

std::string make_link_delay_option(std::uint64_t step_count) {
  constexpr std::uint64_t kMinDurationUs = 3'000'000;
  return fmt::format("--link-delay {}us", kMinDurationUs / step_count);
}

void convert_on_hosts(const std::string& options, int host_count, const std::filesystem::path& directory) {
  const TemporaryDirectory job_directory;
  const std::string key_file = create_key_file(job_directory);
  std::list<Subprocess> launchers;
  for (int host = 0; host < host_count; ++host) {
    launchers.emplace_back(
        make_rankscan_command(fmt::format("convert {} --nodes {} --node-rank {} --rendezvous {}", options, host_count,
                                          host, make_rendezvous()),
                              {"--key-file", key_file, "--state-directory", job_directory.get_path() / "state",
                               directory / fmt::format("host-{}", host)}));
  }
  for (Subprocess& launcher : launchers) {
    const ProcessResult result = launcher.wait();
    EXPECT_EQ(result.exit_status, 0) << result;
  }
}

pid_t find_rank_process(const Subprocess& launcher, int rank) {
  const std::string variable = fmt::format("RANKSCAN_RANK={}", rank) + '\0';
  for (const pid_t process : find_descendants(launcher.get_pid())) {
    if (read_process_file(process, "environ").find(variable) != std::string::npos) {
      return process;
    }
  }
  return 0;
}

void signal_rank(const Subprocess& launcher, int rank, int signal_number) {
  pid_t process = 0;
  ASSERT_TRUE(wait_until([&] { return (process = find_rank_process(launcher, rank)) != 0; }));
  ASSERT_EQ(kill(process, signal_number), 0);
}

void signal_process_tree(const Subprocess& launcher, int signal_number) {
  const std::vector<pid_t> descendants = find_descendants(launcher.get_pid());
  kill(launcher.get_pid(), signal_number);
  for (const pid_t process : descendants) kill(process, signal_number);
}

void kill_process_tree(const Subprocess& launcher) {
  // Otherwise a process could react to the death of its parent or its wrapper, or start a child that is missed.
  signal_process_tree(launcher, SIGSTOP);
  std::vector<FileDescriptor> exit_notifiers;
  exit_notifiers.push_back(open_process_descriptor(launcher.get_pid()));
  for (const pid_t process : find_descendants(launcher.get_pid()))
    exit_notifiers.push_back(open_process_descriptor(process));
  kill_descendants(launcher.get_pid());
  kill(launcher.get_pid(), SIGKILL);
  for (const FileDescriptor& notifier : exit_notifiers)
    ASSERT_TRUE(wait_until([&] { return !notifier.is_open() || wait_until_readable(notifier.get(), 0); }));
}

void block_closing_file(const std::filesystem::path& directory) {
  ASSERT_EQ(::mkfifo((directory / "closing.csv").c_str(), S_IRUSR | S_IWUSR), 0);
}

std::set<std::string> list_checkpoint_names(const std::filesystem::path& directory) {
  std::set<std::string> names;
  for (const std::string& name : storage::Directory(storage::get_kernel_file_system(), directory).list_files()) {
    if (storage::parse_checkpoint_name(name)) names.insert(name);
  }
  return names;
}

std::uint64_t read_saved_step(const std::filesystem::path& directory) {
  const std::set<std::string> names = list_checkpoint_names(directory);
  return names.empty() ? 0 : storage::parse_checkpoint_name(*names.rbegin()).value_or(0);
}

void wait_for_next_checkpoint(const std::filesystem::path& directory) {
  const std::uint64_t saved_step = read_saved_step(directory);
  ASSERT_TRUE(wait_until([&] { return read_saved_step(directory) > saved_step; }));
}

std::string describe_records(const std::filesystem::path& directory) {
  const ProcessResult check = run_rankscan("records --check", {directory});
  EXPECT_EQ(check.exit_status, 0) << check;
  const std::string records = run_rankscan("records --binary", {directory}).standard_output;
  return check.standard_output + std::to_string(std::hash<std::string>()(records));
}

void corrupt_file(const std::filesystem::path& path, std::streamoff offset) {
  ASSERT_TRUE(std::fstream(path, std::ios::in | std::ios::out).seekp(offset) << "corrupt") << path;
}

std::map<std::string, std::size_t> hash_files(const std::filesystem::path& directory) {
  std::map<std::string, std::size_t> hashes;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.is_regular_file()) hashes[entry.path().filename()] = std::hash<std::string>()(read_file(entry.path()));
  }
  return hashes;
}

}  // namespace rankscan::test
