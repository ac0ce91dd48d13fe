// From the hosts' reports to the outcome that every rank sees: the commit index, the root cause and its message.
#pragma once

#include <map>
#include <span>
#include <string>

#include "protocol/decision.hpp"
#include "protocol/epoch_config.hpp"
#include "protocol/view_change_message.hpp"

namespace rankscan::protocol {

using ReportsByHost = std::map<int, HostReport>;

// `reports` are those of the members. The result is within the limits of the encoding.
Proposal compose_proposal(const EpochConfig& config, std::span<const std::string> host_names,
                          const ReportsByHost& reports);

Decision expand_proposal(const EpochConfig& config, const Proposal& proposal);

// What a host publishes to its own ranks when its allowance ends without a decision. Every decision covers
// `confirmed_step`, so the steps up to it succeed.
Decision compose_no_quorum(const EpochConfig& config, std::span<const std::string> host_names, const HostReport& report,
                           Step confirmed_step);

}  // namespace rankscan::protocol
