// The messages that tell the user what the placement policy has decided.
#pragma once

#include "protocol/membership/membership.hpp"

namespace rankscan::protocol {

// For example "takeover: moving ranks 2-3 from lost host 1 to hosts 0, 2", or the broken links that remain.
// Returns nullopt if there is nothing to report.
std::optional<std::string> describe_membership_change(const Membership& previous, const Membership& current);

// For the message of a timeout in the epoch of `membership`. Empty unless the epoch began despite broken links.
std::string describe_remaining_links(const Membership& membership);

}  // namespace rankscan::protocol
