// The parameters of one host's part in the formation of one communicator.
#pragma once

#include <functional>

#include "base/backoff_timer.hpp"
#include "protocol/formation/messages.hpp"

namespace rankscan::protocol {

struct FormationOptions {
  std::uint64_t communicator_id = 0;
  int rank_count = 1;            // Of the communicator.
  int host_count = 0;            // If nonzero, the identifiers are 0 to host_count - 1.
  int estimated_host_count = 1;  // Scales the timers if host_count is 0.
  Peer self;
  int root_host_id = 0;
  std::vector<Address> contacts;              // Agents to which a host announces itself until it is in a roster.
  std::optional<plan::CostParameters> costs;  // If absent, the root measures them before the first epoch.
  Nanoseconds retransmission_interval_ns = 20'000'000;
  // A host passes an adopted epoch to its ranks after this time even if other hosts are not ready.
  Nanoseconds start_timeout_ns = 2'000'000'000;
  std::function<std::uint64_t()> generate_epoch_id;
  std::function<std::uint32_t(const Address&)> get_max_payload_bytes;  // Of the path from this host.

  [[nodiscard]] bool is_root() const { return self.host_id == root_host_id; }

  // Both intervals grow with the host count. The first lets the root answer every host once, since an earlier
  // retransmission only lengthens its queue. At the greatest, waiting hosts send it at most 500 messages a second.
  [[nodiscard]] BackoffTimer make_timer() const {
    constexpr Nanoseconds kAnswerCostNs = 300'000;  // A receive and a send on a cloud virtual machine.
    constexpr Nanoseconds kLeastMaxIntervalNs = 250'000'000;
    constexpr Nanoseconds kIntervalPerHostNs = 2'000'000;
    const int sender_count = host_count != 0 ? host_count : estimated_host_count;
    return {std::max(retransmission_interval_ns, sender_count * kAnswerCostNs),
            std::max(kLeastMaxIntervalNs, sender_count * kIntervalPerHostNs)};
  }
};

}  // namespace rankscan::protocol
