#include "system/cpu_quota.hpp"

#include <algorithm>
#include <fstream>

namespace rankscan {
namespace {

// Without a limit, the quota is "max" in v2 and -1 in v1.
std::optional<double> read_group_quota(const std::filesystem::path& directory) {
  double quota_us = 0;
  double period_us = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota_us >> period_us)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(directory / "cpu.cfs_period_us") >> period_us;
  }
  return quota_us > 0 && period_us > 0 ? std::optional(quota_us / period_us) : std::nullopt;
}

}  // namespace

std::optional<double> read_cpu_quota(const std::filesystem::path& root) {
  std::optional<double> least_quota;
  std::ifstream groups(root / "proc/self/cgroup");
  std::string hierarchy;
  std::string controllers;  // Empty in v2.
  for (std::string group;
       std::getline(groups, hierarchy, ':') && std::getline(groups, controllers, ':') && std::getline(groups, group);) {
    if (!controllers.empty() && controllers != "cpu" && !controllers.starts_with("cpu,")) continue;
    std::filesystem::path directory = root / "sys/fs/cgroup" / controllers;
    for (const std::filesystem::path& component : std::filesystem::path(group)) {
      directory /= component.relative_path();
      if (const std::optional<double> quota = read_group_quota(directory))
        least_quota = std::min(*quota, least_quota.value_or(*quota));
    }
  }
  return least_quota;
}

}  // namespace rankscan
