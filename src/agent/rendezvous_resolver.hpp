// Resolves the rendezvous names, which may not exist yet at the start, and may move to other machines later.
#pragma once

#include <future>
#include <optional>
#include <string>

#include "base/backoff_timer.hpp"
#include "protocol/epoch_config.hpp"

namespace rankscan::agent {

// One for each name of --rendezvous. Absent where the name does not resolve.
using RendezvousAddresses = std::vector<std::optional<protocol::Address>>;

// Retries for `timeout_ns` until at least one name resolves, unless a name is malformed or
// `cancel_descriptor` becomes readable. Throws Error.
RendezvousAddresses resolve_rendezvous(const std::string& rendezvous, Nanoseconds timeout_ns,
                                       int cancel_descriptor = -1);
// The distinct addresses, in order.
std::vector<protocol::Address> list_contacts(const RendezvousAddresses& addresses);

// Repeats the lookup on another thread, because a name server may take longer to answer than a vote may.
class RendezvousResolver {
 public:
  RendezvousResolver(std::string rendezvous, RendezvousAddresses addresses);

  // Returns the addresses if a lookup has changed them. Lookups repeat while `is_needed`.
  std::optional<RendezvousAddresses> on_tick(Nanoseconds now, bool is_needed);
  [[nodiscard]] Nanoseconds get_next_deadline() const { return timer_.get_deadline(); }

 private:
  std::string rendezvous_;
  RendezvousAddresses addresses_;
  BackoffTimer timer_;
  std::future<RendezvousAddresses> lookup_;
};

}  // namespace rankscan::agent
