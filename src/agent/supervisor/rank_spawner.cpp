#include "agent/supervisor/rank_spawner.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <sstream>

#include "system/process_info.hpp"
#include "system/shared_memory.hpp"
#include "system/system_error.hpp"

namespace rankscan::agent {
namespace {

constexpr int kCannotExecuteStatus = 126;
constexpr std::size_t kRanksPerHelper = 32;

void append_pointers(std::vector<std::string>& strings, std::vector<char*>& pointers) {
  for (std::string& text : strings) pointers.push_back(text.data());
}

bool is_executable_file(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::is_regular_file(path, error) && ::access(path.c_str(), X_OK) == 0;
}

}  // namespace

// The parent has another thread, so a child makes only async-signal-safe calls, on data that is prepared here.
struct RankSpawner::ChildSetup {
  std::vector<Redirection> redirections;
  std::vector<FileDescriptor> pipes;
  std::vector<std::string> rank_variables;
  std::vector<char*> environment;
};

RankSpawner::RankSpawner(RankCommand command, std::atomic<int>& open_pipe_count)
    : command_(std::move(command)),
      failure_message_(fmt::format("rankscan: cannot execute {}\n", command_.executable)),
      input_(command_.input) {
  append_pointers(command_.arguments, arguments_);
  arguments_.push_back(nullptr);
  if (command_.is_output_labelled) relay_.emplace(command_.on_output_error, open_pipe_count);
}

std::vector<pid_t> RankSpawner::spawn(std::span<const RankLaunch> launches) {
  std::vector<ChildSetup> setups(launches.size());
  for (std::size_t index = 0; index < launches.size(); ++index) prepare_child(launches[index], setups[index]);
  std::vector<pid_t> processes(launches.size());
  if (launches.size() > kRanksPerHelper) {
    fork_ranks_in_parallel(setups, processes);
  } else {
    fork_ranks(setups, 0, processes);
  }
  return processes;
}

void RankSpawner::prepare_child(const RankLaunch& launch, ChildSetup& setup) {
  setup.rank_variables = {fmt::format("RANKSCAN_RANK={}", launch.rank),
                          fmt::format("RANKSCAN_LOCAL_RANK={}", launch.local_rank),
                          fmt::format("RANKSCAN_LOCAL_SIZE={}", launch.local_rank_count),
                          fmt::format("RANKSCAN_RESTART_COUNT={}", launch.restart_count)};
  append_pointers(setup.rank_variables, setup.environment);
  append_pointers(command_.environment, setup.environment);
  setup.environment.push_back(nullptr);
  setup.redirections = input_.prepare_start(launch.rank, launch.restart_count > 0);
  if (!relay_) return;
  for (const int output : {STDOUT_FILENO, STDERR_FILENO}) {
    setup.redirections.push_back({setup.pipes.emplace_back(relay_->create_pipe(launch.rank, output)).get(), output});
  }
}

void RankSpawner::execute_rank(const ChildSetup& setup) const {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_) ::_exit(EXIT_FAILURE);
  for (const Redirection& redirection : setup.redirections) ::dup2(redirection.source, redirection.target);
  ::setrlimit(RLIMIT_NOFILE, &command_.descriptor_limit);
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  ::execve(command_.executable.c_str(), arguments_.data(), setup.environment.data());
  [[maybe_unused]] const ssize_t written_bytes =
      ::write(STDERR_FILENO, failure_message_.data(), failure_message_.size());
  ::_exit(kCannotExecuteStatus);
}

void RankSpawner::fork_ranks(std::span<const ChildSetup> setups, int clone_flags, std::span<pid_t> processes) const {
  for (std::size_t index = 0; index < setups.size(); ++index) {
    const auto process = static_cast<pid_t>(::syscall(SYS_clone, clone_flags | SIGCHLD, nullptr, nullptr, nullptr, 0));
    if (process == 0) execute_rank(setups[index]);
    processes[index] = process < 0 ? -errno : process;
  }
}

// A fork copies the page tables and the descriptor table, which has three entries for each running rank. Short-lived
// helpers do that concurrently, with small descriptor tables; CLONE_PARENT makes the ranks this process's children.
void RankSpawner::fork_ranks_in_parallel(std::span<const ChildSetup> setups, std::span<pid_t> processes) const {
  const FileDescriptor memory = create_shared_memory(processes.size_bytes());
  std::vector<pid_t> helpers;
  for (std::size_t first = 0; first < setups.size(); first += kRanksPerHelper) {
    const auto share = setups.subspan(first, std::min(kRanksPerHelper, setups.size() - first));
    const std::span<pid_t> results = processes.subspan(first, share.size());
    const auto offset = static_cast<off_t>(first * sizeof(pid_t));
    std::set<int> kept_descriptors = {memory.get()};
    for (const auto& entry : command_.input.descriptors) kept_descriptors.insert(entry.first);
    for (const ChildSetup& setup : share) {
      for (const Redirection& redirection : setup.redirections) kept_descriptors.insert(redirection.source);
    }
    const pid_t helper = ::fork();
    if (helper == 0) {
      close_other_descriptors(kept_descriptors);
      fork_ranks(share, CLONE_PARENT, results);
      ::_exit(::pwrite(memory.get(), results.data(), results.size_bytes(), offset) < 0 ? EXIT_FAILURE : EXIT_SUCCESS);
    }
    if (helper > 0) helpers.push_back(helper);
  }
  for (const pid_t helper : helpers) ::waitpid(helper, nullptr, 0);
  [[maybe_unused]] const ssize_t read_bytes = ::pread(memory.get(), processes.data(), processes.size_bytes(), 0);
  std::ranges::replace(processes, 0, -EAGAIN);  // The helper could not be started, or was killed.
}

std::optional<std::string> find_executable(const std::string& program) {
  if (program.find('/') != std::string::npos)
    return is_executable_file(program) ? std::optional(program) : std::nullopt;
  const char* const search_path = ::secure_getenv("PATH");
  std::istringstream directories(search_path != nullptr ? search_path : "/usr/bin:/bin");
  for (std::string directory; std::getline(directories, directory, ':');) {
    const std::filesystem::path path = std::filesystem::path(directory) / program;
    if (is_executable_file(path)) return path.string();
  }
  return std::nullopt;
}

}  // namespace rankscan::agent
