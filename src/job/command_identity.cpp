#include "job/command_identity.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iomanip>
#include <span>
#include <sstream>

#include "job/environment.hpp"

namespace rankscan::job {
namespace {

constexpr std::size_t kMaxCommandLineBytes = 16384;

std::vector<std::string> omit_resume_option(std::vector<std::string> command) {
  std::erase(command, "--resume");
  return command;
}

// A wrapper or the kernel may replace the name or the relative path of an executable by its absolute path.
bool is_same_executable(const std::filesystem::path& first, const std::filesystem::path& second) {
  if (!first.has_parent_path() || !second.has_parent_path()) return first.filename() == second.filename();
  std::error_code error;
  return first == second || std::filesystem::equivalent(first, second, error);
}

bool ends_with_command(std::span<const std::string> arguments, std::span<const std::string> command) {
  if (command.empty() || command.size() > arguments.size()) return false;
  const auto suffix = arguments.last(command.size());
  return is_same_executable(suffix.front(), command.front()) &&
         std::ranges::equal(suffix.subspan(1), command.subspan(1));
}

std::string format_command(const std::string& executable, const std::vector<std::string>& command) {
  std::ostringstream text;
  text << executable;
  for (const std::string& argument : omit_resume_option({command.begin() + 1, command.end()})) {
    if (argument.empty() || argument.find_first_of(" \"") != std::string::npos) {
      text << ' ' << std::quoted(argument);
    } else {
      text << ' ' << argument;
    }
  }
  return protocol::abbreviate_value(text.str());
}

// Beyond kMaxCommandLineBytes, the last entry is a hash of the remaining arguments.
std::vector<std::string> read_own_command_line() {
  std::ifstream file("/proc/self/cmdline");
  std::vector<std::string> arguments;
  std::size_t byte_count = 0;
  std::uint64_t excess_hash = 0;
  for (std::string argument; std::getline(file, argument, '\0');) {
    byte_count += argument.size() + 1;
    if (byte_count <= kMaxCommandLineBytes) {
      arguments.push_back(std::move(argument));
    } else if (argument != "--resume") {
      excess_hash = XXH3_64bits_withSeed(argument.data(), argument.size(), excess_hash);
    }
  }
  if (excess_hash != 0) arguments.push_back(fmt::format("{:016x}", excess_hash));
  return arguments;
}

}  // namespace

protocol::JobIdentity make_command_identity(const std::string& job_name, const std::vector<std::string>& command) {
  if (!job_name.empty()) return {.parameters = {{"--job-name", protocol::abbreviate_value(job_name)}}};
  const std::string text = format_command(std::filesystem::path(command.at(0)).filename(), command);
  return {.parameters = {{"the command (pass --job-name if it may differ)", text}}};
}

void describe_own_program(Hello& hello) {
  hello.program_name = get_process_variable("RANKSCAN_PROGRAM").value_or("");
  if (!hello.program_name.empty()) return;
  std::error_code error;
  hello.executable = std::filesystem::read_symlink("/proc/self/exe", error);
  hello.command_line = read_own_command_line();
}

std::string name_program(const Hello& hello, const std::vector<std::string>& launch_command) {
  if (!hello.program_name.empty()) return protocol::abbreviate_value(hello.program_name);
  std::vector<std::string> arguments = omit_resume_option(hello.command_line);
  const std::vector<std::string> launched = omit_resume_option(launch_command);
  if (arguments.empty() || ends_with_command(arguments, launched) || ends_with_command(launched, arguments)) return {};
  return format_command(hello.executable, arguments);
}

}  // namespace rankscan::job
