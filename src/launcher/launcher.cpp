#include "launcher/launcher.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <filesystem>
#include <new>
#include <numeric>
#include <thread>

#include "agent/epoch_setup.hpp"
#include "agent/supervisor/supervisor.hpp"
#include "base/rank_placement.hpp"
#include "job/trace_writer.hpp"
#include "launcher/completed_jobs.hpp"
#include "launcher/launch_requirements.hpp"
#include "launcher/stall_watchdog.hpp"
#include "launcher/state_writer.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"
#include "system/error_stream.hpp"
#include "system/polling.hpp"
#include "system/process_groups.hpp"
#include "system/process_info.hpp"
#include "system/random_id.hpp"
#include "system/system_error.hpp"
#include "transport/keys.hpp"

namespace rankscan::launcher {
namespace {

constexpr int kCommandNotFoundStatus = 127;

// The launcher's environment without the variables that describe a rank of an enclosing job.
std::vector<std::string> copy_environment() {
  constexpr std::array<std::string_view, 9> kReplacedPrefixes = {
      "RANKSCAN_RANK=",       "RANKSCAN_SIZE=",          "RANKSCAN_LOCAL_",           "RANKSCAN_HOST=",
      "RANKSCAN_AGENT=",      "RANKSCAN_RESTART_COUNT=", "RANKSCAN_RECOVER_TIMEOUT=", "RANKSCAN_LAUNCH_ID=",
      "RANKSCAN_MAY_RESTART="};
  std::vector<std::string> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const auto is_prefix = [entry](std::string_view prefix) { return std::string_view(*entry).starts_with(prefix); };
    if (std::ranges::none_of(kReplacedPrefixes, is_prefix)) variables.emplace_back(*entry);
  }
  return variables;
}

// A spare has none, and a host with --local-ranks learns its ranks at the rendezvous.
std::vector<int> list_initial_ranks(const job::LaunchOptions& options, int host_id) {
  if (options.is_spare || options.local_rank_count > 0) return {};
  const int first_rank = get_block_start(options.rank_count, options.get_host_count(), host_id);
  std::vector<int> ranks(get_block_start(options.rank_count, options.get_host_count(), host_id + 1) - first_rank);
  std::iota(ranks.begin(), ranks.end(), first_rank);
  return ranks;
}

int generate_spare_host_id(bool is_added) {
  constexpr std::uint64_t kIdentifierCount = 999'000'000;
  return (is_added ? protocol::kFirstAddedHostId : protocol::kFirstSpareHostId) +
         static_cast<int>(generate_random_id() % kIdentifierCount);
}

// Unwinding would allocate again, and so would abort the agent, as would an exception in its output thread.
[[noreturn]] void exit_agent_without_memory() {
  std::fputs("rankscan: error: an agent is out of memory\n", stderr);
  ::_exit(EXIT_FAILURE);
}

class Launcher {
 public:
  Launcher(job::LaunchOptions options, agent::RankCommand command, agent::JobExtensions extensions);
  Launcher(const Launcher&) = delete;
  Launcher& operator=(const Launcher&) = delete;
  ~Launcher() { signal_agents(SIGKILL); }

  int run();

 private:
  struct Host {
    int host_id = 0;
    agent::HostNetwork network;  // The launcher keeps the socket, so that a restarted agent has the same address.
    int restart_count = 0;
    int hung_sample_count = 0;
    int exiting_sample_count = 0;
    std::optional<protocol::TerminationReason> termination;  // Set once no restart remains.
    std::vector<int> completed_ranks;                        // See agent::LauncherContext.
  };

  void bind_networks();
  void report_end(const protocol::LauncherResult& result) const;
  void start_agent(std::size_t index);
  void run_agent(std::size_t index, pid_t launcher);
  void reap_agents();
  void kill_orphaned_groups(std::size_t index, pid_t agent, Nanoseconds timeout_ns);
  void reap_orphans(std::size_t index, pid_t target, Nanoseconds timeout_ns);
  void abandon_blocked_agents();
  [[nodiscard]] bool is_job_ending() const { return is_terminating_ || job_status_->has_agreed_outcome(); }
  [[nodiscard]] bool has_completed_rank(std::size_t index) const;
  void kill_hung_agents();
  [[nodiscard]] bool is_result_final(std::size_t index) const;
  void record_lost_output(std::size_t index, const std::string& agent_exit_message);
  void on_agent_exit(std::size_t index, ProcessExit exit);
  [[nodiscard]] std::optional<int> get_max_rank_count() const;  // As in protocol::HostCapacity.
  void on_signal(int signal);
  void signal_agents(int signal) const;

