#include "harness/subprocess.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>
#include <system_error>
#include <thread>

namespace rankscan::test {
namespace {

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
  // getenv returns the first match, so the inherited entries go last.
  for (char** entry = environ; *entry != nullptr; ++entry) {
    environment.emplace_back(*entry);
  }
  const std::filesystem::path& directory = output_directory_.get_path();
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  constexpr int kOutputFlags = O_WRONLY | O_CREAT | O_APPEND;
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, (directory / "stdout").c_str(), kOutputFlags, 0600);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, (directory / "stderr").c_str(), kOutputFlags, 0600);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  const int error = posix_spawnp(&pid_, arguments.at(0).c_str(), &actions, &attributes, get_pointers(arguments).data(),
                                 get_pointers(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "posix_spawn " + arguments[0]);
  }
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
