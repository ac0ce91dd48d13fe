#include "harness/subprocess.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>
#include <system_error>
#include <thread>

namespace rankscan::test {
namespace {

constexpr int kExecFailureStatus = 127;
constexpr int kSignalStatusBase = 128;

std::vector<char*> get_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) {
    pointers.push_back(text.data());
  }
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

TemporaryDirectory::TemporaryDirectory() {
  std::string path = std::filesystem::temp_directory_path() / "rankscan-test-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "mkdtemp " + path);
  }
  path_ = path;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

std::ostream& operator<<(std::ostream& stream, const ProcessResult& result) {
  return stream << "exit status " << result.exit_status << (result.has_timed_out ? " after the timeout" : "")
                << "\nstandard output:\n"
                << result.standard_output << "standard error:\n"
                << result.standard_error;
}

Subprocess::Subprocess(std::vector<std::string> arguments, std::vector<std::string> environment) {
  // Launchers keep their state there, and not in the user's home directory.
  static const TemporaryDirectory state_home;
  const auto is_state_home = [](const std::string& entry) { return entry.starts_with("XDG_STATE_HOME="); };
  if (std::ranges::none_of(environment, is_state_home)) {
    environment.push_back("XDG_STATE_HOME=" + state_home.get_path().string());
  }
  // Of duplicate names getenv takes the first and a shell the last, so an overridden entry is left out.
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view prefix(*entry, std::string_view(*entry).find('=') + 1);
    const auto has_same_name = [prefix](const std::string& other) { return other.starts_with(prefix); };
    if (std::ranges::none_of(environment, has_same_name)) environment.emplace_back(*entry);
  }
  const std::vector<char*> argument_pointers = get_pointers(arguments);
  const std::vector<char*> environment_pointers = get_pointers(environment);
  const std::filesystem::path output_path = output_directory_.get_path() / "stdout";
  const std::filesystem::path error_path = output_directory_.get_path() / "stderr";
  pid_ = fork();
  if (pid_ < 0) throw std::system_error(errno, std::generic_category(), "fork");
  // Both processes set the group, so that it exists whichever runs first.
  setpgid(pid_, pid_);
  if (pid_ != 0) return;
  // The child must not outlive a test that is killed.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  constexpr int kOutputFlags = O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC;
  dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  dup2(open(output_path.c_str(), kOutputFlags, 0600), STDOUT_FILENO);
  dup2(open(error_path.c_str(), kOutputFlags, 0600), STDERR_FILENO);
  execvpe(argument_pointers[0], argument_pointers.data(), environment_pointers.data());
  std::perror(argument_pointers[0]);
  _exit(kExecFailureStatus);
}

Subprocess::~Subprocess() {
  if (!is_reaped_) {
    kill(-pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
}

std::string Subprocess::read_standard_output() const { return read_file(output_directory_.get_path() / "stdout"); }

std::string Subprocess::read_standard_error() const { return read_file(output_directory_.get_path() / "stderr"); }

ProcessResult Subprocess::wait(std::chrono::milliseconds timeout) {
  int status = 0;
  const bool has_exited = wait_until([&] { return waitpid(pid_, &status, WNOHANG) == pid_; }, timeout);
  if (!has_exited) {
    kill(-pid_, SIGKILL);
    waitpid(pid_, &status, 0);
  }
  is_reaped_ = true;
  return {.exit_status = WIFEXITED(status) ? WEXITSTATUS(status) : kSignalStatusBase + WTERMSIG(status),
          .has_timed_out = !has_exited,
          .standard_output = read_standard_output(),
          .standard_error = read_standard_error()};
}

std::string get_program_path(std::string_view name) { return std::filesystem::path(RANKSCAN_BINARY_DIRECTORY) / name; }

std::vector<std::string> make_rankscan_command(std::string_view words,
                                               const std::vector<std::string>& extra_arguments) {
  std::vector<std::string> command{get_program_path("rankscan")};
  std::istringstream stream{std::string(words)};
  command.insert(command.end(), std::istream_iterator<std::string>(stream), std::istream_iterator<std::string>());
  command.insert(command.end(), extra_arguments.begin(), extra_arguments.end());
  return command;
}

std::vector<std::string> make_isolated_command(const std::string& setup, const std::vector<std::string>& command) {
  const std::string script = "PATH=$PATH:/usr/sbin:/sbin && ip link set lo up && " + setup + R"( && exec "$@")";
  std::vector<std::string> arguments{"unshare", "--map-root-user", "--mount", "--net", "--uts", "sh", "-c", script,
                                     "sh"};
  arguments.insert(arguments.end(), command.begin(), command.end());
  return arguments;
}

bool can_isolate(const std::string& setup) {
  return Subprocess(make_isolated_command(setup, {"true"})).wait().exit_status == 0;
}

ProcessResult run_rankscan(std::string_view words, const std::vector<std::string>& extra_arguments) {
  return Subprocess(make_rankscan_command(words, extra_arguments)).wait();
}

bool wait_until(const std::function<bool()>& condition, std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

std::string read_file(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path, std::ios::binary).rdbuf();
  return text.str();
}

}  // namespace rankscan::test
