#include "system/process_groups.hpp"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <vector>

#include "system/process_info.hpp"

namespace rankscan {
namespace {

std::vector<pid_t> list_processes() {
  std::vector<pid_t> processes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error); entry != std::filesystem::directory_iterator();
       entry.increment(error)) {
    const auto process = static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    if (process > 0) processes.push_back(process);
  }
  return processes;
}

}  // namespace

// The groups come first, so that a killed connected process's script does not run its next command.
void SignalTargets::send_signal(int signal) const {
  for (const pid_t group : groups) ::kill(-group, signal);
  for (const pid_t connected_process : connected_processes) {
    const pid_t group = ::getpgid(connected_process);
    if (group != ::getpgrp() && !groups.contains(group)) ::kill(connected_process, signal);
  }
}

SignalTargets find_signal_targets(const std::set<pid_t>& connected_processes,
                                  const std::function<bool(pid_t process, pid_t group)>& is_selected) {
  const pid_t own_session = ::getsid(0);
  std::set<pid_t> sessions = {own_session};
  for (const pid_t connected_process : connected_processes) {
    if (const pid_t session = ::getsid(connected_process); session > 1) sessions.insert(session);
  }
  SignalTargets targets{.connected_processes = connected_processes};
  std::set<pid_t> examined_groups = {::getpgrp()};
  for (const pid_t process : list_processes()) {
    const pid_t group = ::getpgid(process);
    // For kill(), the groups 0 and 1 have other meanings.
    if (group <= 1 || examined_groups.contains(group)) continue;
    const pid_t session = ::getsid(process);
    if (!sessions.contains(session)) continue;
    // No process can join an existing session, so all members of a connected process's new session stem from the
    // caller.
    if (session != own_session || is_descendant(process, ::getpid())) {
      if (!is_selected(process, group)) continue;
      targets.groups.insert(group);
    } else if (has_process_exited(process)) {
      continue;
    }
    examined_groups.insert(group);
  }
  return targets;
}

bool has_live_process(const std::set<pid_t>& groups) {
  return !groups.empty() && std::ranges::any_of(list_processes(), [&groups](pid_t process) {
    return groups.contains(::getpgid(process)) && !has_process_exited(process);
  });
}

}  // namespace rankscan
