#include "agent/agent_options.hpp"

#include <algorithm>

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

}  // namespace

HostNetwork bind_loopback_network() {
  return {.socket = transport::bind_udp_socket(transport::get_loopback_address())};
}

HostNetwork bind_cluster_network(const std::string& rendezvous, const protocol::Address& contact, bool is_first_host) {
  const protocol::Address local = names_loopback(rendezvous) ? contact : transport::get_wildcard_address(contact);
  const transport::PortRange other_ports{add_to_port(contact.port, 1), add_to_port(contact.port, kPortRangeSize - 1)};
  // Another host on the first host's machine leaves the rendezvous port to it.
  const bool is_contact_local = protocol::is_loopback(contact) || transport::find_route(contact).local.ip == contact.ip;
  const std::uint16_t first_port = is_contact_local && !is_first_host ? other_ports.first : contact.port;
  FileDescriptor socket = transport::bind_udp_socket(local, {first_port, other_ports.last});
  const bool is_port_taken = is_first_host && transport::get_bound_address(socket.get()).port != contact.port;
  return {.socket = std::move(socket),
          .contacts = {contact},
          .endpoint_ports = other_ports,
          .spans_machines = true,
          .is_rendezvous_host = is_first_host && !is_port_taken,
          .is_rendezvous_port_taken = is_port_taken};
}

}  // namespace rankscan::agent
