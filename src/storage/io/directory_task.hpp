// File operations with a timeout, for code that has no OutputStore.
#pragma once

#include <chrono>
#include <functional>
#include <optional>

#include "storage/io/directory.hpp"

namespace rankscan::storage {

// Passes on what the task throws, and throws if one of its file operations blocks for longer than io_timeout. Returns
// false if the task has not finished after `timeout`. In the last two cases it may outlive the call.
bool run_directory_task(const std::filesystem::path& path, std::chrono::nanoseconds io_timeout,
                        std::function<void(const Directory&)> task,
                        std::optional<std::chrono::nanoseconds> timeout = std::nullopt);

}  // namespace rankscan::storage
