// Converts between a roster and its differences from the previous one.
#pragma once

#include "protocol/formation/messages.hpp"

namespace rankscan::protocol {

// Returns nullopt if the rosters differ in their host identifiers or endpoints.
std::optional<RosterUpdate> make_roster_update(const Roster& base, const Roster& roster);

// Returns nullopt if `update` has another base, or names a host that `base` lacks. The result may be malformed.
std::optional<Roster> apply_roster_update(const Roster& base, const RosterUpdate& update);

}  // namespace rankscan::protocol
