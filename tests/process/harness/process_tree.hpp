// The descendants of a process, for the tests and for the programs that inject faults.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

namespace rankscan::test {

// A process can exit at any time, so a failed read is an empty text.
inline std::string read_process_file(pid_t process, const std::string& name) {
  std::ifstream stream(fmt::format("/proc/{}/{}", process, name));
  std::string text;
  std::getline(stream, text, '\x04');
  return text;
}

// A scan of all processes would delay a fault by the time that other tests' processes take to read.
inline std::vector<pid_t> list_children(pid_t process) {
  const auto read_children = [process] {
    std::string text;
    std::error_code error;
    for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), error), end;
         !error && thread != end; thread.increment(error)) {
      text += read_process_file(process, fmt::format("task/{}/children", thread->path().filename().string()));
    }
    return text;
  };
  // The kernel can omit a child if another one exits during the read.
  std::string text = read_children();
  while (true) {
    const std::string previous_text = std::exchange(text, read_children());
    if (text == previous_text) break;
  }
  std::istringstream stream(text);
  return {std::istream_iterator<pid_t>(stream), {}};
}

// The live descendants of `process`. A parent precedes its children.
inline std::vector<pid_t> find_descendants(pid_t process) {
  std::vector<pid_t> descendants{process};
  for (std::size_t index = 0; index < descendants.size(); ++index) {
    for (const pid_t child : list_children(descendants[index])) {
      if (read_process_file(child, "status").find("(zombie)") == std::string::npos) descendants.push_back(child);
    }
  }
  descendants.erase(descendants.begin());
  return descendants;
}

// All are stopped first, so that none reacts to the death of another. Children die before their parents, because
// `process` may exit with its child.
inline void kill_descendants(pid_t process) {
  for (const pid_t descendant : find_descendants(process)) ::kill(descendant, SIGSTOP);
  std::vector<pid_t> descendants = find_descendants(process);
  std::ranges::reverse(descendants);
  for (const pid_t descendant : descendants) ::kill(descendant, SIGKILL);
}

}  // namespace rankscan::test
