#include "job/foreign_job.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <filesystem>
#include <fstream>
#include <regex>
#include <span>
#include <sstream>

#include "system/process_info.hpp"
#include "system/random_id.hpp"
#include "system/unix_socket.hpp"

namespace rankscan::job {
namespace {

struct LauncherVariables {
  const char* rank;
  const char* size;
  const char* local_rank;
  const char* local_size;  // Null for Slurm, which has a list.
  std::array<const char*, 4> identity;
  std::array<const char*, 2> job_identifiers;  // Equal on all hosts of a job.
};

// Innermost first: torchrun and mpirun can run inside a Slurm step, whose variables their ranks inherit.
constexpr std::array<LauncherVariables, 4> kLaunchers = {{
    {"RANK",
     "WORLD_SIZE",
     "LOCAL_RANK",
     "LOCAL_WORLD_SIZE",
     {"MASTER_ADDR", "MASTER_PORT", "TORCHELASTIC_RESTART_COUNT", "GROUP_RANK"},
     {"TORCHELASTIC_RUN_ID"}},
    {"OMPI_COMM_WORLD_RANK",
     "OMPI_COMM_WORLD_SIZE",
     "OMPI_COMM_WORLD_LOCAL_RANK",
     "OMPI_COMM_WORLD_LOCAL_SIZE",
     {"PMIX_NAMESPACE", "PMIX_SERVER_URI2", "PMIX_SERVER_URI4"},
     {"PMIX_NAMESPACE"}},
    {"PMI_RANK", "PMI_SIZE", "MPI_LOCALRANKID", "MPI_LOCALNRANKS", {"PMI_PORT"}},
    {"SLURM_PROCID",
     "SLURM_STEP_NUM_TASKS",
     "SLURM_LOCALID",
     nullptr,
     {"SLURM_JOB_ID", "SLURM_STEP_ID", "SLURM_NODEID"},
     {"SLURM_JOB_ID", "SLURM_STEP_ID"}},
}};

constexpr const LauncherVariables* kTorchrun = kLaunchers.data();
constexpr const LauncherVariables* kHydra = &kLaunchers[2];
constexpr const LauncherVariables* kSlurm = &kLaunchers[3];

constexpr int kSlurmFirstPort = 10000;
constexpr int kSlurmPortCount = 2000;

// The list has the form "4(x2),3": two nodes with 4 tasks, then one with 3. In a heterogeneous job its order differs
// from that of SLURM_NODEID, so the node's own list of ranks takes precedence.
int get_slurm_local_size(const Environment& environment) {
  if (const std::optional<std::string> ranks = environment("SLURM_GTIDS"))
    return static_cast<int>(std::ranges::count(*ranks, ',')) + 1;
  const std::string list = environment("SLURM_STEP_TASKS_PER_NODE").value_or("");
  int node = get_count_variable(environment, "SLURM_NODEID").value_or(0);
  const std::regex group(R"((\d{1,9})(?:\(x(\d{1,9})\))?)");
  for (std::sregex_iterator match(list.begin(), list.end(), group); match != std::sregex_iterator(); ++match) {
    node -= (*match)[2].matched ? std::stoi((*match)[2]) : 1;
    if (node < 0) return std::stoi((*match)[1]);
  }
  throw_invalid_variable("SLURM_STEP_TASKS_PER_NODE", list, "a task count for SLURM_NODEID");
}

// The proxies of a job all get the address of its mpiexec as an argument.
std::optional<std::string> read_control_port(pid_t process) {
  std::istringstream arguments(read_command_line(process));
  for (std::string argument; std::getline(arguments, argument, '\0');) {
    if (argument == "--control-port" && std::getline(arguments, argument, '\0')) return argument;
  }
  return std::nullopt;
}

// Hydra has no variable that names the job; its ranks on a host share the proxy at the other end of PMI_FD. If a
// wrapper has closed that descriptor, whose number may then belong to another socket, the proxy is still an ancestor.
std::optional<pid_t> find_hydra_proxy(const Environment& environment) {
  const std::optional<pid_t> peer = get_trusted_peer(get_count_variable(environment, "PMI_FD").value_or(-1));
  if (peer && read_control_port(*peer)) return peer;
  std::optional<pid_t> nearest_proxy;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    pid_t process = 0;
    std::string name;
    std::ifstream(entry.path() / "stat") >> process >> name;
    if (name.ends_with("pmi_proxy)") && is_descendant(::getpid(), process) &&
        is_descendant(process, nearest_proxy.value_or(process)))
      nearest_proxy = process;
  }
  return nearest_proxy ? nearest_proxy : peer;
}

std::optional<std::string> read_hydra_control_port(const Environment& environment) {
  return read_control_port(find_hydra_proxy(environment).value_or(::getppid()));
}

std::string identify_hydra_proxy(const Environment& environment) {
  const pid_t proxy = find_hydra_proxy(environment).value_or(0);
  if (proxy == 0) {
    if (const std::optional<std::string> rendezvous = environment("RANKSCAN_RENDEZVOUS")) return *rendezvous;
    throw Error(StatusCode::kInvalidArgument,
                "mpiexec is outside this rank's PID namespace or is no longer its ancestor, so its jobs "
                "cannot be told apart: set RANKSCAN_RENDEZVOUS to a HOST:PORT that no other job uses");
  }
  std::error_code error;  // A kernel without PID namespaces has no such link.
  return fmt::format("{} {}", proxy, std::filesystem::read_symlink("/proc/self/ns/pid", error).string());
}

std::string get_job_identity(const Environment& environment, const LauncherVariables& launcher) {
  std::string identity;
  for (const char* const name : launcher.identity) {
    if (name != nullptr) identity += environment(name).value_or("") + '\n';
  }
  return &launcher == kHydra ? identity + identify_hydra_proxy(environment) : identity;
}

// torchrun's store listens on the TCP port of the same number. A Slurm node list has the form "a[01-04,07],b". It is
// sorted, so in a heterogeneous job its first node need not have rank 0.
void set_default_rendezvous(const Environment& environment, ForeignJob& job) {
  const std::optional<std::string> host = environment("MASTER_ADDR");
  const std::optional<std::string> port = environment("MASTER_PORT");
  if (host && port) {
    const bool needs_brackets = host->find(':') != std::string::npos && !host->starts_with('[');
    job.options.rendezvous = fmt::format("{}:{}", needs_brackets ? "[" + *host + "]" : *host, *port);
    return;
  }
  const std::optional<std::string> nodes = environment("SLURM_STEP_NODELIST");
  if (!nodes || environment("OMPI_COMM_WORLD_RANK") || environment("MPI_LOCALRANKID")) return;
  const std::string first_nodes = std::regex_replace(*nodes, std::regex(R"(\[(\d+)[^\]]*\])"), "$1");
  const std::string first_node = first_nodes.substr(0, first_nodes.find(','));
  const std::int64_t job_id = get_count_variable(environment, "SLURM_JOB_ID").value_or(0);
  const std::int64_t step_id = get_count_variable(environment, "SLURM_STEP_ID").value_or(0);
  job.options.rendezvous =
      fmt::format("{}:{}", first_node, kSlurmFirstPort + (job_id * 101 + step_id * 37) % kSlurmPortCount);
  if (const std::optional<std::string> own_node = environment("SLURMD_NODENAME"))
    job.is_rendezvous_host = own_node == first_node;
}

// Kubeflow runs one rank in each pod, and sets no local variables.
bool is_one_rank_per_host(const Environment& environment, const LauncherVariables& launcher) {
  const std::string master = environment("MASTER_ADDR").value_or("localhost");
  const bool is_loopback = master == "localhost" || master == "::1" || master.starts_with("127.");
  return &launcher == kTorchrun && !environment(launcher.local_size) &&
         (!is_loopback || (environment("MASTER_PORT") && environment("RANKSCAN_KEY_FILE")));
}

bool is_present(const Environment& environment, const LauncherVariables& launcher) {
  // srun --mpi=pmi2 sets PMI_RANK too, without Hydra's other variables.
  const bool is_slurm_pmi = &launcher == kHydra && !environment(launcher.local_size);
  return environment(launcher.rank) && environment(launcher.size) && !is_slurm_pmi;
}

// RANK and WORLD_SIZE are also exported by shells and container images, so only torchrun's own variable proves nesting.
bool is_nested(const Environment& environment, const LauncherVariables& inner, const LauncherVariables& outer) {
  return &inner == kTorchrun ? environment("TORCHELASTIC_RUN_ID").has_value() : &outer == kSlurm;
}

// Launchers that are not nested must agree, except that a job of one rank yields to a larger one.
const LauncherVariables* select_launcher(const Environment& environment) {
  const auto get_count = [&](const char* name) { return get_count_variable(environment, name).value_or(0); };
  const auto describe_variables = [&](const LauncherVariables& launcher) {
    return fmt::format("{}={} {}={}", launcher.rank, get_count(launcher.rank), launcher.size, get_count(launcher.size));
  };
  const LauncherVariables* selected = nullptr;
  for (const LauncherVariables& launcher : kLaunchers) {
    if (!is_present(environment, launcher)) continue;
    if (selected != nullptr && (is_nested(environment, *selected, launcher) || get_count(launcher.size) == 1)) continue;
    if (selected == nullptr || get_count(selected->size) == 1) {
      selected = &launcher;
      continue;
    }
    if (get_count(selected->rank) != get_count(launcher.rank) ||
        get_count(selected->size) != get_count(launcher.size)) {
      throw Error(StatusCode::kInvalidArgument,
                  fmt::format("the launcher variables {} contradict {}; unset those that do not describe this job",
                              describe_variables(*selected), describe_variables(launcher)));
    }
    if (!environment(selected->local_size)) selected = &launcher;
  }
  return selected;
}

// Each such process would otherwise be a job of one rank, or take the place of its Slurm task.
void refuse_unsupported_launcher(const Environment& environment, const LauncherVariables* selected) {
  const char* variable = nullptr;
  if (selected == nullptr && get_count_variable(environment, "PMI_SIZE").value_or(1) > 1) variable = "PMI_SIZE";
  if (selected == nullptr && get_count_variable(environment, "PMIX_RANK").value_or(0) > 0) variable = "PMIX_RANK";
  if ((selected == nullptr || selected == kSlurm) && environment("PMI_ID") && environment(kHydra->local_size))
    variable = "PMI_ID";
  if (variable == nullptr) return;
  throw Error(
      StatusCode::kInvalidArgument,
      fmt::format("{} is set by a launcher that does not describe this rank's placement, such as mpiexec -pmi-port; "
                  "use a supported launcher, or ConnectOptions::bootstrap",
                  variable));
}

void read_placement(const Environment& environment, const LauncherVariables& launcher, ForeignJob& job) {
  job.rank = get_count_variable(environment, launcher.rank).value_or(0);
  job.options.rank_count = get_count_variable(environment, launcher.size).value_or(1);
  job.local_rank_count = launcher.local_size == nullptr
                             ? get_slurm_local_size(environment)
                             : get_count_variable(environment, launcher.local_size).value_or(job.options.rank_count);
  job.is_first_local_rank = get_count_variable(environment, launcher.local_rank).value_or(job.rank) == 0;
  if (job.rank >= job.options.rank_count) {
    throw_invalid_variable(launcher.rank, std::to_string(job.rank), fmt::format("a value below {}", launcher.size));
  }
  if (job.local_rank_count < 1 || job.local_rank_count > job.options.rank_count) {
    throw Error(StatusCode::kInvalidArgument, fmt::format("the launcher reports {} local ranks in a job of {}",
                                                          job.local_rank_count, job.options.rank_count));
  }
  if (is_one_rank_per_host(environment, launcher)) {
    job.local_rank_count = 1;
    job.is_first_local_rank = true;
  }
}

// A wrapper may have copied another launcher's placement into the variables of `selected`. That launcher names the job.
void read_identities(const Environment& environment, const LauncherVariables& selected, ForeignJob& job) {
  const bool may_share_host = job.options.rank_count > 1 && !is_one_rank_per_host(environment, selected);
  const LauncherVariables* inner = nullptr;
  for (const LauncherVariables& launcher : std::span(&selected, kLaunchers.data() + kLaunchers.size())) {
    if (inner != nullptr && (!is_present(environment, launcher) || is_nested(environment, *inner, launcher) ||
                             get_count_variable(environment, launcher.size) != job.options.rank_count)) {
      continue;
    }
    inner = &launcher;
    job.placement_variables = {launcher.rank, launcher.size, launcher.local_rank};
    // If the proxy is hidden, the wrapper's MASTER_PORT names the job.
    if (&launcher == kHydra && &selected != kHydra && (&selected != kTorchrun || environment("MASTER_PORT")) &&
        find_hydra_proxy(environment).value_or(0) == 0)
      continue;
    std::vector<protocol::JobParameter>& parameters = job.options.identity.parameters;
    for (const char* const name : launcher.job_identifiers) {
      if (const std::optional<std::string> value = name != nullptr ? environment(name) : std::nullopt) {
        parameters.push_back({name, *value});
      }
    }
    if (const auto port = &launcher == kHydra ? read_hydra_control_port(environment) : std::nullopt)
      parameters.push_back({"the control port of mpiexec", *port});
    if (may_share_host) job.launcher_job_id += get_job_identity(environment, launcher);
  }
  if (may_share_host) job.identity = job.launcher_job_id;
}

}  // namespace

