// A wrapper such as timeout(1) or setsid(1) moves its connected process to a new process group or session, which a
// signal to the caller's group misses.
#pragma once

#include <sys/types.h>

#include <functional>
#include <set>

namespace rankscan {

// Processes outside the caller's group.
struct SignalTargets {
  std::set<pid_t> groups;
  std::set<pid_t> connected_processes;

  // A connected process that is in one of `groups` gets `signal` once, and one in the caller's group does not get it.
  void send_signal(int signal) const;
};

// `connected_processes` are or were descendants of the caller. Returns them, and those of the following groups that
// have a process that `is_selected`: the other groups of the caller's session that consist of its descendants, and all
// groups of the other sessions of `connected_processes`. A daemon has a session of its own, so it is never a target.
SignalTargets find_signal_targets(const std::set<pid_t>& connected_processes,
                                  const std::function<bool(pid_t process, pid_t group)>& is_selected);

// A zombie stays in its group for as long as its parent does not reap it, and does not count.
bool has_live_process(const std::set<pid_t>& groups);

}  // namespace rankscan
