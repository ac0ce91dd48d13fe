#include "system/control_group.hpp"

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace rankscan {
namespace {

namespace fs = std::filesystem;

// Each line of proc/self/cgroup is ID:CONTROLLERS:PATH, with no controllers in v2.
std::vector<fs::path> list_group_directories(const fs::path& root, const std::string& controller) {
  std::vector<fs::path> directories;
  std::ifstream groups(root / "proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;
  for (std::string group;
       std::getline(groups, hierarchy, ':') && std::getline(groups, controllers, ':') && std::getline(groups, group);) {
    if (!controllers.empty() && controllers != controller && !controllers.starts_with(controller + ",")) continue;
    fs::path directory = root / "sys/fs/cgroup" / controllers;
    for (const fs::path& component : fs::path(group)) directories.push_back(directory /= component.relative_path());
  }
  return directories;
}

// Returns nullopt if the file is absent or says "max".
std::optional<std::uint64_t> read_number(const fs::path& path) {
  std::uint64_t number = 0;
  return std::ifstream(path) >> number ? std::optional(number) : std::nullopt;
}

// Without a limit, the quota is "max" in v2 and -1 in v1.
std::optional<double> read_group_quota(const fs::path& directory) {
  double quota_us = 0;
  double period_us = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? std::optional(quota_us / period_us) : std::nullopt;
}

}  // namespace

std::optional<double> read_cpu_quota(const fs::path& root) {
  std::optional<double> least_quota;
  for (const fs::path& directory : list_group_directories(root, "cpu")) {
    if (const std::optional<double> quota = read_group_quota(directory))
      least_quota = std::min(*quota, least_quota.value_or(*quota));
  }
  return least_quota;
}

std::uint64_t read_memory_limit(const fs::path& root) {
  std::uint64_t least_bytes = UINT64_MAX;
  for (const fs::path& directory : list_group_directories(root, "memory")) {
    for (const char* const name : {"memory.max", "memory.limit_in_bytes"}) {
      least_bytes = std::min(least_bytes, read_number(directory / name).value_or(UINT64_MAX));
    }
  }
  return least_bytes;
}

std::uint64_t read_available_thread_count(const fs::path& root) {
  std::uint64_t least_count = UINT64_MAX;
  for (const fs::path& directory : list_group_directories(root, "pids")) {
    const std::optional<std::uint64_t> limit = read_number(directory / "pids.max");
    if (!limit) continue;
    least_count = std::min(least_count, *limit - std::min(*limit, read_number(directory / "pids.current").value_or(0)));
  }
  return least_count;
}

}  // namespace rankscan
