#include "system/process_groups.hpp"

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>

#include "system/process_info.hpp"

namespace rankscan {

std::set<pid_t> list_descendant_groups(const std::function<bool(pid_t process, pid_t group)>& is_selected) {
  std::set<pid_t> groups;
  std::set<pid_t> examined_groups = {::getpgrp()};
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error); entry != std::filesystem::directory_iterator();
       entry.increment(error)) {
    const auto process = static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    const pid_t group = process > 0 ? ::getpgid(process) : 0;
    // For kill(), the groups 0 and 1 have other meanings.
    if (group <= 1 || examined_groups.contains(group) || ::getsid(process) != ::getsid(0)) continue;
    if (is_descendant(process, ::getpid())) {
      if (!is_selected(process, group)) continue;
      groups.insert(group);
    } else if (has_process_exited(process)) {
      continue;
    }
    examined_groups.insert(group);
  }
  return groups;
}

void signal_group_and_descendants(int signal) {
  for (const pid_t group : list_descendant_groups([](pid_t, pid_t) { return true; })) ::kill(-group, signal);
  ::kill(0, signal);
}

}  // namespace rankscan
