#include "agent/standalone_agent.hpp"

#include <unistd.h>

#include <csignal>

#include "agent/agent.hpp"
#include "base/field_codec.hpp"
#include "job/agent_start.hpp"
#include "job/environment.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"
#include "system/process_info.hpp"

namespace rankscan::agent {
namespace {

AgentOptions receive_options() {
  std::optional<Packet> packet = receive_packet(job::kAgentStartDescriptor);
  const auto request = packet ? decode_fields<job::AgentStartRequest>(packet->bytes) : std::nullopt;
  if (!request || packet->descriptors.empty()) {
    throw Error(StatusCode::kUnavailable, "rankscan-agent must be started by the librankscan of its own version");
  }
  AgentOptions options{.job = job::read_launch_options(job::get_process_variable),
                       .host_id = request->rank,
                       .local_rank_count = request->local_rank_count,
                       .key = request->key,
                       .listener = std::move(packet->descriptors[0])};
  options.job.rank_count = request->rank_count;
  options.job.recover_timeout_ns = request->recover_timeout_ns;
  options.job.rendezvous = request->rendezvous;
  options.job.is_pinning_disabled = request->is_pinning_disabled;
  options.job.identity = request->identity;
  if (packet->descriptors.size() > 1) {
    options.network = {.socket = std::move(packet->descriptors[1]), .spans_machines = true};
  } else if (request->local_rank_count < request->rank_count) {
    const RendezvousAddresses addresses = resolve_rendezvous(
        request->rendezvous, job::get_recover_timeout(options.job, true), job::kAgentStartDescriptor);
    options.network = bind_cluster_network(request->rendezvous, addresses, request->is_rendezvous_host ? 0 : -1);
  } else {
    options.network = bind_loopback_network();
  }
  return options;
}

void send_reply(const job::AgentStartReply& reply) {
  if (!send_packet(job::kAgentStartDescriptor, encode_fields(reply))) print_diagnostic(reply.message);
}

// A rank that closes its communicator waits for the agent. Once all ranks have exited, their launcher may start a new
// job on the same sockets, so the agent has only one more interval to report their failure.
void serve_ranks(Agent& agent) {
  constexpr Nanoseconds kCheckIntervalNs = 250'000'000;
  for (bool had_exited = false; !agent.is_done();) {
    const Nanoseconds check_time = get_monotonic_time() + kCheckIntervalNs;
    while (!agent.is_done() && get_monotonic_time() < check_time) agent.run_once(check_time);
    if (std::exchange(had_exited, agent.have_foreign_ranks_exited())) return;
  }
}

int run_agent() {
  // The agent ends when its ranks have; it outlives a signal to all of them in order to report their failure.
  for (const int signal : {SIGINT, SIGTERM, SIGHUP, SIGPIPE, SIGUSR1, SIGUSR2}) std::signal(signal, SIG_IGN);
  ::setpgid(0, 0);
  try {
    raise_descriptor_limit(0, "the ranks");
    Agent agent(receive_options());
    send_reply({});
    serve_ranks(agent);
    return EXIT_SUCCESS;
  } catch (const Error& error) {
    send_reply({error.status().code(), error.status().message()});
  } catch (const std::exception& error) {
    send_reply({StatusCode::kUnavailable, error.what()});
  }
  return EXIT_FAILURE;
}

}  // namespace

// The fork hides the agent from the application's wait calls.
int run_standalone_agent() {
  if (::fork() != 0) ::_exit(EXIT_SUCCESS);
  return run_agent();
}

}  // namespace rankscan::agent
