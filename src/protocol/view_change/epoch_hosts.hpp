// The hosts of one communicator's epoch, as its view change needs them. The spans outlive the view change.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "protocol/epoch_config.hpp"

namespace rankscan::protocol {

inline constexpr int kAbsentHost = -1;  // A host of the epoch that has left the job.

struct EpochHosts {
  EpochSettings settings;
  std::span<const plan::EndpointLayout> endpoints;
  // Each of these is empty, or has one entry for each host.
  std::span<const int> host_ids;            // The number by which messages name the host; by default its index.
  std::span<const std::string> host_names;  // Shown in messages.
  std::span<const int> job_hosts;           // The host's index in the overlay, or kAbsentHost; by default its own.
  std::string_view known_fault;  // The broken links, as a clause for the message of a timeout. Equal on all hosts.

  [[nodiscard]] int get_rank_count() const { return plan::Topology{endpoints}.get_rank_count(); }
  [[nodiscard]] int get_job_host(int host) const { return job_hosts.empty() ? host : job_hosts[host]; }
};

}  // namespace rankscan::protocol
