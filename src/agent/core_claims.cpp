#include "agent/core_claims.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "rankscan/status.hpp"
#include "system/unix_socket.hpp"

namespace rankscan::agent {

std::vector<int> CoreClaims::claim_cores(std::vector<int> allowed_cores, std::size_t count) {
  for (const int core : allowed_cores) {
    if (sockets_.size() >= count) break;
    try {
      sockets_.emplace(core, listen_on_unix_socket(fmt::format("rankscan-core-{}", core)));
    } catch (const Error&) {
      continue;  // It is claimed.
    }
  }
  std::ranges::stable_sort(allowed_cores, {}, [this](int core) { return !sockets_.contains(core); });
  allowed_cores.resize(std::min(allowed_cores.size(), count));
  return allowed_cores;
}

}  // namespace rankscan::agent
