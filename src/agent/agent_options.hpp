// What an agent needs to know about its job and its host.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "agent/notice_handlers.hpp"
#include "agent/rank_server.hpp"
#include "agent/rendezvous_resolver.hpp"
#include "job/job_options.hpp"
#include "job/shared_set_registry.hpp"
#include "protocol/membership/durable_state.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::agent {

struct HostNetwork {
  FileDescriptor socket;                    // The agent's.
  std::vector<protocol::Address> contacts;  // Other agents, through which this one finds the job.
  transport::PortRange endpoint_ports;
  bool spans_machines = false;
  bool is_rendezvous_host = true;  // It forms the first epoch, unless it is missing. A job has one such host.
  // The first host then joins the job of the agent that has the port, and fails if no agent answers there.
  bool is_rendezvous_port_taken = false;
  RendezvousAddresses rendezvous_addresses;
};

// Binds a loopback socket at any port.
HostNetwork bind_loopback_network();
// Binds the rendezvous port if possible, so that a replacement can name any host. `rendezvous` resolves to `addresses`.
// Where hosts share a machine, its i-th address belongs to node rank i.
HostNetwork bind_cluster_network(const std::string& rendezvous, const RendezvousAddresses& addresses, int node_rank);

struct AgentOptions {
  job::LaunchOptions job;
  int host_id = 0;               // The agent updates it if the host takes another identifier.
  int host_count = 0;            // 0 under a foreign launcher.
  int local_rank_count = 1;      // At the start. 0 if the host waits to be given ranks.
  std::vector<int> local_ranks;  // Ascending. Empty under a foreign launcher, whose ranks are known once they connect.
  protocol::Key key{};
  HostNetwork network;
  FileDescriptor listener;  // From listen_on_unix_socket.

  // See protocol::FormationOptions. Under a foreign launcher no agent is restarted, so all five are unset.
  protocol::DurableState durable_state;
  std::uint64_t launcher_id = 0;
  std::function<std::optional<bool>(const protocol::DurableState& state)> store_state;
  std::function<std::optional<bool>(bool should_wait)> finish_store;
  job::SharedSetRegistry* set_registry = nullptr;  // Only with --nodes.

  std::function<std::optional<int>()> get_max_rank_count;  // See protocol::HostCapacity. It may be empty.
  std::vector<std::string> launch_command;  // That of each rank. Empty under a foreign launcher, as is the next.
  AdmissionHandler admit_process;
  // Receives each failure that this host learns. All hosts give the same `identifier` for the same failure.
  std::function<void(std::uint64_t identifier, const std::string& message)> report_failure;
  std::function<void()> on_job_declared_complete;
  // Receives each new membership of the job before a rank learns that it has the rank's copy sets. It may be empty.
  std::function<void(const protocol::Membership& membership)> on_membership;
  std::optional<NoticeHandlers> notices;
};

}  // namespace rankscan::agent
