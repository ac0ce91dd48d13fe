// Derives a host's view of an epoch from the roster.
#pragma once

#include <set>

#include "protocol/formation/messages.hpp"

namespace rankscan::runtime {

// `host` is an index into roster.hosts. has_exclusive_cores is left false.
protocol::EpochConfig make_epoch_config(const protocol::Roster& roster, int host, const protocol::Key& job_key,
                                        const protocol::LinkEmulation& link);

// The hosts with which this host exchanges messages in small calls and in a view change.
std::set<int> list_peer_hosts(const protocol::EpochConfig& config);

}  // namespace rankscan::runtime
