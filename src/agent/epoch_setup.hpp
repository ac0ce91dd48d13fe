// What a host offers for an epoch, and its view of the epoch once there is a membership.
#pragma once

#include <set>

#include "agent/agent_options.hpp"
#include "agent/placement.hpp"
#include "protocol/membership/formation_messages.hpp"

namespace rankscan::agent {

// The offer without its ports. `ranks` are the host's members, ascending. Throws Error(kUnavailable).
protocol::HostOffer describe_host(const std::vector<int>& ranks, const AgentOptions& options, const HostCores& cores);

// Throws Error(kResourceExhausted) unless this process can map the shared memory of one rank among `host_count` hosts.
void check_mapping_limits(int host_count);

// The size of the job's shared memory on a host with a mapping limit and these ascending ranks.
std::uint64_t estimate_mapping_bytes(std::span<const int> ranks, const job::LaunchOptions& options, int core_count);

// `host` is an index into membership.hosts. has_exclusive_cores is left false.
protocol::EpochConfig make_epoch_config(const protocol::Membership& membership, int host, const protocol::Key& job_key,
                                        const protocol::LinkEmulation& link);

// The hosts with which this host exchanges messages in small calls and in a view change.
std::set<int> list_peer_hosts(const protocol::EpochConfig& config);

// The settings of make_epoch_config. `membership` need not begin an epoch.
protocol::EpochSettings make_epoch_settings(const protocol::Membership& membership, int host,
                                            const protocol::Key& job_key, const protocol::LinkEmulation& link);

}  // namespace rankscan::agent
