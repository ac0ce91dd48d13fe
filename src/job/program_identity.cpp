#include "job/program_identity.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <iomanip>
#include <span>
#include <sstream>

#include "protocol/membership/job_identity.hpp"

namespace rankscan::job {
namespace {

constexpr std::size_t kMaxCommandLineBytes = 16384;

// A wrapper or the kernel may replace the name of an executable by its path.
std::string get_file_name(const std::string& path) { return std::filesystem::path(path).filename(); }

std::vector<std::string> omit_resume_option(std::vector<std::string> command) {
  std::erase(command, "--resume");
  return command;
}

bool ends_with_command(std::span<const std::string> arguments, std::span<const std::string> command) {
  if (command.empty() || command.size() > arguments.size()) return false;
  const auto suffix = arguments.last(command.size());
  return get_file_name(suffix.front()) == get_file_name(command.front()) &&
         std::ranges::equal(suffix.subspan(1), command.subspan(1));
}

}  // namespace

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

std::string name_program(const Hello& hello, const std::vector<std::string>& launch_command) {
  if (!hello.program_name.empty()) return protocol::abbreviate_value(hello.program_name);
  std::vector<std::string> arguments = omit_resume_option(hello.command_line);
  const std::vector<std::string> launched = omit_resume_option(launch_command);
  if (arguments.empty() || ends_with_command(arguments, launched) || ends_with_command(launched, arguments)) return {};
  arguments.front() = get_file_name(arguments.front());
  std::ostringstream text;
  for (const std::string& argument : arguments) {
    if (&argument != &arguments.front()) text << ' ';
    if (argument.empty() || argument.find_first_of(" \"") != std::string::npos) {
      text << std::quoted(argument);
    } else {
      text << argument;
    }
  }
  return protocol::abbreviate_value(text.str());
}

}  // namespace rankscan::job
