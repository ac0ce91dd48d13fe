#include "agent/rank_process.hpp"

#include <unistd.h>
#include <xxhash.h>

#include <sstream>
#include <utility>

namespace rankscan::agent {
namespace {

std::uint64_t hash_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

// As in the identity of a job, --resume does not count.
std::uint64_t hash_retry_command(const std::string& command) {
  std::istringstream arguments(command);
  std::uint64_t hash = 0;
  for (std::string argument; std::getline(arguments, argument, '\0');) {
    if (argument != "--resume") hash = XXH3_64bits_withSeed(argument.data(), argument.size(), hash);
  }
  return hash;
}

// A shell changes the omitted variables by itself, and may change the order of the others.
std::uint64_t hash_environment(pid_t process) {
  std::istringstream entries(read_environment(process));
  std::uint64_t hash = 0;
  for (std::string entry; std::getline(entries, entry, '\0');) {
    const std::string name = entry.substr(0, entry.find('='));
    if (!name.empty() && name != "_" && name != "SHLVL" && name != "OLDPWD") hash += hash_text(entry);
  }
  return hash;
}

protocol::ExitKind classify_exit(const std::optional<ProcessExit>& exit) {
  if (!exit) return protocol::ExitKind::kUnknown;
  if (exit->is_signal) return protocol::ExitKind::kSignal;
  return exit->exit_status == 0 ? protocol::ExitKind::kSuccess : protocol::ExitKind::kFailure;
}

}  // namespace

std::optional<protocol::RankProcess> describe_rank_process(pid_t process, const job::Hello& hello,
                                                           const std::optional<ProcessExit>& previous_exit) {
  const std::uint64_t input_hash = hash_text(read_input_paths(process, hello.initial_input_path));
  const std::uint64_t environment_hash = hash_environment(process);
  const std::string command = read_command_line(process);  // Read last: if it is not empty, the others are valid.
  if (command.empty()) return std::nullopt;
  return protocol::RankProcess{process,
                               {hash_text(command), input_hash, environment_hash},
                               classify_exit(previous_exit),
                               {},
                               hash_retry_command(command)};
}

// The process that was started as the rank has no successor. The launcher does not require these descriptors, so they
// must leave room for all that it does.
bool should_record_exit(pid_t process, std::size_t local_rank_count) {
  constexpr std::size_t kFixedDescriptorCount = 64;
  constexpr std::size_t kDescriptorCountPerRank = 8;
  return read_parent_process(process) != ::getpid() &&
         std::cmp_greater_equal(::sysconf(_SC_OPEN_MAX),
                                kFixedDescriptorCount + kDescriptorCountPerRank * local_rank_count);
}

}  // namespace rankscan::agent
