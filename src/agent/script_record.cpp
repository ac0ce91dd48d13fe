#include "agent/script_record.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <filesystem>

#include "job/environment.hpp"
#include "system/file_descriptor.hpp"
#include "system/process_info.hpp"

namespace rankscan::agent {

bool can_launcher_restart_one_script() {
  return job::get_process_variable("WORLD_SIZE") && !job::get_process_variable("TORCHELASTIC_RUN_ID");
}

protocol::ScriptPosition record_script_position(const job::LaunchOptions& job, int job_rank, pid_t process,
                                                std::uint64_t command_hash) {
  const pid_t parent = read_parent_process(process);
  const std::string script = read_command_line(parent);
  // An interactive shell starts unrelated jobs, each in its own process group.
  const bool is_parent_script = !script.empty() && ::getpgid(parent) == ::getpgid(process);
  std::error_code error;
  const std::filesystem::path path =
      std::filesystem::temp_directory_path(error) /
      fmt::format("rankscan-{}-{:016x}-{}.script", ::geteuid(),
                  XXH3_64bits_withSeed(job.rendezvous.data(), job.rendezvous.size(), job.rank_count), job_rank);
  if (error) return {};
  const FileDescriptor file(
      ::open(path.c_str(), O_RDWR | (is_parent_script ? O_CREAT : 0) | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  // Other users can create entries in that directory.
  struct stat status {};
  if (!file.is_open() || ::fstat(file.get(), &status) != 0 || status.st_uid != ::geteuid() || status.st_nlink != 1)
    return {};

  struct Record {
    std::uint64_t script_id = 0;
    std::uint64_t start_hash = 0;
    std::uint64_t command_hash = 0;
  };
  const auto read_script_id = [](pid_t script) {
    const std::uint64_t start_time = read_start_time(script);
    return XXH3_64bits_withSeed(&start_time, sizeof start_time, script);
  };
  if (Record stored; ::pread(file.get(), &stored, sizeof stored, 0) == sizeof stored &&
                     (stored.script_id == read_script_id(parent) || stored.script_id == read_script_id(process))) {
    return {.start_hash = stored.start_hash, .has_other_command = command_hash != stored.command_hash};
  }
  if (!is_parent_script) return {};
  const Record record{read_script_id(parent), XXH3_64bits_withSeed(script.data(), script.size(), command_hash),
                      command_hash};
  if (::pwrite(file.get(), &record, sizeof record, 0) != sizeof record) return {};
  return {.start_hash = record.start_hash, .is_first_connection = true};
}

}  // namespace rankscan::agent
