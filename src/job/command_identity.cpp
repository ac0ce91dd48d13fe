#include "job/command_identity.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <sstream>

namespace rankscan::job {
namespace {

constexpr std::size_t kMaxPathCount = 16;  // The last entry also has all further paths.

}  // namespace

protocol::JobIdentity make_command_identity(const std::string& job_name, const std::vector<std::string>& arguments) {
  if (!job_name.empty()) return {.parameters = {{"--job-name", protocol::abbreviate_value(job_name)}}};
  protocol::JobIdentity identity;
  std::vector<std::string> words;
  std::vector<std::size_t> path_positions;  // From 1, and without --resume.
  std::size_t word_count = 0;
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    std::istringstream argument(arguments[index]);
    for (std::string word; argument >> word;) {
      if (word == "--resume") continue;
      ++word_count;
      if (const std::size_t slash = word.find('/'); slash != std::string::npos) {
        const std::size_t start = word.find('=') < slash ? word.find('=') + 1 : 0;
        if (identity.paths.size() < kMaxPathCount) {
          identity.paths.push_back(word.substr(start));
        } else {
          identity.paths.back().append(" ").append(word, start);
        }
        path_positions.push_back(word_count);
        word.resize(start);
      }
      if (!word.empty()) words.push_back(std::move(word));
    }
  }
  for (std::string& path : identity.paths) path = protocol::abbreviate_value(path);
  identity.parameters = {{"the program", std::filesystem::path(arguments.at(0)).filename()},
                         {"the argument list (without paths; see --job-name)",
                          protocol::abbreviate_value(fmt::format("{}", fmt::join(words, " ")))},
                         {"the list of the arguments that are paths (see --job-name)",
                          protocol::abbreviate_value(fmt::format("{}", fmt::join(path_positions, ", ")))}};
  return identity;
}

}  // namespace rankscan::job
