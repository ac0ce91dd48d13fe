// The loss of a host repeats the steps whose output has not left it. Their age has one budget, which these delays share
// in the order in which a step meets them. journal/decisions/age-of-uncopied-output.md has the cost of each share.
#pragma once

#include <chrono>

namespace rankscan::storage {

// The steps pause while one scan of new output takes longer than this.
inline constexpr std::chrono::milliseconds kMaxUncopiedAge{1000};

// One lane's work for a window, after which a step is verified. It is a few times the longest common stall of a virtual
// machine. A smaller share shortens each failover, but slows all steps.
inline constexpr std::chrono::milliseconds kMaxWindowWork = kMaxUncopiedAge * 6 / 10;
// Until a block is closed.
inline constexpr std::chrono::milliseconds kMaxBlockAge = kMaxUncopiedAge * 2 / 10;
// A block that is mostly padding waits longer.
inline constexpr std::chrono::milliseconds kMaxSmallBlockAge = kMaxUncopiedAge * 8 / 10;
// Between the scans that send new blocks.
inline constexpr std::chrono::milliseconds kSendInterval = kMaxUncopiedAge / 10;

}  // namespace rankscan::storage
