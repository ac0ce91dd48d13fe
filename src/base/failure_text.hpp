// Parts of failure messages that one layer writes and another recognises. Compare the status code too: the text of a
// program's exception never reaches an agreed kRankFailed or kTimeout.
#pragma once

#include <string_view>

namespace rankscan {

// In kRankFailed: a live rank has left the epoch.
inline constexpr std::string_view kCalledRecoverText = "called recover()";
// In kRankFailed and kNoQuorum: a rank has closed the communicator, which is an error only if others call it again.
inline constexpr std::string_view kClosedText = "closed its communicator before this call";
// In kMismatch: the name of the barrier that commits a deferred call.
inline constexpr std::string_view kDeferredWaitText = "a wait on a deferred call";
// In kUnavailable, from recover() on a subgroup: the process of a member has ended.
inline constexpr std::string_view kLostMemberText = "the subgroup has lost a process: ";
// In kUnavailable, from recover() on a subgroup: a member has closed it.
inline constexpr std::string_view kClosedMemberText = "has closed the communicator";
// In kTimeout: the broken links follow.
inline constexpr std::string_view kRemainingLinksText = "the last recovery found that ";

// Marks the failure of a RecoveryRequest. A rank can pass only a message to the others, and no transient status code.
inline constexpr std::string_view kRecoveryTag = "[recovery requested] ";
// In kTimeout: it has replaced that tag.
inline constexpr std::string_view kRecoveryRequestedText = "recovery requested: ";

}  // namespace rankscan
