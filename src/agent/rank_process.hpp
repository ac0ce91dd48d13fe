// Describes a process that connects as a rank: how it was invoked, and how its predecessor has ended.
#pragma once

#include <optional>

#include "job/rank_messages.hpp"
#include "protocol/membership/rank_programs.hpp"
#include "system/process_info.hpp"

namespace rankscan::agent {

// Returns nullopt if `process` has exited.
std::optional<protocol::RankProcess> describe_rank_process(pid_t process, const job::Hello& hello,
                                                           const std::optional<ProcessExit>& previous_exit);

// For an agent that has started `local_rank_count` ranks: whether to spend a descriptor on the exit of `process`.
bool should_record_exit(pid_t process, std::size_t local_rank_count);

}  // namespace rankscan::agent
