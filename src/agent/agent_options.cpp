#include "agent/agent_options.hpp"

#include <algorithm>
#include <chrono>
#include <thread>

#include "job/foreign_job.hpp"

namespace rankscan::agent {
namespace {

constexpr int kPortRangeSize = 4096;

// A host name may resolve to loopback on its own machine only, so it does not confine the job to loopback.
bool names_loopback(std::string_view rendezvous) {
  return rendezvous.starts_with("127.") || rendezvous.starts_with("localhost:") || rendezvous.starts_with("[::1]:");
}

std::uint16_t add_to_port(std::uint16_t port, int offset) {
  return static_cast<std::uint16_t>(std::min(port + offset, int{UINT16_MAX}));
}

// The host of one of several addresses may be unreachable.
bool is_local(const std::optional<protocol::Address>& address, bool needs_route) {
  try {
    return address && (protocol::is_loopback(*address) || transport::find_route(*address).local.ip == address->ip);
  } catch (const Error&) {
    if (needs_route) throw;
    return false;
  }
}

// The agent of a killed launcher holds `ports.first` until it has exited, so another port is only the last resort.
FileDescriptor bind_listed_port(const protocol::Address& local, transport::PortRange ports) {
  constexpr int kMaxAttemptCount = 100;
  constexpr std::chrono::milliseconds kRetryInterval{20};
  for (int attempt = 1;; ++attempt) {
    FileDescriptor socket = transport::bind_udp_socket(local, ports);
    if (transport::get_bound_address(socket.get()).port == ports.first || attempt == kMaxAttemptCount) return socket;
    socket = {};
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace

HostNetwork bind_loopback_network() {
  return {.socket = transport::bind_udp_socket(transport::get_loopback_address())};
}

HostNetwork bind_cluster_network(const std::string& rendezvous, const RendezvousAddresses& addresses, int node_rank) {
  std::vector<int> local_indexes;
  std::uint16_t last_local_port = 0;
  for (int index = 0; index < std::ssize(addresses); ++index) {
    if (!is_local(addresses[index], addresses.size() == 1)) continue;
    local_indexes.push_back(index);
    last_local_port = std::max(last_local_port, addresses[index].value().port);
  }
  const bool is_listed = std::ranges::count(local_indexes, node_rank) > 0;
  auto index = std::ranges::find_if(addresses, [](const auto& entry) { return entry.has_value(); }) - addresses.begin();
  if (!local_indexes.empty()) index = is_listed ? node_rank : local_indexes.front();
  const protocol::Address& contact = addresses[index].value();

  const protocol::Address local =
      names_loopback(job::split_rendezvous(rendezvous)[index]) ? contact : transport::get_wildcard_address(contact);
  const std::uint16_t last_listed_port = std::max(contact.port, last_local_port);
  const transport::PortRange other_ports{add_to_port(last_listed_port, 1),
                                         add_to_port(last_listed_port, kPortRangeSize - 1),
                                         job::kRendezvousPortInterval};
  // Another host on the first host's machine leaves the rendezvous ports to the listed hosts.
  const bool is_first_host = node_rank == 0;
  const bool is_port_reserved = !is_listed && !local_indexes.empty() && index == 0;
  const transport::PortRange ports =
      is_port_reserved ? other_ports : transport::PortRange{contact.port, other_ports.last};
  FileDescriptor socket = is_listed ? bind_listed_port(local, ports) : transport::bind_udp_socket(local, ports);
  const bool is_port_taken = is_first_host && transport::get_bound_address(socket.get()).port != contact.port;
  return {.socket = std::move(socket),
          .contacts = list_contacts(addresses),
          .endpoint_ports = other_ports,
          .spans_machines = true,
          .is_rendezvous_host = is_first_host && !is_port_taken,
          .is_rendezvous_port_taken = is_port_taken,
          .rendezvous_addresses = addresses};
}

}  // namespace rankscan::agent
