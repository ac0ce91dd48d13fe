// Finds out whether the machine of a silent host still runs, and has closed the port of that host's agent.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "protocol/membership/membership.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::agent {

// Each host gets an empty datagram from a connected socket of its own. On the agent's socket, the error of one
// destination would fail the next datagram to any other.
class PortProber {
 public:
  // `silent_hosts` are indexes into `peers`. Returns those whose kernel has refused the datagram. A host is probed
  // once, until a call omits it.
  std::vector<int> find_closed_ports(const std::vector<int>& silent_hosts, std::span<const protocol::Peer> peers);

 private:
  std::map<int, FileDescriptor> sockets_;
};

}  // namespace rankscan::agent