  job::LaunchOptions options_;
  RankCapacity capacity_ = compute_rank_capacity(options_, read_host_limits(options_));
  agent::RankCommand command_;
  agent::JobExtensions extensions_;
  protocol::Key key_;
  // Resolved before signals_ blocks the signals, so that they end the wait for the name.
  agent::RendezvousAddresses rendezvous_addresses_ =
      options_.node_count > 0 ? agent::resolve_rendezvous(options_.rendezvous, job::get_recover_timeout(options_, true))
                              : agent::RendezvousAddresses{};
  std::uint64_t launcher_id_ = generate_random_id() | 1U;
  std::optional<StateFile> state_file_;  // Only with --nodes, as is the next.
  std::optional<job::SharedSetRegistry> set_registry_;
  std::vector<agent::HostMemory> memories_ =
      agent::HostMemory::create(options_, std::max(options_.virtual_node_count, 1));
  std::shared_ptr<agent::JobStatus> job_status_ = agent::JobStatus::create();
  agent::HangPolicy hang_policy_{options_, job_status_->get_relocation()};
  std::optional<job::TraceFile> trace_;
  FileDescriptor metrics_listener_;
  agent::SignalSource signals_;
  std::vector<Host> hosts_;
  std::map<pid_t, std::size_t> hosts_by_process_;
  bool is_terminating_ = false;  // The agents have been sent a termination signal.
  Nanoseconds kill_time_ = kNever;
};

Launcher::Launcher(job::LaunchOptions options, agent::RankCommand command, agent::JobExtensions extensions)
    : options_(std::move(options)),
      command_(std::move(command)),
      extensions_(std::move(extensions)),
      key_(options_.node_count > 0 ? transport::read_key_file(options_.key_file) : transport::generate_key()) {
  command_.on_output_error = [this](int error_number) {
    job_status_->record_local_failure("this host cannot write the ranks' output: " +
                                      std::generic_category().message(error_number));
  };
  ::getrlimit(RLIMIT_NOFILE, &command_.descriptor_limit);
  raise_descriptor_limit(std::max(count_required_descriptors(options_), extensions_.rank_descriptor_count),
                         fmt::format("{} ranks", options_.rank_count));
  rlim_t& rank_descriptor_limit = command_.descriptor_limit.rlim_cur;
  rank_descriptor_limit = std::max<rlim_t>(rank_descriptor_limit, extensions_.rank_descriptor_count);
  if (!capacity_.requirement.empty() &&
      (options_.is_spare || job::apply_relocation_defaults(options_).takeover_after_ns != kNever)) {
    print_diagnostic(fmt::format("warning: this host runs at most {} ranks, so a lost host may need {} spare: {}",
                                 capacity_.rank_count, options_.is_spare ? "another" : "a", capacity_.requirement));
  }
  // The lock comes first: once a killed predecessor has released it, its agent no longer uses the port.
  if (options_.node_count > 0) {
    state_file_.emplace(find_state_directory(options_, job::get_process_variable), options_, key_);
    CompletedJobs(state_file_->get_path(), options_).check_job_is_new();
    const protocol::DurableState state = state_file_->load_state();
    memories_.front().store_state(encode_fields(state));
    set_registry_.emplace(state_file_->get_set_registry_path(),
                          [&](std::uint64_t job_id) { return state.find_ended_job(job_id) != nullptr; });
  }
  bind_networks();
  if (!options_.metrics_address.empty()) metrics_listener_ = agent::listen_for_metrics(options_.metrics_address);
  command_.environment.push_back(fmt::format("RANKSCAN_LAUNCH_ID={:016x}", launcher_id_));
  if (options_.max_restarts > 0 || options_.node_count > 0 || options_.takeover_after_ns != kNever) {
    command_.environment.emplace_back("RANKSCAN_MAY_RESTART=1");
  } else if (!options_.has_max_restarts || (options_.virtual_node_count > 0 && !options_.has_takeover_after)) {
    command_.environment.emplace_back("RANKSCAN_MAY_RESTART=stages");
  }
  if (!options_.trace_file.empty()) {
    // Machines have their own clocks and may share a file system, so each writes its own file.
    const std::string suffix = options_.node_rank == 0 ? "" : fmt::format(".{}", options_.node_rank);
    const std::string path = std::filesystem::absolute(options_.trace_file + suffix);
    trace_.emplace(path);
    command_.environment.insert(command_.environment.begin(), fmt::format("{}={}", job::kTraceVariable, path));
  }
  // The ranks of a killed agent become the launcher's children, so that it can wait for them.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
}

void Launcher::bind_networks() {
  if (options_.node_count > 0) {
    if (options_.is_spare) options_.node_rank = generate_spare_host_id(options_.is_added);
    hosts_.push_back({options_.node_rank,
                      agent::bind_cluster_network(options_.rendezvous, rendezvous_addresses_, options_.node_rank)});
    return;
  }
  for (int host_id = 0; host_id < options_.get_host_count(); ++host_id) {
    hosts_.push_back({host_id, agent::bind_loopback_network()});
    const protocol::Address first_address = transport::get_bound_address(hosts_.front().network.socket.get());
    if (host_id > 0) hosts_.back().network.contacts = {first_address};
    hosts_.back().network.is_rendezvous_host = host_id == 0;
  }
}

int Launcher::run() {
  for (std::size_t index = 0; index < hosts_.size(); ++index) start_agent(index);
  while (!hosts_by_process_.empty()) {
    wait_until_readable(signals_.get_descriptor(), std::min(kill_time_, hang_policy_.get_next_sample_time()));
    while (const std::optional<int> signal = signals_.read_signal()) on_signal(*signal);
    // One agent has ended its ranks for a signal or a stop, which the others may not know.
    if (const int signal = job_status_->get_termination_signal(); signal != 0 && !is_terminating_) on_signal(signal);
    if (hang_policy_.begin_sample(get_monotonic_time())) {
      kill_hung_agents();
      abandon_blocked_agents();
    }
    flush_log_backlog(0);
    if (get_monotonic_time() >= kill_time_) {
      signal_agents(SIGKILL);
      kill_time_ = kNever;
    }
  }
  agent::delay_termination_signals();
  protocol::LauncherResult result = job_status_->get_result();
  result.may_have_other_launchers = options_.node_count > 0;
  const int exit_status = result.get_exit_status();
  if (exit_status == EXIT_SUCCESS && state_file_) CompletedJobs(state_file_->get_path(), options_).record_completion();
  report_end(result);
  return exit_status;
}

// All agents have relayed their ranks' output, so nothing follows the last line.
void Launcher::report_end(const protocol::LauncherResult& result) const {
  const std::string last_line = result.describe_end();
  if (last_line.find(result.local_failure) == std::string::npos) print_diagnostic("error: " + result.local_failure);
  if (result.get_exit_status() != EXIT_SUCCESS && extensions_.report_failure)
    extensions_.report_failure(result.get_exit_status(), last_line);
  if (!last_line.empty()) print_diagnostic(last_line);
}

void Launcher::start_agent(std::size_t index) {
  const pid_t launcher = ::getpid();
  const pid_t process = check_system_call(::fork(), "start an agent");
  // Both processes set the group, so that it exists before either signals it.
  ::setpgid(process, process);
  if (process != 0) {
    hosts_by_process_[process] = index;
    return;
  }
  int exit_status = EXIT_SUCCESS;
  try {
    run_agent(index, launcher);
  } catch (const std::exception& error) {
    job_status_->record_termination({fmt::format("host {}: {}", hosts_[index].host_id, error.what()), EXIT_FAILURE});
    exit_status = EXIT_FAILURE;
  }
  flush_log_backlog(kLogFlushTimeoutNs);
  if (exit_status == EXIT_SUCCESS) job_status_->record_agent_finish(index);
  ::_exit(exit_status);
}

void Launcher::run_agent(std::size_t index, pid_t launcher) {
  // On this signal the supervisor finds that the launcher is gone, and kills its process group.
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (::getppid() != launcher) return;
  ::prctl(PR_SET_NAME, "rankscan-agent");
  // The agent and its ranks are a background process group, which must still be able to write to the terminal.
  std::signal(SIGTTOU, SIG_IGN);
  std::set_new_handler(exit_agent_without_memory);

  Host host = std::move(hosts_[index]);
  if (host.restart_count > 0 && hosts_.size() > 1) {
    const agent::HostNetwork& next_network = hosts_[(index + 1) % hosts_.size()].network;
    host.network.contacts.push_back(transport::get_bound_address(next_network.socket.get()));
  }
  for (Host& other : hosts_) other.network = {};

  const std::vector<int> ranks = list_initial_ranks(options_, host.host_id);
  const std::string socket_name = fmt::format("rankscan-{:016x}", generate_random_id());
  command_.environment.insert(
      command_.environment.end(),
      {fmt::format("RANKSCAN_SIZE={}", options_.rank_count), fmt::format("RANKSCAN_HOST={}", host.host_id),
       "RANKSCAN_AGENT=" + socket_name,
       "RANKSCAN_RECOVER_TIMEOUT=" + format_duration(job::get_recover_timeout(options_, host.network.spans_machines))});

  StateWriter writer(state_file_ ? &*state_file_ : nullptr, memories_[index],
                     [this] { return hang_policy_.get_store_timeout(); });
  agent::Supervisor supervisor(
      {.job = options_,
       .host_id = host.host_id,
       .host_count = options_.get_host_count(),
       .local_rank_count = static_cast<int>(ranks.size()),
       .local_ranks = ranks,
       .key = key_,
       .network = std::move(host.network),
       .listener = listen_on_unix_socket(socket_name),
       .durable_state = memories_[index].load_state(),
       .launcher_id = launcher_id_,
       .store_state = std::bind_front(&StateWriter::begin_store, &writer),
       .finish_store = std::bind_front(&StateWriter::finish_store, &writer),
       .set_registry = set_registry_ ? &*set_registry_ : nullptr,
       .get_max_rank_count = std::bind_front(&Launcher::get_max_rank_count, this),
       .launch_command = command_.arguments},
      command_,
      {launcher, *job_status_, signals_, memories_[index], host.restart_count, host.completed_ranks, extensions_});
  if (host.termination) supervisor.abandon_host(*host.termination);
  if (index == 0 && metrics_listener_.is_open()) supervisor.serve_metrics(metrics_listener_.get());
  supervisor.run();
}

std::optional<int> Launcher::get_max_rank_count() const {
  const std::uint64_t program_count = extensions_.read_max_rank_count ? extensions_.read_max_rank_count() : UINT64_MAX;
  const auto count = static_cast<int>(std::min<std::uint64_t>(program_count, capacity_.rank_count));
  return count < options_.rank_count ? std::optional(count) : std::nullopt;
}

void Launcher::on_signal(int signal) {
  if (signal == SIGCHLD) {
    reap_agents();
    return;
  }
  // The agents lead background process groups, which the terminal does not signal.
  if (signal == SIGTSTP) {
    signal_agents(SIGSTOP);
    std::set<pid_t> connected_processes;
    for (const agent::HostMemory& memory : memories_) connected_processes.merge(memory.list_connected_processes());
    // A wrapper such as script(1) would stop itself once it resumes and finds that its program had stopped.
    std::erase_if(connected_processes, has_other_terminal);
    const SignalTargets targets = find_signal_targets(
        connected_processes, [&](pid_t /*process*/, pid_t group) { return !hosts_by_process_.contains(group); });
    targets.send_signal(SIGSTOP);
    std::raise(SIGSTOP);
    targets.send_signal(SIGCONT);
    signal_agents(SIGCONT);
    return;
  }
  if (agent::is_termination_signal(signal)) {
    job_status_->record_termination_signal(signal);
    is_terminating_ = true;
    // The agents kill their ranks first.
    const Nanoseconds grace_ns = signal == SIGTERM ? options_.grace_period_ns : protocol::kTerminationGraceNs;
    kill_time_ = std::min(kill_time_, add_duration(get_monotonic_time() + protocol::kTerminationGraceNs, grace_ns));
  }
  if (signal == agent::get_forwarded_sigterm()) return;
  for (const auto& [process, index] : hosts_by_process_)
    ::kill(process, signal == SIGTERM ? agent::get_forwarded_sigterm() : signal);
}

void Launcher::reap_agents() {
  siginfo_t child{};
  // An agent stays a zombie until its group is killed, so that no other process can have taken the identifier.
  while (child.si_pid = 0, ::waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) == 0 && child.si_pid != 0) {
    const auto host = hosts_by_process_.find(::getpgid(child.si_pid));
    if (host == hosts_by_process_.end()) {
      ::waitpid(child.si_pid, nullptr, 0);
      continue;
    }
    const auto [agent, index] = *host;
    // The kernel may pass on the ranks of a dying agent before it reports the agent's own exit.
    if (child.si_pid != agent) {
      reap_orphans(index, child.si_pid, 0);
      continue;
    }
    hosts_by_process_.erase(host);
    ::kill(-agent, SIGKILL);
    int wait_status = 0;
    ::waitpid(agent, &wait_status, 0);
    reap_orphans(index, -agent, hang_policy_.get_reap_timeout(wait_status == 0 || is_job_ending()));
    if (wait_status != 0) kill_orphaned_groups(index, agent, hang_policy_.get_reap_timeout(is_job_ending()));
    on_agent_exit(index, decode_wait_status(wait_status));
  }
}

