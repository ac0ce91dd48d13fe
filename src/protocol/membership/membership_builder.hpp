// Completes the memberships that a host proposes.
#pragma once

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

// Makes `membership` begin an epoch with the offers of `responses`, which has one entry for each of its hosts.
// Returns false, with `membership` unspecified, unless the offers cover each rank once and agree with any placement
// that `membership` has.
bool add_epoch(const FormationOptions& options, const ResponseList& responses, Membership& membership);

// Gives `membership`, which lists this host, its next generation and new random values.
void advance_version(const FormationOptions& options, Membership& membership);

}  // namespace rankscan::protocol
