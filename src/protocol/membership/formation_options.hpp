// The parameters and timers of one host's part in the formation of one communicator.
#pragma once

#include <bit>
#include <functional>
#include <memory>

#include "base/backoff_timer.hpp"
#include "context/set_registry.hpp"
#include "protocol/membership/durable_state.hpp"

namespace rankscan::protocol {

struct FormationOptions {
  std::uint64_t communicator_id = 0;
  int rank_count = 1;            // Of the communicator.
  int host_count = 0;            // If nonzero, the first hosts are 0 to host_count - 1, and ranks can move.
  int estimated_host_count = 1;  // Scales the timers if host_count is 0.
  Peer self;
  HostCapacity capacity;
  std::function<std::optional<int>()>
      get_max_rank_count;  // If it is set, it replaces that of `capacity` in each response.
  // What this host's command line makes of a running job's settings, so that a spare is checked before it has ranks.
  std::function<JobSettings(const JobSettings&)> apply_local_settings = std::identity();
  bool is_rendezvous_host = false;            // It forms the job's first membership, unless it is missing.
  JobIdentity identity;                       // Distinguishes jobs that share a key.
  std::vector<Address> contacts;              // Agents through which the host finds the job.
  std::optional<plan::CostParameters> costs;  // If absent, the rendezvous host measures them.
  Nanoseconds retransmission_interval_ns = 20'000'000;
  // A host passes an adopted epoch to its ranks after this time even if other hosts are not ready.
  Nanoseconds start_timeout_ns = 2'000'000'000;
  std::function<std::uint64_t()> generate_random_id;
  std::function<std::uint32_t(const Address&)> get_max_payload_bytes;  // Of the path from this host.
  // The simulator keeps one copy of a membership for all hosts.
  std::function<std::shared_ptr<const Membership>(Membership)> store_membership = [](Membership membership) {
    return std::make_shared<const Membership>(std::move(membership));
  };

  // The next eight apply to the job's communicator only.
  DurableState durable_state;     // The last that an earlier agent of this host passed to store_state.
  std::uint64_t launcher_id = 0;  // Random, and equal for all agents that one launcher starts for this host.
  bool force_new_job = false;
  // Begins a store, and returns its result, or nullopt if it continues in the background. The result is true if no
  // later agent can load an older state, which also holds for a host without a state file. After false the host does
  // not vote.
  std::function<std::optional<bool>(const DurableState&)> store_state;
  // Returns the result of the store in the background, or nullopt if `should_wait` is false and it still runs.
  std::function<std::optional<bool>(bool should_wait)> finish_store;
  SetRegistry* set_registry = nullptr;  // It may be null.
  // Begins to find out which of these disks of the host are gone. It abandons any earlier check.
  std::function<void(Nanoseconds now, std::vector<std::uint64_t> disk_ids)> begin_disk_check;
  // Returns those disks, once, or nullopt while the check runs.
  std::function<std::optional<std::vector<std::uint64_t>>()> finish_disk_check;

  // --start-timeout: after this time the host votes for a start without the missing hosts.
  Nanoseconds missing_host_timeout_ns = kNever;
  // One for each entry of --rendezvous. Absent where the name does not resolve.
  std::vector<std::optional<Address>> rendezvous_addresses;
  // A checkpoint needs an epoch, so a stop waits this long for a recovery to make progress.
  Nanoseconds stop_recovery_timeout_ns = 4'000'000'000;
  // A drain waits this long for the ranks' statement that the job can finish without the host.
  Nanoseconds release_timeout_ns = 15'000'000'000;
  // --recover-timeout: the replacement of a complete host waits this long for the result of a silent host.
  Nanoseconds result_timeout_ns = 0;

  [[nodiscard]] int get_scale() const { return std::max(host_count, estimated_host_count); }

  // For messages between two hosts.
  [[nodiscard]] BackoffTimer make_retransmission_timer() const {
    return {retransmission_interval_ns, get_max_poll_interval()};
  }

  // Both intervals grow with the host count. The first lets the rendezvous host answer every host once, since an
  // earlier retransmission only lengthens its queue. At the greatest, it receives at most 500 messages a second.
  [[nodiscard]] BackoffTimer make_join_timer() const {
    constexpr Nanoseconds kAnswerCostNs = 300'000;  // A receive and a send on a cloud virtual machine.
    return {std::max(retransmission_interval_ns, get_scale() * kAnswerCostNs), get_max_join_interval()};
  }
  [[nodiscard]] Nanoseconds get_max_join_interval() const {
    constexpr Nanoseconds kLeastMaxIntervalNs = 250'000'000;
    constexpr Nanoseconds kIntervalPerHostNs = 2'000'000;
    return std::max(kLeastMaxIntervalNs, get_scale() * kIntervalPerHostNs);
  }
  // Before the first membership, a host or a rendezvous host that has sent nothing for this long counts as silent.
  [[nodiscard]] Nanoseconds get_join_timeout() const {
    constexpr int kMaxMissedJoinCount = 10;
    return kMaxMissedJoinCount * get_max_join_interval();
  }

  // Longer than a poll and its answers take without loss.
  [[nodiscard]] Nanoseconds get_poll_interval() const {
    const auto depth = static_cast<int>(std::bit_width(static_cast<unsigned>(get_scale())));
    return retransmission_interval_ns * std::max(1, depth / 2);
  }
  [[nodiscard]] Nanoseconds get_max_poll_interval() const {
    return std::max<Nanoseconds>(200'000'000, 2 * get_poll_interval());
  }
  // A host or a coordinator from which nothing has arrived for this long counts as silent.
  [[nodiscard]] Nanoseconds get_silence_timeout() const { return 3 * get_max_poll_interval(); }
};

}  // namespace rankscan::protocol
