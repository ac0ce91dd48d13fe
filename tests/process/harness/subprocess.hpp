// Starts processes for a test, captures their output, and ends them when the test does.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <ostream>
#include <string>
#include <string_view>
#include <vector>

namespace rankscan::test {

// Bounds a hang. It is no assertion about speed, and a sanitizer makes the same job 3 to 12 times slower.
#ifdef RANKSCAN_HAS_SANITIZERS
inline constexpr std::chrono::seconds kProcessTimeout{180};
#else
inline constexpr std::chrono::seconds kProcessTimeout{60};
#endif

// A fresh directory that is removed with its contents.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

struct ProcessResult {
  int exit_status = 0;  // 128 + N after signal N.
  bool has_timed_out = false;
  std::string standard_output;
  std::string standard_error;
};

std::ostream& operator<<(std::ostream& stream, const ProcessResult& result);

// A child in its own process group. The destructor kills the group unless wait() has returned. The child is
// also killed when the thread that started it ends.
class Subprocess {
 public:
  // `environment` holds NAME=VALUE entries that are added to this process's.
  explicit Subprocess(std::vector<std::string> arguments, std::vector<std::string> environment = {});
  Subprocess(const Subprocess&) = delete;
  Subprocess& operator=(const Subprocess&) = delete;
  ~Subprocess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  // The output so far.
  [[nodiscard]] std::string read_standard_output() const;
  [[nodiscard]] std::string read_standard_error() const;
  // Kills the process group at the timeout. Call it once.
  ProcessResult wait(std::chrono::milliseconds timeout = kProcessTimeout);

 private:
  TemporaryDirectory output_directory_;
  pid_t pid_ = 0;
  bool is_reaped_ = false;
};

// The path of a program of this build, such as "rankscan".
std::string get_program_path(std::string_view name);

// Returns the path of rankscan, the space-separated `words`, then `extra_arguments` as they are.
std::vector<std::string> make_rankscan_command(std::string_view words,
                                               const std::vector<std::string>& extra_arguments = {});

// Returns a command that runs the shell command `setup`, then `command`, as root of new user, mount, network and host
// name namespaces. The only network interface is loopback.
std::vector<std::string> make_isolated_command(const std::string& setup, const std::vector<std::string>& command = {});

// False if the kernel or a container refuses the namespaces or `setup`.
bool can_isolate(const std::string& setup);

// Runs make_rankscan_command(words, extra_arguments) to its end.
ProcessResult run_rankscan(std::string_view words, const std::vector<std::string>& extra_arguments = {});

// Polls `condition`. Returns false if it is still false at the timeout.
bool wait_until(const std::function<bool()>& condition, std::chrono::milliseconds timeout = kProcessTimeout);

std::string read_file(const std::filesystem::path& path);

}  // namespace rankscan::test
