// Only the merge at the beginning of an epoch marks a finished loop's directory as lost. For the time until the next
// epoch, an agent must infer which directories may have left with a host. See
// journal/output-lost-without-a-recovery.md.
#pragma once

#include <set>

#include "protocol/membership/membership.hpp"
#include "system/holder_file.hpp"

namespace rankscan::agent {

[[nodiscard]] bool is_of_latest_epoch(const LoopOutput& loop, const protocol::Membership& membership);

// Returns the identifiers of the hosts of `epoch` whose agents have no ranks in `current`.
[[nodiscard]] std::set<int> list_removed_hosts(const protocol::Membership& epoch, const protocol::Membership& current);

// Returns a directory that only the hosts `host_ids` of `epoch` may hold. `state` is that of another host of `epoch`.
[[nodiscard]] std::optional<OutputDirectory> find_directory_of_hosts(const HolderState& state,
                                                                     const protocol::Membership& epoch,
                                                                     const std::set<int>& host_ids);

}  // namespace rankscan::agent
