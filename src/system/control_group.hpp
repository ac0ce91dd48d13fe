// The limits of this process's control group and its ancestors, under cgroup v2 or v1. `root` contains proc/ and sys/.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace rankscan {

// In cores.
std::optional<double> read_cpu_quota(const std::filesystem::path& root = "/");
// In bytes; UINT64_MAX without a limit.
std::uint64_t read_memory_limit(const std::filesystem::path& root = "/");
// The further threads that pids.max allows; UINT64_MAX without a limit.
std::uint64_t read_available_thread_count(const std::filesystem::path& root = "/");

}  // namespace rankscan