// A rank that has left the group or the session of its dead agent would otherwise run beside its successor.
void Launcher::kill_orphaned_groups(std::size_t index, pid_t agent, Nanoseconds timeout_ns) {
  const auto has_host_environment = [&](pid_t process) {
    const std::string environment = read_environment(process);
    return environment.find(fmt::format("RANKSCAN_LAUNCH_ID={:016x}", launcher_id_) + '\0') != std::string::npos &&
           environment.find(fmt::format("RANKSCAN_HOST={}", hosts_[index].host_id) + '\0') != std::string::npos;
  };
  const std::set<pid_t> connected_processes = memories_[index].list_connected_processes();
  const SignalTargets targets = find_signal_targets(connected_processes, [&](pid_t process, pid_t group) {
    return group != agent && !hosts_by_process_.contains(group) &&
           (connected_processes.contains(process) || has_host_environment(process));
  });
  targets.send_signal(SIGKILL);
  const Nanoseconds deadline = add_duration(get_monotonic_time(), timeout_ns);
  for (const pid_t group : targets.groups)
    reap_orphans(index, -group, std::max<Nanoseconds>(deadline - get_monotonic_time(), 0));
  // A program need not be a child of the launcher.
  while (!std::ranges::all_of(memories_[index].list_connected_processes(), has_process_exited) &&
         get_monotonic_time() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

// An agent may be killed after a rank has exited, and before it could record that. `target` is as in waitpid.
void Launcher::reap_orphans(std::size_t index, pid_t target, Nanoseconds timeout_ns) {
  std::vector<pid_t> succeeded_processes;
  int wait_status = 0;
  const Nanoseconds deadline = add_duration(get_monotonic_time(), timeout_ns);
  for (pid_t process = 0; (process = ::waitpid(target, &wait_status, WNOHANG)) >= 0;) {
    if (process == 0) {
      if (get_monotonic_time() >= deadline) break;
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    } else if (wait_status == 0) {
      succeeded_processes.push_back(process);
    }
  }
  if (succeeded_processes.empty() || memories_[index].get_signal_flag()) return;
  const std::map<pid_t, int> ranks = memories_[index].list_started_ranks();
  for (const pid_t process : succeeded_processes) {
    if (ranks.contains(process)) memories_[index].record_rank_success(ranks.at(process));
  }
}

void Launcher::kill_hung_agents() {
  for (const auto& [process, index] : hosts_by_process_) {
    const agent::AgentActivity activity = job_status_->take_agent_activity(static_cast<int>(index));
    const bool is_hung = activity != agent::AgentActivity::kRunning &&
                         (activity == agent::AgentActivity::kNone || is_process_stopped(process));
    int& sample_count = hosts_[index].hung_sample_count;
    sample_count = is_hung ? sample_count + 1 : 0;
    const bool is_unneeded =
        job_status_->is_agent_dismissed(index) && activity != agent::AgentActivity::kFlushingOutput;
    if (!is_unneeded && !hang_policy_.should_kill(sample_count)) continue;
    // Only this agent can relay the last output of a rank that has completed, and a restart would run the rank again.
    const bool should_resume = !is_unneeded && is_process_stopped(process) && has_completed_rank(index);
    ::kill(-process, should_resume ? SIGCONT : SIGKILL);
  }
}

// The thread that writes the state file may outlive its agent. No successor could then store a vote.
void Launcher::abandon_blocked_agents() {
  std::erase_if(hosts_by_process_, [this](const auto& entry) {
    const auto [process, index] = entry;
    int& sample_count = hosts_[index].exiting_sample_count;
    sample_count = find_pending_exit(process) ? sample_count + 1 : 0;
    const bool has_finished = job_status_->has_agent_finished(index);
    if (!hang_policy_.should_abandon(sample_count, has_finished || is_job_ending())) return false;
    ::kill(-process, SIGKILL);
    const std::string message = fmt::format("the agent of host {} {}", hosts_[index].host_id, agent::kBlockedExitText);
    if (has_finished) {
      print_diagnostic("warning: " + message);
    } else {
      kill_orphaned_groups(index, process, 0);
      record_lost_output(index, message);
      job_status_->record_termination({message, EXIT_FAILURE});
    }
    return true;
  });
}

// A stopped agent does not reap its ranks.
bool Launcher::has_completed_rank(std::size_t index) const {
  return std::ranges::any_of(memories_[index].list_started_ranks(), [](const auto& entry) {
    return has_process_exited(entry.first) && ::kill(entry.first, 0) == 0 && !find_failed_exit(entry.first);
  });
}

// The other hosts may already have this host's result, so no rank can run again and repeat its output.
bool Launcher::is_result_final(std::size_t index) const {
  const agent::HostMemory& memory = memories_[index];
  return job_status_->has_agreed_outcome() || memory.get_completion_flag() || memory.have_all_ranks_succeeded();
}

void Launcher::record_lost_output(std::size_t index, const std::string& agent_exit_message) {
  if (memories_[index].get_open_pipe_count().exchange(0) != 0 && is_result_final(index)) {
    job_status_->record_local_failure(agent_exit_message + " before it had relayed all output of its ranks");
  }
}

void Launcher::on_agent_exit(std::size_t index, ProcessExit exit) {
  Host& host = hosts_[index];
  const bool was_hung = hang_policy_.should_kill(std::exchange(host.hung_sample_count, 0));
  if (was_hung) exit.description = hang_policy_.describe_kill();
  if (exit.exit_status == 0 || job_status_->is_agent_dismissed(index)) return;
  const std::string message = fmt::format("the agent of host {} {}", host.host_id, exit.description);
  const bool is_final = is_result_final(index);
  record_lost_output(index, message);
  if (job_status_->get_termination_signal() != 0 || host.termination || job_status_->has_agreed_outcome()) return;
  host.completed_ranks = memories_[index].collect_completed_ranks();
  if (!protocol::may_host_continue(hang_policy_.get_restart_policy(), {.is_signal = exit.is_signal,
                                                                       .was_hung = was_hung,
                                                                       .restart_count = host.restart_count,
                                                                       .is_result_final = is_final,
                                                                       .has_job_failed = job_status_->has_failure()})) {
    host.termination = {
        .message = message, .exit_status = exit.exit_status, .is_root_cause = !job_status_->has_failure()};
    job_status_->record_termination(*host.termination);
  } else if (was_hung) {
    print_diagnostic(message);
  }
  ++host.restart_count;
  start_agent(index);
}

void Launcher::signal_agents(int signal) const {
  for (const auto& [process, index] : hosts_by_process_) ::kill(-process, signal);
}

}  // namespace

int run_launcher(const job::LaunchOptions& options, const std::vector<std::string>& arguments,
                 const agent::JobExtensions& extensions) {
  const std::optional<std::string> executable = agent::find_executable(extensions.executable.value_or(arguments.at(0)));
  if (!executable) {
    const std::string local_path = "./" + arguments[0];
    const std::string hint = agent::find_executable(local_path) ? " in PATH; did you mean " + local_path + "?" : "";
    print_diagnostic(fmt::format("error: {}: no such executable file{}", arguments[0], hint));
    return kCommandNotFoundStatus;
  }
  validate_options(options);
  // A spare would otherwise fail only when it gets ranks, and the job with it.
  if (options.is_spare) agent::check_mapping_limits(options.get_host_count());
  std::fflush(nullptr);
  StallWatchdog watchdog(job::get_recover_timeout(options, true), "--recover-timeout");
  watchdog.start_watching("an access to the key file, the state directory or the trace file");
  watchdog.stop_watching_for_streams({options.key_file, options.trace_file});
  Launcher launcher(options,
                    {.executable = *executable,
                     .arguments = arguments,
                     .environment = copy_environment(),
                     .input = {.is_first_node = !options.is_spare && options.node_rank == 0},
                     .is_output_labelled = options.is_output_labelled},
                    extensions);
  watchdog.stop_watching();
  return launcher.run();
}

}  // namespace rankscan::launcher
