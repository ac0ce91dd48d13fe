// A wrapper such as timeout(1) moves its program to a new process group, which a signal to the caller's group misses.
#pragma once

#include <sys/types.h>

#include <functional>
#include <set>

namespace rankscan {

// The other groups of the caller's session that consist of its descendants, and have a process that `is_selected`.
std::set<pid_t> list_descendant_groups(const std::function<bool(pid_t process, pid_t group)>& is_selected);

// Signals all such groups, and then the caller's own.
void signal_group_and_descendants(int signal);

}  // namespace rankscan
