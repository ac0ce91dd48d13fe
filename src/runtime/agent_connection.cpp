#include "runtime/agent_connection.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <xxhash.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "runtime/agent/agent.hpp"
#include "runtime/agent/process_info.hpp"
#include "runtime/foreign_job.hpp"
#include "transport/keys.hpp"
#include "transport/system_error.hpp"

namespace rankscan::runtime {
namespace {

using protocol::Nanoseconds;

AgentOptions make_agent_options(ForeignJob& job, const std::string& socket_name) {
  AgentOptions options{.job = job.options, .host_id = job.rank, .local_rank_count = job.local_rank_count};
  if (!job.spans_machines()) {
    options.key = transport::generate_key();
    options.network = bind_loopback_network();
  } else {
    options.key = job.key.value();
    options.network =
        job.network ? std::move(*job.network) : bind_cluster_network(job.options.rendezvous, job.rank == 0);
  }
  options.listener = listen_on_unix_socket(socket_name);
  return options;
}

// The agent must not keep the application's descriptors open or run its signal handlers. A launcher waits for the end
// of its ranks' output, so the standard descriptors are replaced too.
void detach_from_application(const AgentOptions& options) {
  close_other_descriptors({options.listener.get(), options.network.socket.get()});
  // Each call takes the lowest free number; those above the standard descriptors are not needed.
  for (int descriptor = 0; descriptor >= 0 && descriptor <= STDERR_FILENO;) descriptor = ::open("/dev/null", O_RDWR);
  for (int signal = 1; signal < NSIG; ++signal) std::signal(signal, SIG_DFL);
  // The agent ends when its ranks have; it outlives a signal to their group in order to report their failure.
  for (const int signal : {SIGINT, SIGHUP, SIGPIPE, SIGUSR1, SIGUSR2}) std::signal(signal, SIG_IGN);
  ::setpgid(0, 0);
  ::prctl(PR_SET_NAME, "rankscan-agent");
}

[[noreturn]] void run_agent_process(AgentOptions options) {
  try {
    detach_from_application(options);
    raise_descriptor_limit(0, "the ranks");
    Agent agent(std::move(options));
    while (!agent.is_done()) agent.run_once(protocol::kNever);
  } catch (const std::exception&) {
    ::_exit(EXIT_FAILURE);  // The ranks report the lost connection.
  }
  ::_exit(EXIT_SUCCESS);
}

// Forks without exec, so that the library needs no executable. The second fork hides the agent from the application's
// wait calls.
void start_agent_process(AgentOptions options) {
  const pid_t child = transport::check_system_call(::fork(), "start the agent");
  if (child == 0) {
    if (::fork() == 0) run_agent_process(std::move(options));
    ::_exit(EXIT_SUCCESS);
  }
  TEMP_FAILURE_RETRY(::waitpid(child, nullptr, 0));
}

transport::FileDescriptor wait_for_agent(const std::string& socket_name, Nanoseconds timeout_ns,
                                         const ConnectOptions& options) {
  const Nanoseconds deadline = protocol::add_duration(transport::get_monotonic_time(), timeout_ns);
  for (std::chrono::nanoseconds interval = std::chrono::microseconds(500);; interval *= 2) {
    if (transport::FileDescriptor socket = connect_to_unix_socket(socket_name); socket.is_open()) return socket;
    if (transport::get_monotonic_time() >= deadline) {
      throw Error(StatusCode::kUnavailable, fmt::format("waited {} for the first rank of this host to call connect()",
                                                        format_duration(timeout_ns)));
    }
    if (options.on_idle && !options.on_idle()) throw Error(StatusCode::kInterrupted, "connect() was interrupted");
    interval = std::min(interval, options.idle_interval);
    std::this_thread::sleep_for(interval);
  }
}

AgentConnection join_foreign_job(const ConnectOptions& options) {
  // All ranks call connect() equally often, and each call gets its own agent.
  static std::atomic<std::uint64_t> connect_count = 0;
  ForeignJob job = options.bootstrap ? exchange_job_description(*options.bootstrap, get_process_variable)
                                     : detect_foreign_job(get_process_variable);
  // Every rank reads the file, so that every rank reports a bad one.
  if (job.spans_machines() && !job.key) job.key = transport::read_key_file(job.options.key_file);
  const std::uint64_t seed = options.bootstrap ? 0 : connect_count++;
  const std::string socket_name = fmt::format("rankscan-{}-{:016x}", ::geteuid(),
                                              XXH3_64bits_withSeed(job.identity.data(), job.identity.size(), seed));
  // A program that has no call timeout may also be arbitrarily late in split().
  if (job.options.recover_timeout_ns == 0 && job.options.timeout_ns == 0 && options.timeout == kNoTimeout) {
    job.options.recover_timeout_ns = protocol::kNever;
  }
  AgentConnection connection{.job_rank = job.rank,
                             .recover_timeout_ns = get_recover_timeout(job.options, job.spans_machines()),
                             .is_agent_unsupervised = true};
  if (job.is_first_local_rank) {
    AgentOptions agent_options = make_agent_options(job, socket_name);
    // Connecting first guarantees that the agent sees a connection end, even if this process dies now.
    connection.socket = connect_to_unix_socket(socket_name);
    start_agent_process(std::move(agent_options));
  } else {
    connection.socket = wait_for_agent(socket_name, connection.recover_timeout_ns, options);
  }
  return connection;
}

AgentConnection join_launched_job(const std::string& socket_name) {
  const std::optional<int> rank = get_count_variable(get_process_variable, "RANKSCAN_RANK");
  if (!rank) throw Error(StatusCode::kInvalidArgument, "RANKSCAN_AGENT is set, but RANKSCAN_RANK is not");
  return {.socket = connect_to_unix_socket(socket_name),
          .job_rank = *rank,
          .recover_timeout_ns = get_recover_timeout(read_launch_options(get_process_variable), false)};
}

}  // namespace

AgentConnection connect_to_agent(const ConnectOptions& options) {
  const std::optional<std::string> socket_name = get_process_variable("RANKSCAN_AGENT");
  AgentConnection connection =
      socket_name && !options.bootstrap ? join_launched_job(*socket_name) : join_foreign_job(options);
  if (!get_trusted_peer(connection.socket.get())) {
    throw Error(StatusCode::kUnavailable, "the agent of this host is not running, or belongs to another user");
  }
  return connection;
}

}  // namespace rankscan::runtime
