// The CPU bandwidth limit of this process's control group.
#pragma once

#include <filesystem>
#include <optional>

namespace rankscan {

// In cores: the least quota of the group and its ancestors, under cgroup v2 or v1. `root` contains proc/ and sys/.
std::optional<double> read_cpu_quota(const std::filesystem::path& root = "/");

}  // namespace rankscan
