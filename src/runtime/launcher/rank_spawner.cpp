#include "runtime/launcher/rank_spawner.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <sstream>

#include "runtime/agent/unix_socket.hpp"

namespace rankscan::runtime {
namespace {

constexpr int kCannotExecuteStatus = 126;
constexpr int kSignalStatusOffset = 128;

void append_pointers(std::vector<std::string>& strings, std::vector<char*>& pointers) {
  for (std::string& text : strings) pointers.push_back(text.data());
}

struct ChildSetup {
  pid_t parent = 0;
  std::array<int, 3> standard_descriptors = {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO};
  std::vector<char*> arguments;
  std::vector<char*> environment;
  std::string failure_message;
};

// The parent has another thread, so this makes only async-signal-safe calls.
[[noreturn]] void execute_rank(const RankCommand& command, const ChildSetup& setup) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != setup.parent) ::_exit(EXIT_FAILURE);
  for (int target = 0; target < std::ssize(setup.standard_descriptors); ++target) {
    ::dup2(setup.standard_descriptors[target], target);
  }
  ::setrlimit(RLIMIT_NOFILE, &command.descriptor_limit);
  // The ranks are a background process group, which must still be able to write to the terminal.
  std::signal(SIGTTOU, SIG_IGN);
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  ::execve(command.executable.c_str(), setup.arguments.data(), setup.environment.data());
  [[maybe_unused]] const ssize_t written_bytes =
      ::write(STDERR_FILENO, setup.failure_message.data(), setup.failure_message.size());
  ::_exit(kCannotExecuteStatus);
}

bool is_executable_file(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::is_regular_file(path, error) && ::access(path.c_str(), X_OK) == 0;
}

}  // namespace

RankSpawner::RankSpawner(RankCommand command)
    : command_(std::move(command)),
      null_input_(check_system_call(::open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null")) {
  if (command_.is_output_labelled) relay_.emplace();
}

pid_t RankSpawner::spawn(int rank, int local_rank, int restart_count) {
  std::vector<std::string> rank_variables = {fmt::format("RANKSCAN_RANK={}", rank),
                                             fmt::format("RANKSCAN_LOCAL_RANK={}", local_rank),
                                             fmt::format("RANKSCAN_RESTART_COUNT={}", restart_count)};
  ChildSetup setup{.parent = ::getpid(),
                   .failure_message = fmt::format("rankscan: cannot execute {}\n", command_.executable)};
  append_pointers(command_.arguments, setup.arguments);
  setup.arguments.push_back(nullptr);
  append_pointers(rank_variables, setup.environment);
  append_pointers(command_.environment, setup.environment);
  setup.environment.push_back(nullptr);

  // Reading a terminal would stop a background process group.
  if (rank != 0 || ::isatty(STDIN_FILENO) != 0) setup.standard_descriptors[STDIN_FILENO] = null_input_.get();
  std::vector<transport::FileDescriptor> pipes;
  for (const int output : {STDOUT_FILENO, STDERR_FILENO}) {
    if (relay_) setup.standard_descriptors[output] = pipes.emplace_back(relay_->create_pipe(rank, output)).get();
  }
  const pid_t process = check_system_call(::fork(), fmt::format("start rank {}", rank));
  if (process == 0) execute_rank(command_, setup);
  return process;
}

std::optional<std::string> find_executable(const std::string& program) {
  if (program.find('/') != std::string::npos) return is_executable_file(program) ? std::optional(program) : std::nullopt;
  const char* const search_path = ::secure_getenv("PATH");
  std::istringstream directories(search_path != nullptr ? search_path : "/usr/bin:/bin");
  for (std::string directory; std::getline(directories, directory, ':');) {
    const std::filesystem::path path = std::filesystem::path(directory) / program;
    if (is_executable_file(path)) return path;
  }
  return std::nullopt;
}

ProcessExit decode_wait_status(int wait_status) {
  if (WIFEXITED(wait_status)) {
    return {WEXITSTATUS(wait_status), false, fmt::format("exited with status {}", WEXITSTATUS(wait_status))};
  }
  const int signal = WTERMSIG(wait_status);
  const char* const name = ::sigabbrev_np(signal);
  return {kSignalStatusOffset + signal, true,
          fmt::format("was killed by signal {} (SIG{})", signal, name != nullptr ? name : "RT")};
}

}  // namespace rankscan::runtime
