// Resolves a host name as the system's /etc/nsswitch.conf says, in a static program too.
#pragma once

#include <string>
#include <vector>

#include "transport/address.hpp"

namespace rankscan::transport {

// Returns at least one address of a host name or a numeric address. Throws Error(kUnavailable).
std::vector<SocketAddress> look_up_host(const std::string& host);

}  // namespace rankscan::transport
