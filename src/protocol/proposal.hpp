// From the hosts' reports to the outcome that every rank sees: the cut, the root cause and its message.
#pragma once

#include <map>
#include <span>
#include <string>

#include "protocol/decision.hpp"
#include "protocol/epoch_config.hpp"
#include "protocol/view_change_message.hpp"

namespace rankscan::protocol {

using ReportsByHost = std::map<int, HostReport>;

// Keeps the cause that is more likely to be the root of the other, and the lower invalid step. Causes with the same
// code unite their ranks.
void merge_cause(Cause& cause, const Cause& other);

// `reports` are those of the members. The result is within the limits of the encoding.
Proposal compose_proposal(const EpochConfig& config, std::span<const std::string> host_names,
                          const ReportsByHost& reports);

Decision expand_proposal(const EpochConfig& config, const Proposal& proposal);

// What a host publishes to its own ranks when its allowance ends without a decision.
Decision compose_no_quorum(const EpochConfig& config, std::span<const std::string> host_names,
                           const HostReport& report);

}  // namespace rankscan::protocol
