#include "job/rank_start.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <mutex>
#include <sstream>

#include "system/process_info.hpp"
#include "system/system_error.hpp"

namespace rankscan::job {
namespace {

namespace fs = std::filesystem;

// Unlike $TMPDIR, it is the same for all programs of a script, and writable in a container with a read-only root.
constexpr const char* kClaimDirectory = "/dev/shm";

// A process that starts ranks or adopts their orphans, and a variable that all its descendants inherit.
struct LauncherProcess {
  const char* name_pattern;  // For fnmatch.
  const char* variable;
};

constexpr std::array<LauncherProcess, 12> kLauncherProcesses = {{{"rankscan", "RANKSCAN_AGENT"},
                                                                 {"rankscan-agent", "RANKSCAN_AGENT"},
                                                                 {"hydra_pmi_proxy", "PMI_RANK"},
                                                                 {"mpirun*", "PMIX_RANK"},
                                                                 {"mpiexec*", "PMIX_RANK"},
                                                                 {"orterun", "PMIX_RANK"},
                                                                 {"orted", "PMIX_RANK"},
                                                                 {"prterun", "PMIX_RANK"},
                                                                 {"prted", "PMIX_RANK"},
                                                                 {"slurmstepd*", "SLURM_JOB_ID"},
                                                                 {"torchrun", "RANK"},
                                                                 {"pt_elastic", "RANK"}}};

// The calling process first. The identifiers are those of /proc, which may belong to an outer PID namespace.
std::vector<pid_t> list_own_lineage() {
  std::error_code error;
  std::vector<pid_t> lineage;
  auto process = static_cast<pid_t>(std::strtol(fs::read_symlink("/proc/self", error).c_str(), nullptr, 10));
  for (; process > 0; process = read_parent_process(process)) lineage.push_back(process);
  return lineage;
}

Environment read_initial_environment(pid_t process) {
  std::map<std::string, std::string> values;
  std::istringstream entries(read_environment(process));
  for (std::string entry; std::getline(entries, entry, '\0');) {
    const std::size_t separator = entry.find('=');
    if (separator != std::string::npos && separator + 1 < entry.size())
      values.emplace(entry.substr(0, separator), entry.substr(separator + 1));
  }
  return [values = std::move(values)](const std::string& name) {
    return values.contains(name) ? std::optional(values.at(name)) : std::nullopt;
  };
}

// Each such rank would otherwise be a job of its own, and return its own input as the total.
void refuse_lost_environment() {
  const std::vector<pid_t> lineage = list_own_lineage();
  for (const pid_t process : lineage) {
    const std::string name = read_process_name(process);
    const Environment environment = read_initial_environment(process);
    const auto has_lost_variable = [&](const LauncherProcess& launcher) {
      return process != lineage.front() && ::fnmatch(launcher.name_pattern, name.c_str(), 0) == 0 &&
             !get_process_variable(launcher.variable);
    };
    if (!environment("RANKSCAN_AGENT") && !describes_several_ranks(environment) &&
        std::ranges::none_of(kLauncherProcesses, has_lost_variable)) {
      continue;
    }
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("this process belongs to a launcher's job, as process {} ({}) shows, but lacks the "
                            "launcher's environment variables; keep them, or set RANK=0 WORLD_SIZE=1 for a separate "
                            "job of one rank",
                            process, name));
  }
}

pid_t find_started_process(const std::vector<pid_t>& lineage, const std::vector<std::string>& placement_variables) {
  const auto outermost = std::find_if(lineage.rbegin(), lineage.rend(), [&](pid_t process) {
    const Environment environment = read_initial_environment(process);
    return std::ranges::all_of(
        placement_variables, [&](const std::string& name) { return environment(name) == get_process_variable(name); });
  });
  return outermost != lineage.rend() ? *outermost : lineage.front();
}

// It is common to the claims of one user in the PID namespace of `process`.
std::string make_claim_prefix(pid_t process) {
  struct stat name_space {};
  ::stat(fmt::format("/proc/{}/ns/pid", process).c_str(), &name_space);
  return fmt::format("rankscan-start-{}-{}-", ::geteuid(), name_space.st_ino);
}

std::string identify_process(pid_t process) { return fmt::format("{}-{}-", process, read_start_time(process)); }

void remove_claims_of_exited_processes(const std::string& prefix) {
  std::error_code error;
  for (fs::directory_iterator entry(kClaimDirectory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(prefix)) continue;
    const auto process = static_cast<pid_t>(std::strtol(&name[prefix.size()], nullptr, 10));
    if (!name.starts_with(prefix + identify_process(process))) ::unlink(entry->path().c_str());
  }
}

// The claims of this process. A forked child has made none.
class OwnClaims {
 public:
  OwnClaims() = default;
  OwnClaims(const OwnClaims&) = delete;
  OwnClaims& operator=(const OwnClaims&) = delete;
  ~OwnClaims() {
    for (const auto& [key, claim] : claims_) {
      if (claim.owner == ::getpid() && claim.ends_with_owner) ::unlink(claim.path.c_str());
    }
  }

  void add_claim(const ForeignJob& job);

 private:
  struct Claim {
    pid_t owner = 0;
    fs::path path;
    bool ends_with_owner = false;  // The owner is the started process.
  };

  std::mutex mutex_;
  std::map<std::string, Claim> claims_;  // By the job and the rank.
};

void OwnClaims::add_claim(const ForeignJob& job) {
  const std::lock_guard lock(mutex_);
  const std::string key = fmt::format("{} {} {}", job.launcher_job_id, job.options.rendezvous, job.rank);
  if (claims_.contains(key) && claims_.at(key).owner == ::getpid()) return;
  const std::vector<pid_t> lineage = list_own_lineage();
  if (lineage.empty()) throw Error(StatusCode::kUnavailable, "cannot find this process in /proc");
  const pid_t started_process = find_started_process(lineage, job.placement_variables);
  const std::string prefix = make_claim_prefix(started_process);
  if (job.is_first_local_rank) remove_claims_of_exited_processes(prefix);
  const Claim claim{::getpid(),
                    fmt::format("{}/{}{}{:016x}", kClaimDirectory, prefix, identify_process(started_process),
                                XXH3_64bits(key.data(), key.size())),
                    started_process == lineage.front()};
  if (::mknod(claim.path.c_str(), S_IFREG | S_IRUSR, 0) != 0) {
    const int error_number = errno;
    if (error_number == EEXIST) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("a second process has called connect() as rank {} since its launcher started process {}; "
                              "run each program as a job of its own",
                              job.rank, started_process));
    }
    if (!claim.ends_with_owner) {
      throw_system_error(StatusCode::kUnavailable, error_number,
                         fmt::format("a rank that runs under a wrapper needs a writable {}", kClaimDirectory));
    }
  }
  claims_[key] = claim;
}

}  // namespace

void claim_rank_start(const ForeignJob& job) {
  if (job.placement_variables.empty()) return refuse_lost_environment();
  static OwnClaims claims;
  if (job.options.rank_count > 1) claims.add_claim(job);
}

}  // namespace rankscan::job