bool describes_several_ranks(const Environment& environment) {
  return std::ranges::any_of(kLaunchers, [&](const LauncherVariables& launcher) {
    return environment(launcher.rank) && environment(launcher.size).value_or("1") != "1";
  });
}

std::string shift_rendezvous(const std::string& rendezvous, std::uint64_t index) {
  if (index == 0) return rendezvous;
  return select_rendezvous_slot(rendezvous, kShiftedRendezvousCount + (index - 1) % kShiftedRendezvousCount);
}

std::string select_rendezvous_slot(const std::string& rendezvous, std::uint64_t slot) {
  if (slot == 0) return rendezvous;
  // An agent's endpoints take the first free ports above its own.
  const std::uint64_t offset = slot * kRendezvousPortInterval;
  std::vector<std::string> names = split_rendezvous(rendezvous);
  for (std::string& name : names) {
    std::smatch match;
    if (!std::regex_match(name, match, std::regex(R"((.*):(\d{1,5}))"))) continue;
    const std::uint64_t port = std::stoul(match[2]) + offset;
    if (port + kRendezvousPortInterval <= UINT16_MAX) name = fmt::format("{}:{}", match[1].str(), port);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

ForeignJob detect_foreign_job(const Environment& environment) {
  ForeignJob job{.options = read_launch_options(environment), .identity = std::to_string(generate_random_id())};
  const LauncherVariables* const launcher = select_launcher(environment);
  refuse_unsupported_launcher(environment, launcher);
  if (launcher != nullptr) {
    read_placement(environment, *launcher, job);
    read_identities(environment, *launcher, job);
  }
  if (!job.spans_machines()) return job;

  if (job.options.rendezvous.empty()) set_default_rendezvous(environment, job);
  if (job.options.rendezvous.empty()) {
    throw Error(StatusCode::kInvalidArgument,
                "the job has several hosts: set RANKSCAN_RENDEZVOUS to HOST:PORT, where "
                "HOST is the host of rank 0 and PORT is a free UDP port");
  }
  if (job.options.key_file.empty()) {
    throw Error(StatusCode::kInvalidArgument,
                "the job has several hosts: set RANKSCAN_KEY_FILE to a file that `rankscan keygen` created");
  }
  return job;
}

}  // namespace rankscan::job
